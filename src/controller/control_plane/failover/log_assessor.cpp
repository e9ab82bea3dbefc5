#include "controller/control_plane/failover/log_assessor.h"

#include "log/recovery_plan.h"

namespace vdarray {

ControllerCapabilities LogAssessor::assess_logs(const std::vector<SlotMask>& reachable_slots,
                                                const std::vector<const ShardStatus*>& shards) {
    std::map<ShardId, const ShardStatus*> statuses;
    for (const ShardStatus* status : shards) statuses[status->shard] = status;
    ControllerCapabilities capabilities;
    capabilities.catalog = assess_quorums(
        find_usable_drives(kCatalogDriveGroup, reachable_slots[kCatalogDriveGroup], /*is_catalog=*/true), statuses);
    for (size_t group = 0; group < reachable_slots.size(); ++group) {
        capabilities.drive_groups.push_back(
            assess_quorums(find_usable_drives(group, reachable_slots[group], /*is_catalog=*/false), statuses));
    }
    for (const auto& [shard, status] : statuses) {
        LogCapability& log =
            shard == kCatalogShard ? capabilities.catalog : capabilities.drive_groups[get_drive_group(shard)];
        log.progress = std::max(log.progress, classify_progress(*status, log.usable_slots));
    }
    return capabilities;
}

size_t LogAssessor::get_drive_group(ShardId shard) const {
    return shard == kCatalogShard ? kCatalogDriveGroup : catalog_->topology.get_log_drive_group(shard);
}

// Lists the root of the catalog, or those of the data shards.
LogAssessor::UsableDrives LogAssessor::find_usable_drives(size_t drive_group, SlotMask reachable_slots,
                                                          bool is_catalog) const {
    UsableDrives drives;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        const DriveHeartbeat::Reply& report = drives_.get_drive_group(drive_group).get_report(slot);
        // A takeover would wait for a hung log device, and stall the reads too.
        if (!has_slot(reachable_slots, slot) || report.is_log_hung) continue;
        drives.slots |= get_slot_bit(slot);
        drives.processes[slot] = report.member;
        for (const RootSummary& root : report.roots) {
            const RootSummary*& highest = drives.highest_roots[root.shard];
            if (highest == nullptr || std::tie(root.epoch, root.revision) > std::tie(highest->epoch, highest->revision))
                highest = &root;
        }
    }
    std::erase_if(drives.highest_roots, [&](const auto& entry) {
        const auto& [shard, root] = entry;
        if (is_catalog || shard == kCatalogShard) return !is_catalog || shard != kCatalogShard;
        return root->revision == Root::kRetiredRevision ||
               (catalog_ && (shard >= catalog_->shard_count || get_drive_group(shard) != drive_group));
    });
    return drives;
}

LogCapability LogAssessor::assess_quorums(const UsableDrives& drives,
                                          const std::map<ShardId, const ShardStatus*>& statuses) {
    const bool has_enough_drives = count_slots(drives.slots) >= kFenceQuorum;
    LogCapability log{.usable_slots = drives.slots, .can_acquire = has_enough_drives, .can_commit = has_enough_drives};
    for (const auto& [shard, root] : drives.highest_roots) {
        const auto status = statuses.find(shard);
        // With all slots, a takeover also counts devices that a heartbeat does not identify.
        const bool has_quorum = drives.slots == kAllSlots || has_fence_quorum(root->members, drives.processes);
        const bool has_failed = track_failed_takeover(
            *root, drives.slots,
            has_quorum && shard != kCatalogShard && status != statuses.end() ? status->second : nullptr);
        if (!has_quorum || has_failed) log.blocked_shards.push_back(shard);
        size_t member_count = 0;
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot)
            member_count += has_slot(drives.slots, slot) && drives.processes[slot] == root->members[slot];
        log.can_commit &= drives.slots == kAllSlots || member_count >= kFenceQuorum;
    }
    if (!log.blocked_shards.empty() && log.blocked_shards.size() == drives.highest_roots.size()) {
        log.can_acquire = false;
        log.blocked_shards.clear();
    }
    return log;
}

// Returns true if another takeover would fail like the last one: no drive has returned, and no record has been flushed.
// `status` is null unless this controller has the shard and its quorum.
bool LogAssessor::track_failed_takeover(const RootSummary& root, SlotMask usable_slots, const ShardStatus* status) {
    const bool is_owned = status != nullptr && status->owner;
    if (status != nullptr && !is_owned && classify_progress(*status, usable_slots) == LogProgressState::kNeedsDrives)
        failed_takeovers_[root.shard] = {usable_slots, root.flushed_sequence};
    const auto entry = failed_takeovers_.find(root.shard);
    if (entry == failed_takeovers_.end()) return false;
    FailedTakeover& failure = entry->second;
    failure.usable_slots &= usable_slots;
    if (!is_owned && failure.usable_slots == usable_slots && failure.flushed_sequence == root.flushed_sequence)
        return true;
    failed_takeovers_.erase(entry);
    return false;
}

LogProgressState LogAssessor::classify_progress(const ShardStatus& status, SlotMask usable_slots) const {
    if (!status.is_stalled(failure_timeout_)) return LogProgressState::kNormal;
    if (status.problem.empty())
        return status.wait.cause == WaitCause::kLogWrites ? LogProgressState::kHung : LogProgressState::kWaiting;
    const bool needs_drives =
        status.outage.cause == OutageCause::kSilentDrives && (status.outage.silent_slots & usable_slots) == 0;
    return needs_drives ? LogProgressState::kNeedsDrives : LogProgressState::kWaiting;
}

}  // namespace vdarray
