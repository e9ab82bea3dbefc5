#pragma once

#include "simulation/bucket_damage.h"

namespace vdarray {

// Draws faults within Tunables::fault_scope. Each seed uses its own subset of the kinds, so that rare combinations
// occur repeatedly in some runs.
class RandomFaults {
public:
    explicit RandomFaults(Scenario& scenario);

    // The fault may heal by itself within `max_duration`, and does so if `must_heal`.
    void inject_fault(Duration max_duration, bool must_heal);
    // A brief fault that changes no stored data.
    void inject_connectivity_fault(Duration max_duration);
    BucketDamage& get_bucket_damage() { return bucket_damage_; }

private:
    using FaultId = FaultInjector::FaultId;
    using FaultIds = std::vector<FaultId>;  // Empty if the fault has no duration, or the budget has no room for it.
    using Generator = FaultIds (RandomFaults::*)();

    FaultIds crash_controller();
    FaultIds pause_controller();
    FaultIds partition_controller();
    FaultIds partition_both_controllers();
    FaultIds drop_large_packets();
    FaultIds drain_controller();
    FaultIds delay_controller();
    FaultIds impair_controller_links();
    FaultIds crash_drive();
    FaultIds pause_drive();
    FaultIds partition_drive();
    FaultIds break_log_device();
    FaultIds slow_down_log_devices();
    FaultIds fail_many_drives();
    FaultIds cut_power();
    FaultIds reset_connections();
    FaultIds delay_link();
    FaultIds stall_connections();
    FaultIds partition_clients();
    FaultIds slow_down_thread();
    FaultIds damage_bucket();
    FaultIds misdirect_node();
    FaultIds break_local_disk();
    FaultIds start_extra_node();
    FaultIds break_object_store();
    FaultIds deny_bucket_access();
    FaultIds fail_single_bucket_requests();

    FaultId add_latency_fault(std::string description, Callback<> undo);
    std::optional<ControllerIndex> choose_controller();
    std::optional<size_t> choose_drive();
    // Some drives, or the peer, or both.
    std::vector<std::string> choose_remote_hosts(ControllerIndex index);
    std::vector<std::string> choose_controller_hosts();
    LogDamage choose_log_damage(size_t drive);
    // Returns a controller, and any other host.
    std::pair<std::string, std::string> choose_link();
    CrashMode choose_crash_mode() { return random_.choose_from({CrashMode::kKill, CrashMode::kPowerLoss}); }
    ClockMode choose_clock_mode() { return random_.choose_from({ClockMode::kRunning, ClockMode::kFrozen}); }
    LinkDirection choose_direction();

    Scenario& scenario_;
    RunContext& context_;
    SimulationRandom& random_;
    SimulatedArray& array_;
    FailureBudget& budget_;
    FaultInjector& injector_;
    BucketDamage bucket_damage_;
    std::vector<Generator> generators_;  // Repeated by weight.
};

}  // namespace vdarray
