#include "controller/control_plane/bucket_discovery.h"

#include <fmt/format.h>

#include <charconv>
#include <set>

#include "format/object_keys.h"
#include "format/root_copy.h"
#include "io/object_listing.h"

namespace vdarray {
namespace {

Task<Result<ObjectListing>> list_page(Runtime runtime, std::string prefix, std::string start_after) {
    co_return co_await retry_request(runtime.random,
                                     [&] { return runtime.object_store.list_objects(prefix, start_after); });
}

Task<Result<Root>> read_root_copy(Runtime runtime, std::string key) {
    const Result<Buffer> object =
        co_await retry_request(runtime.random, [&] { return runtime.object_store.get_object(key, std::nullopt); });
    CO_RETURN_IF_ERROR(object.status());
    co_return decode_root_copy(key, *object);
}

Task<Result<std::vector<ArrayId>>> list_arrays(Runtime runtime) {
    std::vector<ArrayId> array_ids;
    std::string start_after;
    while (true) {
        const Result<ObjectListing> page = co_await list_page(runtime, "", start_after);
        CO_RETURN_IF_ERROR(page.status());
        if (page->objects.empty()) co_return array_ids;
        for (const FileEntry& object : page->objects) {
            ArrayId array_id = 0;
            std::from_chars(object.name.data(), object.name.data() + object.name.size(), array_id, 16);
            start_after = object.name;
            if (!object.name.starts_with(get_array_prefix(array_id))) continue;
            array_ids.push_back(array_id);
            start_after = get_key_after_prefix(get_array_prefix(array_id));
            break;
        }
    }
}

}  // namespace

Task<Result<ArrayId>> find_only_array(Runtime runtime) {
    const Result<std::vector<ArrayId>> array_ids = co_await list_arrays(runtime);
    CO_RETURN_IF_ERROR(array_ids.status());
    if (array_ids->size() == 1) co_return array_ids->front();
    if (array_ids->empty()) co_return make_error(StatusCode::kNotFound, "the bucket holds no array");
    co_return make_error(StatusCode::kInvalidArgument, "the bucket holds several arrays; choose one of {:016x}",
                         fmt::join(*array_ids, ", "));
}

Task<Result<std::map<ShardId, Root>>> read_root_copies(Runtime runtime, ArrayId array_id) {
    const auto objects = co_await list_all_objects(runtime.object_store, runtime.random, get_roots_prefix(array_id));
    CO_RETURN_IF_ERROR(objects.status());
    std::map<std::string, std::string> newest_keys;  // By shard prefix.
    for (const FileEntry& object : *objects) newest_keys[object.name.substr(0, object.name.rfind('/'))] = object.name;

    std::vector<Task<Result<Root>>> reads;
    reads.reserve(newest_keys.size());
    for (const auto& [prefix, key] : newest_keys) reads.push_back(read_root_copy(runtime, key));
    std::map<ShardId, Root> roots;
    for (const Result<Root>& root : co_await await_all(std::move(reads))) {
        CO_RETURN_IF_ERROR(root.status());
        roots[root->shard] = *root;
    }
    co_return roots;
}

// The number of groups decides under which drives a shard's strips are expected, and no root records it.
Task<Status> check_strip_placement(Runtime runtime, ArrayId array_id, size_t group_count) {
    std::set<ShardId> checked_shards;
    for (std::string start_after;;) {
        const Result<ObjectListing> page = co_await list_page(runtime, get_strips_prefix(array_id), start_after);
        CO_RETURN_IF_ERROR(page.status());
        if (page->objects.empty()) co_return Status();
        start_after = page->objects.front().name;
        const std::optional<StripKey> key = parse_object_key(start_after);
        if (!key) continue;
        if (key->drive / kGroupSize >= group_count ||
            key->drive / kGroupSize != get_segment_drive_group(key->shard, key->segment, group_count)) {
            co_return make_error(StatusCode::kFailedPrecondition,
                                 "array {:016x} did not have {} drives, as the bucket holds shard {} under drive index "
                                 "{}; list as many drives as that array had",
                                 array_id, group_count * kGroupSize, key->shard, key->drive);
        }
        // The drives of a group hold the same shards, so one of them is enough.
        const bool is_new_shard = checked_shards.insert(key->shard).second;
        start_after = get_key_after_prefix(is_new_shard ? get_shard_prefix(array_id, key->drive, key->shard)
                                                        : get_drive_prefix(array_id, key->drive));
    }
}

Task<Result<bool>> has_shard_strips(Runtime runtime, ArrayId array_id, ShardId shard, size_t group_count) {
    for (size_t drive = 0; drive < group_count * kGroupSize; ++drive) {
        const Result<ObjectListing> page = co_await list_page(runtime, get_shard_prefix(array_id, drive, shard), "");
        CO_RETURN_IF_ERROR(page.status());
        if (!page->objects.empty()) co_return true;
    }
    co_return false;
}

}  // namespace vdarray
