#include "log/root_copies.h"

#include <set>

#include "format/root_copy.h"
#include "io/async.h"
#include "io/object_listing.h"

namespace vdarray {
namespace {

Task<Result<Root>> download_root_copy(Runtime runtime, RootCopyKey key) {
    const std::string name = format_root_copy_key(key);
    const Result<Buffer> object =
        co_await retry_request(runtime.random, [&] { return runtime.object_store.get_object(name, std::nullopt); });
    CO_RETURN_IF_ERROR(object.status());
    Result<Root> root = decode_root_copy(name, *object);
    CO_RETURN_IF_ERROR(root.status());
    const std::string expected_name =
        format_root_copy_key({root->array_id, key.hold_id, root->shard, root->epoch, root->revision});
    if (name == expected_name) co_return root;
    co_return make_error(StatusCode::kDataLoss, "object {} holds the root of {}", name, expected_name);
}

}  // namespace

Task<Status> write_root_copy(Runtime runtime, Root root, HoldId hold_id) {
    const std::string key = format_root_copy_key({root.array_id, hold_id, root.shard, root.epoch, root.revision});
    const Buffer object = encode_root_copy(root);
    co_return co_await retry_request(runtime.random, [&] { return runtime.object_store.put_object(key, object); });
}

Task<Result<Root>> read_root_copy(Runtime runtime, RootCopyKey key) {
    return retry_damaged_read([runtime, key] { return download_root_copy(runtime, key); });
}

Task<Result<std::vector<RootCopyKey>>> list_root_copies(Runtime runtime, std::string prefix) {
    const auto objects = co_await list_all_objects(runtime.object_store, runtime.random, std::move(prefix));
    CO_RETURN_IF_ERROR(objects.status());
    std::vector<RootCopyKey> keys;
    for (const FileEntry& object : *objects) {
        if (const std::optional<RootCopyKey> key = parse_root_copy_key(object.name)) keys.push_back(*key);
    }
    co_return keys;
}

// A running array can replace the copy between the listing and the read.
Task<Result<Root>> read_newest_root_copy(Runtime runtime, ArrayId array_id, HoldId hold_id, ShardId shard) {
    constexpr int kMaxAttemptCount = 5;
    const std::string prefix = get_shard_roots_prefix(array_id, hold_id, shard);
    for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
        const Result<std::vector<RootCopyKey>> keys = co_await list_root_copies(runtime, prefix);
        CO_RETURN_IF_ERROR(keys.status());
        if (keys->empty()) break;
        Result<Root> root = co_await read_root_copy(runtime, keys->back());
        if (!absl::IsNotFound(root.status())) co_return root;
    }
    co_return make_error(StatusCode::kNotFound, "the bucket holds no root copy under {}", prefix);
}

Task<Result<std::vector<RootCopyKey>>> list_root_copies_with_hedging(Runtime runtime, std::string prefix) {
    constexpr Duration kListingHedgeDelay = 2s;
    std::optional<Result<std::vector<RootCopyKey>>> result;
    Condition answered;
    TaskScope requests(runtime.executor);
    while (!result) {
        Future<> answer = answered.wait();
        requests.spawn(forward_result(list_root_copies(runtime, prefix), [&](auto keys) {
            result = std::move(keys);
            answered.notify_all();
        }));
        co_await await_with_timeout(std::move(answer), kListingHedgeDelay);
    }
    co_return *std::move(result);
}

Task<Result<std::map<ShardId, Root>>> read_newest_root_copies(Runtime runtime, ArrayId array_id, HoldId hold_id) {
    const auto keys = co_await list_root_copies(runtime, get_roots_prefix(array_id, hold_id));
    CO_RETURN_IF_ERROR(keys.status());
    std::set<ShardId> shards;
    std::vector<Task<Result<Root>>> reads;
    for (const RootCopyKey& key : *keys) {
        if (shards.insert(key.shard).second)
            reads.push_back(read_newest_root_copy(runtime, array_id, hold_id, key.shard));
    }
    std::map<ShardId, Root> roots;
    for (const Result<Root>& root : co_await await_all(std::move(reads))) {
        if (absl::IsDataLoss(root.status())) continue;
        CO_RETURN_IF_ERROR(root.status());
        roots[root->shard] = *root;
    }
    co_return roots;
}

std::vector<HoldId> list_complete_holds(std::span<const RootCopyKey> keys, uint32_t shard_count) {
    std::map<HoldId, std::set<ShardId>> shards_by_hold;
    for (const RootCopyKey& key : keys) shards_by_hold[key.hold_id].insert(key.shard);
    std::vector<HoldId> ids;
    for (const auto& [id, shards] : shards_by_hold) {
        if (shards.size() > shard_count) ids.push_back(id);
    }
    return ids;
}

}  // namespace vdarray
