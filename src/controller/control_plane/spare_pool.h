// What one controller knows about the drive nodes that have no slot, and about the drives that need a spare.
#pragma once

#include "controller/control_plane/catalog_service.h"
#include "controller/control_plane/drive_watcher.h"

namespace vdarray {

class SparePool {
public:
    SparePool(const Runtime& runtime, const Config& config, const DriveWatcher& drives, const CatalogService& catalog);

    // `drive` is a spare, or has been replaced.
    void record_announcement(const NodeIdentity& drive, const AnnounceDrive& announcement);
    // The spare counts as faulty for a while, or until it restarts.
    void record_fault(const std::string& name, std::string problem);
    // Sorted by name. Has each node without a slot that has announced itself, or that the configuration file lists.
    std::vector<SpareStatus> list_spares() const;

    // The indexes of the drives that have been failed for drive.spare_timeout, outside announced maintenance. Failures
    // add up until a drive has worked for that long, because a supervisor restarts one that exits on a device error.
    std::vector<uint16_t> list_overdue_drives() const;
    Duration get_remaining_maintenance_duration() const;

    // Expires after two announcements.
    void record_full_redundancy();
    bool can_reuse_replaced_drives() const { return runtime_.executor.get_time() < reuse_deadline_; }

private:
    struct Entry {
        SpareStatus status;
        uint64_t process_id = 0;
        Instant expiry_time;
        std::string fault;
        Instant fault_expiry_time = Instant::min();
    };

    struct FailureHistory {
        Duration failed_duration{};
        Duration working_duration{};  // Since the last failure.
        bool has_failed_again = false;

        bool is_overdue(Duration timeout, bool is_evicted) const;
    };

    Task<> measure_failure_durations();

    Runtime runtime_;
    const Config& config_;
    const DriveWatcher& drives_;
    const CatalogService& catalog_;
    std::map<std::string, Entry> entries_;                     // By name.
    std::map<std::string, FailureHistory> failure_histories_;  // By name, so that a slot's new holder starts at zero.
    Instant reuse_deadline_ = Instant::min();
    TaskScope tasks_;
};

}  // namespace vdarray
