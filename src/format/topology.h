// The drives of an array, and the drive group of each shard's log. The catalog stores it, and it overrides the
// configuration file.
#pragma once

#include "common/config.h"

namespace vdarray {

constexpr size_t kCatalogDriveGroup = 0;

// A controller sends a stream of batches to each drive group that has one of its logs. So if the drive groups can be
// halved, each controller has its own: from 4 on, or from 2 with shared log streams. See journal/shared-log-stream.md.
size_t count_drive_groups_per_controller(size_t drive_group_count, bool has_shared_log_streams);
size_t choose_log_drive_group(ShardId shard, size_t drive_group_count, bool has_shared_log_streams);
bool may_share_log_streams(const Config::Controller& settings);

struct LogLocation {
    uint8_t drive_group = 0;
    // The epoch under which the log last moved, or zero. Its records of lower epochs are flushed or void.
    Epoch move_epoch;

    VDARRAY_FIELDS(drive_group, move_epoch)
};

struct Topology {
    // At the array's creation. It locates the segments of format version 1, whose ids name no drive group.
    uint32_t original_drive_group_count = 0;
    std::vector<DriveNodeConfig> drives;  // Empty in a catalog of format version 1.
    std::vector<LogLocation> logs;        // By shard id.
    // By drive: the last DriveHeartbeat::Reply::device_id that a leader has received. Absent entries are 0.
    std::vector<uint64_t> device_ids;
    bool has_shared_log_streams = false;     // may_share_log_streams, at the array's creation.
    std::vector<uint32_t> slot_generations;  // By drive. See DriveSlot. Absent entries are 0.
    std::vector<uint16_t> evicted_drives;    // Ascending. Every shard vacates their slots, for spares.
    uint64_t maintenance_end_time_ms = 0;    // Unix time until which no spare replaces a drive.

    uint32_t get_slot_generation(size_t drive) const {
        return drive < slot_generations.size() ? slot_generations[drive] : 0;
    }
    uint64_t get_device_id(size_t drive) const { return drive < device_ids.size() ? device_ids[drive] : 0; }
    size_t get_drive_group_count() const { return drives.size() / kDriveGroupSize; }
    size_t get_log_drive_group(ShardId shard) const {
        return shard == kCatalogShard ? kCatalogDriveGroup : logs[shard].drive_group;
    }
    // Where the log moves after an expansion.
    size_t get_target_drive_group(ShardId shard) const {
        const bool is_expanded = get_drive_group_count() != original_drive_group_count;
        return is_expanded ? choose_log_drive_group(shard, get_drive_group_count(), has_shared_log_streams)
                           : get_log_drive_group(shard);
    }

    VDARRAY_TAGGED_FIELDS(original_drive_group_count, drives, logs, kSinceVersion4, device_ids, slot_generations,
                          evicted_drives, maintenance_end_time_ms, has_shared_log_streams)
};

// The topology of an array that was created on the first `drive_group_count` drive groups of `config`. The logs of
// format version 1 are at get_shard_drive_group.
Topology make_initial_topology(const Config& config, size_t shard_count, size_t drive_group_count,
                               size_t (*get_log_drive_group)(ShardId, size_t) = nullptr);

}  // namespace vdarray
