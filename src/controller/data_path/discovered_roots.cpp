#include "controller/data_path/discovered_roots.h"

#include "io/retry.h"

namespace vdarray {

Task<> DiscoveredRoots::find_roots() {
    const Runtime& runtime = options_.reader.runtime;
    Result<std::vector<StoredRootKey>> keys;
    uint64_t listing_number = 0;
    for (Backoff backoff(runtime.random);; co_await backoff.wait()) {
        const uint64_t generation = runtime.get_bucket_generation();
        listing_number = ++started_listing_number_;
        keys = co_await options_.list_keys();
        if (keys.ok() && runtime.get_bucket_generation() == generation) break;
    }
    if (listing_number < applied_listing_number_) co_return;
    applied_listing_number_ = listing_number;
    std::erase_if(*keys, options_.is_known);
    if (*keys == keys_) co_return;
    loads_.cancel_all();
    keys_ = *std::move(keys);
    segments_.clear();
    unloaded_roots_.clear();
    // A root that stays unreadable must not protect the segments that are written from now on.
    const Root& root = options_.log.get_root();
    const SegmentId max_id = std::max({SegmentId{root.epoch}, root.checkpoint.segment_floor, get_max_segment_id(root)});
    for (const StoredRootKey& key : keys_) unloaded_roots_.emplace_back(key, max_id);
    loads_.spawn(load_segments());
    if (tasks_.get_task_count() == 0) tasks_.spawn(watch_for_removals());
}

bool DiscoveredRoots::contains_segment(const SegmentId& segment) const {
    return segments_.contains(segment) ||
           std::ranges::any_of(unloaded_roots_, [&](const auto& root) { return segment <= root.second; });
}

// One root at a time, because a copy can have hundreds of them.
Task<> DiscoveredRoots::load_segments() {
    for (Backoff backoff(options_.reader.runtime.random, options_.check_interval, 1h);; co_await backoff.wait()) {
        for (size_t index = unloaded_roots_.size(); index-- > 0;) {
            const auto [max_id, segments] = co_await options_.reader.read_root_segments(unloaded_roots_[index].first);
            unloaded_roots_[index].second = std::min(unloaded_roots_[index].second, max_id);
            if (!segments.ok()) continue;
            for (const ListedSegment& segment : *segments) segments_.insert(segment.id);
            unloaded_roots_.erase(unloaded_roots_.begin() + index);
        }
        options_.on_segments_released();
        if (unloaded_roots_.empty()) co_return;
    }
}

Task<> DiscoveredRoots::watch_for_removals() {
    while (!keys_.empty()) {
        co_await sleep_for(options_.check_interval * keys_.size());
        co_await find_roots();
    }
}

}  // namespace vdarray
