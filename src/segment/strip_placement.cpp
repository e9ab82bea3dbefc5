#include "segment/strip_placement.h"

#include <set>

#include "format/object_keys.h"
#include "io/retry.h"

namespace vdarray {

Task<Status> check_strip_placement(Runtime runtime, ArrayId array_id, size_t drive_group_count) {
    const std::string prefix = get_strips_prefix(array_id);
    std::set<ShardId> checked_shards;
    for (std::string start_after;;) {
        const Result<ObjectListing> page = co_await retry_request(
            runtime.random, [&] { return runtime.object_store.list_objects(prefix, start_after); });
        CO_RETURN_IF_ERROR(page.status());
        if (page->objects.empty()) co_return Status();
        start_after = page->objects.front().name;
        const std::optional<StripKey> key = parse_object_key(start_after);
        if (!key || key->segment.has_drive_group()) continue;
        if (key->drive / kDriveGroupSize != get_segment_drive_group(key->shard, key->segment, drive_group_count)) {
            co_return make_error(StatusCode::kFailedPrecondition,
                                 "array {:016x} did not have {} drives, as the bucket holds shard {} under drive index "
                                 "{}; list as many drives as that array had",
                                 array_id, drive_group_count * kDriveGroupSize, key->shard, key->drive);
        }
        // The drives of a drive group hold the same shards, so one of them is enough.
        const bool is_new_shard = checked_shards.insert(key->shard).second;
        start_after = get_key_after_prefix(is_new_shard ? get_shard_prefix(array_id, key->drive, key->shard)
                                                        : get_drive_prefix(array_id, key->drive));
    }
}

Task<Status> check_original_drive_group_count(Runtime runtime, ArrayId array_id, size_t drive_group_count) {
    const std::string prefix = get_drive_prefix(array_id, drive_group_count * kDriveGroupSize);
    for (std::string start_after;;) {
        const Result<ObjectListing> page = co_await retry_request(
            runtime.random, [&] { return runtime.object_store.list_objects(prefix, start_after); });
        CO_RETURN_IF_ERROR(page.status());
        if (page->objects.empty()) co_return Status();
        start_after = page->objects.front().name;
        const std::optional<StripKey> key = parse_object_key(start_after);
        if (!key) continue;
        if (!key->segment.has_drive_group()) {
            co_return make_error(StatusCode::kDataLoss,
                                 "the upgrade of array {:016x} from release 0.1 recorded {} drives, although object {} "
                                 "is from a further one; earlier writes to shard {} can read as zeros",
                                 array_id, drive_group_count * kDriveGroupSize, start_after, key->shard);
        }
        // A shard's oldest segment has its lowest key.
        start_after = get_key_after_prefix(get_shard_prefix(array_id, key->drive, key->shard));
    }
}

}  // namespace vdarray
