#include "controller/control_plane/stale_log_check.h"

#include "log/root_copies.h"

namespace vdarray {
namespace {

// Never decreases from one committed root to the next. An epoch would not do, as every takeover raises it.
uint64_t get_progress(const Root& root) {
    if (root.shard != kCatalogShard) return root.checkpoint.flushed_sequence;
    const Result<Catalog> catalog = decode_catalog(root.checkpoint.state);
    return catalog.ok() ? catalog->version : 0;
}

Task<bool> is_copy_ahead(DriveWatcher& drives, const Root& copy) {
    std::vector<Task<Result<Response<QueryShard::Reply>>>> calls;
    calls.reserve(drives.get_drive_group_count() * kGroupSize);
    for (size_t drive = 0; drive < drives.get_drive_group_count() * kGroupSize; ++drive) {
        calls.push_back(drives.get_group(drive / kGroupSize).call(drive % kGroupSize, QueryShard{copy.shard}));
    }
    const uint64_t copy_progress = get_progress(copy);
    size_t older_root_count = 0;
    for (const auto& response : co_await await_all(std::move(calls))) {
        if (!response.ok() || !response->body.root) continue;
        if (get_progress(*response->body.root) >= copy_progress) co_return false;
        ++older_root_count;
    }
    co_return older_root_count >= kFenceQuorum;
}

}  // namespace

Task<Result<bool>> is_bucket_ahead_of_logs(Runtime runtime, DriveWatcher& drives, ArrayId array_id) {
    const Result<std::map<ShardId, Root>> copies = co_await read_newest_root_copies(runtime, array_id, kNoHold);
    if (absl::IsUnavailable(copies.status()) || absl::IsNotFound(copies.status())) co_return copies.status();
    // Flush must continue if listings are denied, and no orphan is then deleted.
    if (!copies.ok()) co_return false;
    std::vector<Task<bool>> comparisons;
    for (const auto& [shard, copy] : *copies) comparisons.push_back(is_copy_ahead(drives, copy));
    const std::vector<bool> results = co_await await_all(std::move(comparisons));
    co_return std::ranges::count(results, true) > 0;
}

}  // namespace vdarray
