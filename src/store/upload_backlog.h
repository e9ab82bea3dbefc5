#pragma once

#include <absl/container/btree_set.h>

#include <atomic>
#include <mutex>
#include <optional>
#include <vector>

#include "common/types.h"

namespace vdarray {

// The segments of one store that the drives hold, but the bucket may lack. Thread-safe.
class UploadBacklog {
public:
    // While false, jobs wait for the bucket, and so add no segments.
    bool is_open() const { return is_open_; }
    void set_open(bool is_open) { is_open_ = is_open; }

    void add_segment(SegmentId id) {
        const std::lock_guard lock(mutex_);
        segments_.insert(id);
    }
    void remove_segment(SegmentId id) {
        const std::lock_guard lock(mutex_);
        segments_.erase(id);
        unreadable_segments_.erase(id);
    }
    bool contains_segment(SegmentId id) const {
        const std::lock_guard lock(mutex_);
        return segments_.contains(id);
    }
    // Returns false, without a change, unless the backlog has the segment.
    bool mark_unreadable(SegmentId id) {
        const std::lock_guard lock(mutex_);
        if (!segments_.contains(id)) return false;
        unreadable_segments_.insert(id);
        return true;
    }
    bool has_unreadable_segment() const {
        const std::lock_guard lock(mutex_);
        return !unreadable_segments_.empty();
    }
    size_t get_segment_count() const {
        const std::lock_guard lock(mutex_);
        return segments_.size();
    }
    std::optional<SegmentId> get_highest_segment() const {
        const std::lock_guard lock(mutex_);
        return segments_.empty() ? std::nullopt : std::optional(*segments_.rbegin());
    }
    // Returns the lowest `max_count` ids above `previous_id`.
    std::vector<SegmentId> list_segments(size_t max_count, SegmentId previous_id = {}) const {
        const std::lock_guard lock(mutex_);
        std::vector<SegmentId> ids;
        for (auto id = segments_.upper_bound(previous_id); id != segments_.end() && ids.size() < max_count; ++id)
            ids.push_back(*id);
        return ids;
    }

private:
    std::atomic<bool> is_open_ = false;
    mutable std::mutex mutex_;
    absl::btree_set<SegmentId> segments_;
    absl::btree_set<SegmentId> unreadable_segments_;
};

}  // namespace vdarray
