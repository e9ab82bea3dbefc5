// Predicts which logs this controller could acquire, from the roots that the drives list in their heartbeat replies.
#pragma once

#include "controller/control_plane/drive_watcher.h"
#include "controller/volume_service.h"

namespace vdarray {

class LogAssessor {
public:
    // The references outlive the assessor.
    LogAssessor(const Config::Array& timing, const DriveWatcher& drives, const CatalogSnapshot& catalog)
        : failure_timeout_(timing.failure_timeout), drives_(drives), catalog_(catalog) {}

    // Sets `catalog` and `drive_groups`. `shards` are those that this controller owns or is acquiring, including the
    // catalog. For `reachable_slots`, see ControllerStatus.
    ControllerCapabilities assess_logs(const std::vector<SlotMask>& reachable_slots,
                                       const std::vector<const ShardStatus*>& shards);

private:
    // The usable drives of one drive group.
    struct UsableDrives {
        SlotMask slots = 0;
        std::array<Member, kDriveGroupSize> processes;  // Vacant for the other slots.
        std::map<ShardId, const RootSummary*> highest_roots;
    };
    // A takeover that had its quorum, and lacked the fragments of a record.
    struct FailedTakeover {
        SlotMask usable_slots = 0;
        Sequence flushed_sequence = 0;
    };

    size_t get_drive_group(ShardId shard) const;
    UsableDrives find_usable_drives(size_t drive_group, SlotMask reachable_slots, bool is_catalog) const;
    LogCapability assess_quorums(const UsableDrives& drives, const std::map<ShardId, const ShardStatus*>& statuses);
    bool track_failed_takeover(const RootSummary& root, SlotMask usable_slots, const ShardStatus* status);
    LogProgressState classify_progress(const ShardStatus& status, SlotMask usable_slots) const;

    const Duration failure_timeout_;
    const DriveWatcher& drives_;
    const CatalogSnapshot& catalog_;
    std::map<ShardId, FailedTakeover> failed_takeovers_;
};

}  // namespace vdarray
