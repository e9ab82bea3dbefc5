#pragma once

#include "simulation/deposition_monitor.h"
#include "simulation/failure_budget.h"
#include "simulation/simulated_array.h"

namespace vdarray {

enum class LogDamage { kNone, kBlank, kOld, kFlippedBit };
enum class LinkDirection { kBoth, kOutbound, kInbound };

LogLoss get_log_loss(LogDamage damage);

// Applies faults, and keeps the budget and the monitors informed of them. It does not enforce the budget.
class FaultInjector {
public:
    using FaultId = uint64_t;

    FaultInjector(RunContext& context, SimulatedArray& array, FailureBudget& budget, StallMonitor& stall_monitor,
                  DepositionMonitor& deposition_monitor);

    // Faults of a controller. Healing a crash restarts the node.
    FaultId crash_controller(ControllerIndex index, CrashMode mode);
    FaultId pause_controller(ControllerIndex index, ClockMode clock_mode);
    FaultId pause_controller_thread(ControllerIndex index, size_t thread);
    // Healing a partition delivers the held data, or resets the connections.
    FaultId partition_controller(ControllerIndex index, std::vector<std::string> hosts, LinkDirection direction);
    // An MTU black hole: each connection with `hosts` stalls at its first large packet.
    FaultId drop_large_controller_packets(ControllerIndex index, const std::vector<std::string>& hosts,
                                          LinkDirection direction);
    // Loss or a bandwidth limit on all its links. The controller counts as failed.
    FaultId impair_controller_links(ControllerIndex index, SimulatedInterface faults);

    // Faults of a drive. `damage` happens while the drive is down. kOld returns to the last save_log_device.
    FaultId crash_drive(size_t index, CrashMode mode, LogDamage damage = LogDamage::kNone);
    FaultId pause_drive(size_t index, ClockMode clock_mode);
    FaultId pause_drive_thread(size_t index, size_t thread);
    FaultId partition_drive(size_t index, std::vector<std::string> hosts, LinkDirection direction);
    FaultId drop_large_drive_packets(size_t index, const std::vector<std::string>& hosts, LinkDirection direction);
    // These two act on a running drive, and healing restarts it.
    FaultId fail_log_writes(size_t index);
    FaultId corrupt_log_device(size_t index);
    void save_log_device(size_t index) { saved_logs_[index] = array_.drives[index].device.contents; }

    // Records that the catalog has given slot `index` to `node`, whose faults then count instead of the last holder's.
    void assign_slot(size_t index, SimulatedDrive& node);

    // A controller without access counts as failed. A drive without access uses none of the budget.
    FaultId deny_controller_access(ControllerIndex index, SimulatedBucket::Denial denial);
    FaultId deny_drive_access(size_t index, SimulatedBucket::Denial denial);

    // A fault that uses none of the budget, and must not stop I/O. The caller has applied it.
    FaultId add_tolerated_fault(std::string description, Callback<> undo);
    // The same, but it can stop I/O while it lasts.
    FaultId add_transient_fault(std::string description, Callback<> undo);
    // The same, but it can stop only the I/O that needs the bucket.
    FaultId add_bucket_outage(std::string description, Callback<> undo);
    FaultId partition_clients(ControllerIndex index, LinkDirection direction);
    FaultId drain_controller(ControllerIndex index);

    // Ignores a fault that has been healed.
    void heal(FaultId id);
    void heal_after(FaultId id, Duration delay);
    // For a fault of a controller that was injected without regard to the budget.
    FaultId mark_as_unbudgeted(FaultId id);
    // Also heals unbudgeted faults while both controllers count as failed, so that they cannot excuse a stall.
    void heal_transient_faults();
    void heal_bucket_outages() { heal_faults(Kind::kBucketOutage); }
    void heal_all();
    bool has_bucket_outage() const;
    std::string describe_faults() const;
    std::vector<FaultId> list_faults() const;
    // When a fault was last injected or healed.
    Duration get_last_change_time() const { return last_change_time_; }

private:
    enum class Kind { kTolerated, kTransient, kUnbudgeted, kBucketOutage };
    struct Fault {
        std::string description;
        Kind kind = Kind::kTolerated;
        std::vector<Callback<>> undo_steps;
    };

    void heal_faults(Kind kind);
    Fault& add_fault(std::string description);
    Fault& add_controller_fault(ControllerIndex index, std::string_view description);
    Fault& add_drive_fault(size_t index, std::string_view description);
    using DriveCounts = std::map<const SimulatedDrive*, int>;
    // Counts `fault` for the holder of slot `index`. Healing passes that node's slot, if it has one, to `on_end`.
    void count_drive_fault(Fault& fault, size_t index, DriveCounts& counts, std::function<void(size_t)> on_end);
    void watch_deposition(Fault& fault, ControllerIndex index, bool is_suspended);
    void record_drive_outage(Fault& fault, size_t index);
    void keep_down(Fault& fault, SimulatedNode& node, CrashMode mode);
    // Returns false if the node is down or already paused.
    bool pause_process(Fault& fault, SimulatedNode& node, ClockMode clock_mode);
    void restart(SimulatedNode& node);
    void block_links(Fault& fault, const std::string& host, const std::vector<std::string>& others,
                     LinkDirection direction);
    void drop_large_packets(Fault& fault, const std::string& host, const std::vector<std::string>& others,
                            LinkDirection direction);
    void add_denial(Fault& fault, const SimulatedBucket::Denial& denial);
    void damage_log(size_t index, LogDamage damage);

    RunContext& context_;
    SimulatedArray& array_;
    FailureBudget& budget_;
    StallMonitor& stall_monitor_;
    DepositionMonitor& deposition_monitor_;
    std::vector<SimulatedDevice::Contents> saved_logs_;
    std::map<std::string, int> crash_counts_;   // By host. A node restarts when its last crash is healed.
    std::map<std::string, FaultId> pause_ids_;  // By host: the latest pause of the whole process.
    DriveCounts drive_fault_counts_;
    DriveCounts drive_outage_counts_;
    std::map<FaultId, Fault> faults_;
    FaultId last_id_ = 0;
    Duration last_change_time_{};
};

}  // namespace vdarray
