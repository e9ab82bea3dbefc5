#pragma once

#include <set>

#include "simulation/scenario.h"
#include "simulation/write_chain.h"

namespace vdarray {

// Snapshots, clones and rolls back the volumes of a WriteChain. Reports a snapshot that is not crash-consistent or that
// changes, and a volume that does not have the contents that its history implies.
class SnapshotWorkload {
public:
    // Creates a volume in each shard, and at least two, and starts to write them.
    explicit SnapshotWorkload(Scenario& scenario);

    // Sends `burst_write_count` writes back to back meanwhile. Returns false if the array abandons the snapshot.
    Task<bool> take_snapshot(std::vector<std::string> volumes, size_t burst_write_count);
    // `name` is VOLUME@SNAPSHOT. Pauses the writes.
    Task<> clone_snapshot(std::string name);
    const WriteChain::Images& get_snapshots() const { return snapshots_; }
    std::vector<std::string> list_volumes() const;
    std::set<std::string> list_snapshots() const;
    void start_random_operations();
    // The next random operation requests this hold.
    void schedule_hold(std::string name) { scheduled_hold_ = std::move(name); }
    bool is_hold_scheduled() const { return !scheduled_hold_.empty(); }
    // The volumes and snapshots that existed at that request.
    const std::set<std::string>& get_held_exports() const { return held_exports_; }
    // While allowed, a read may fail, but must not return wrong data.
    void set_read_errors_allowed(bool is_allowed) { are_read_errors_allowed_ = is_allowed; }

    // The rest wait from outside the simulation. This one also pauses the writes, and checks all contents.
    void stop_random_operations();
    void purge_volumes();
    // Call after a restore or another loss of records. The remaining snapshots must be unchanged, also after further
    // writes. Each of `required_exports` must remain, and be readable.
    void expect_restored_snapshots(const std::set<std::string>& required_exports = {});

private:
    Task<> create_volumes();
    void attach_volume(const Volume& volume, Bytes image);
    Task<> run_random_operations();
    Task<> run_random_operation();
    Task<> request_hold(std::string name);
    // Returns false if `name` is neither pending nor active.
    Task<bool> wait_for_activation(std::string name, VolumeId volume);
    Task<> delete_snapshot(std::string name);
    Task<> roll_back(std::string name);
    Task<> purge_volume(std::string name);
    Task<> check_restored_snapshots(std::set<std::string> required_exports);
    // Gives nullopt after an I/O error.
    Task<std::optional<Bytes>> try_read_export(std::string name);
    Task<Bytes> read_export(std::string name);
    Task<> check_export(std::string name, Bytes expected, std::string check);
    Task<> check_all_exports();
    void run_to_completion(Task<> task, std::string_view description);

    Scenario& scenario_;
    RunContext& context_;
    WriteChain chain_;
    WriteChain::Images snapshots_;  // By VOLUME@SNAPSHOT.
    WriteChain::Images deleted_snapshots_;
    size_t name_count_ = 0;
    std::string scheduled_hold_;
    std::set<std::string> held_exports_;
    bool are_read_errors_allowed_ = false;
    bool is_stopping_ = false;
    TaskScope operations_;
};

}  // namespace vdarray
