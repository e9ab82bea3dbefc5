#include "controller/control_plane/topology_discovery.h"

#include "catalog/catalog.h"

namespace vdarray {
namespace {

// With N drive groups, the first shard after 0 and 1 on the catalog's drive group is 2N. If there is none, each pair of
// shards has its own drive group, and further drive groups have never held anything.
//
// If `array create` was repeated with more drives, the earlier attempt's roots remain here. No controller has acquired
// them, and their revision is lower than that of the last attempt's.
Task<Result<size_t>> count_drive_groups(DriveGroup& drives, size_t slot, size_t shard_count) {
    const auto first_shard = co_await drives.call(slot, QueryShard{0});
    CO_RETURN_IF_ERROR(first_shard.status());
    const std::optional<Root>& first_root = first_shard->body.root;
    size_t count = 1;
    for (; count * kControllerCount < shard_count; ++count) {
        const auto response = co_await drives.call(slot, QueryShard{static_cast<ShardId>(count * kControllerCount)});
        CO_RETURN_IF_ERROR(response.status());
        const auto& [promise, root, held] = response->body;
        if (!root) continue;
        if (promise.view != Epoch{} || (first_root && root->get_version() == first_root->get_version())) break;
    }
    co_return count;
}

}  // namespace

Task<NewestTopology> query_newest_topology(DriveGroup& catalog_drives, ArrayId array_id, Duration timeout) {
    Root newest_root;
    SlotMask replied_slots = 0;
    const auto keep_newer_root = [&](size_t slot, const Result<Response<QueryShard::Reply>>& response) {
        if (response.ok()) replied_slots |= get_slot_bit(slot);
        if (!response.ok() || !response->body.root || response->body.root->array_id != array_id) return;
        if (response->body.root->get_version() > newest_root.get_version()) newest_root = *response->body.root;
    };
    std::vector<Task<>> queries;
    queries.reserve(kDriveGroupSize);
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot)
        queries.push_back(forward_result(catalog_drives.call(slot, QueryShard{kCatalogShard}),
                                         std::bind_front(keep_newer_root, slot)));
    co_await await_with_timeout(await_all(std::move(queries)), timeout);
    const Result<Catalog> catalog = decode_catalog(newest_root.checkpoint.state);
    co_return NewestTopology{catalog.ok() ? catalog->topology : Topology(), replied_slots};
}

// A replaced drive can lack a root, which only raises its count, so the lowest count of a write quorum is right.
Task<Result<Topology>> discover_topology(const Config& config, DriveGroup& catalog_drives, const Root& catalog_root,
                                         size_t shard_count) {
    std::vector<Task<Result<size_t>>> queries;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (has_slot(catalog_drives.get_live_members(catalog_root.members), slot)) {
            queries.push_back(count_drive_groups(catalog_drives, slot, shard_count));
        }
    }
    std::vector<size_t> counts;
    for (const Result<size_t>& count : co_await await_all(std::move(queries))) {
        if (count.ok()) counts.push_back(*count);
    }
    if (counts.size() < kWriteQuorum) {
        co_return make_error(StatusCode::kUnavailable, "only {} of the {} required drives listed their shards",
                             counts.size(), kWriteQuorum);
    }
    const size_t drive_group_count = std::ranges::min(counts);
    if (drive_group_count > config.get_drive_group_count()) {
        co_return make_error(StatusCode::kFailedPrecondition,
                             "the array has {} drives, and the configuration file lists {}",
                             drive_group_count * kDriveGroupSize, config.drives.size());
    }
    co_return make_initial_topology(config, shard_count, drive_group_count, get_shard_drive_group);
}

}  // namespace vdarray
