#include "format/topology.h"

namespace vdarray {

size_t count_drive_groups_per_controller(size_t drive_group_count, bool has_shared_log_streams) {
    const bool is_divided =
        (has_shared_log_streams || drive_group_count > kControllerCount) && drive_group_count % kControllerCount == 0;
    return is_divided ? drive_group_count / kControllerCount : drive_group_count;
}

size_t choose_log_drive_group(ShardId shard, size_t drive_group_count, bool has_shared_log_streams) {
    const size_t count = count_drive_groups_per_controller(drive_group_count, has_shared_log_streams);
    if (shard == kCatalogShard) return kCatalogDriveGroup;
    return (shard % kControllerCount * count + get_shard_drive_group(shard, count)) % drive_group_count;
}

// Without reserved workers, shards move between the controllers for load.
bool may_share_log_streams(const Config::Controller& settings) {
    return settings.reserve_failover_workers && settings.append_thread_count != 0U;
}

Topology make_initial_topology(const Config& config, size_t shard_count, size_t drive_group_count,
                               size_t (*get_log_drive_group)(ShardId, size_t)) {
    Topology topology{static_cast<uint32_t>(drive_group_count), config.drives};
    topology.drives.resize(drive_group_count * kDriveGroupSize);
    topology.has_shared_log_streams = may_share_log_streams(config.controller);
    for (size_t shard = 0; shard < shard_count; ++shard) {
        const size_t drive_group =
            get_log_drive_group != nullptr
                ? get_log_drive_group(shard, drive_group_count)
                : choose_log_drive_group(shard, drive_group_count, topology.has_shared_log_streams);
        topology.logs.push_back({static_cast<uint8_t>(drive_group)});
    }
    return topology;
}

}  // namespace vdarray
