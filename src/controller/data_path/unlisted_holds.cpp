#include "controller/data_path/unlisted_holds.h"

#include "io/retry.h"
#include "log/root_copies.h"

namespace vdarray {
namespace {

constexpr Duration kCheckInterval = 5s;

}  // namespace

Task<> UnlistedHolds::find_holds() {
    Result<std::vector<RootCopyKey>> keys;
    for (Backoff backoff(options_.runtime.random);; co_await backoff.wait()) {
        const uint64_t generation = options_.runtime.get_bucket_generation();
        keys = co_await list_root_copies(options_.runtime, get_holds_prefix(options_.address.array_id));
        if (keys.ok() && options_.runtime.get_bucket_generation() == generation) break;
    }
    std::vector<HoldId> ids = list_complete_holds(*keys, options_.shard_count);
    std::erase_if(ids, options_.is_listed);
    if (ids == ids_) co_return;
    loads_.cancel_all();
    ids_ = std::move(ids);
    segments_.clear();
    unloaded_roots_.clear();
    for (const RootCopyKey& key : *keys) {
        if (key.shard == options_.address.shard && std::ranges::binary_search(ids_, key.hold_id))
            unloaded_roots_.push_back({{key.hold_id, key.epoch, key.revision}, {key.epoch, UINT64_MAX}});
    }
    loads_.spawn(load_segments());
    if (tasks_.get_task_count() == 0) tasks_.spawn(watch_for_removals());
}

bool UnlistedHolds::is_segment_held(const SegmentId& segment) const {
    return segments_.contains(segment) ||
           std::ranges::any_of(unloaded_roots_, [&](const auto& root) { return segment <= root.second; });
}

// One root at a time, because a copy can have hundreds of holds.
Task<> UnlistedHolds::load_segments() {
    for (Backoff backoff(options_.runtime.random, kCheckInterval, 1h);; co_await backoff.wait()) {
        for (size_t index = unloaded_roots_.size(); index-- > 0;) {
            const auto [max_id, segments] = co_await options_.read_segments(unloaded_roots_[index].first);
            unloaded_roots_[index].second = std::min(unloaded_roots_[index].second, max_id);
            if (!segments.ok()) continue;
            for (const ListedSegment& segment : *segments) segments_.insert(segment.id);
            unloaded_roots_.erase(unloaded_roots_.begin() + index);
        }
        options_.on_segments_released();
        if (unloaded_roots_.empty()) co_return;
    }
}

Task<> UnlistedHolds::watch_for_removals() {
    while (!ids_.empty()) {
        co_await sleep_for(kCheckInterval * ids_.size());
        co_await find_holds();
    }
}

}  // namespace vdarray
