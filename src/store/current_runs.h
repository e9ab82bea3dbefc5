#pragma once

#include <mutex>

#include "store/run.h"

namespace vdarray {

// The runs of a manifest, for reads on any thread. Thread-safe.
class CurrentRuns {
public:
    // See Manifest::get_merge_count.
    void set_runs(std::shared_ptr<const RunList> runs, uint64_t merge_count);
    // True if a new look-up cannot lead to the segment. The first call after a merge lists the shard's segments.
    bool is_segment_released(SegmentId id) const;

private:
    mutable std::mutex mutex_;
    std::shared_ptr<const RunList> runs_;
    uint64_t merge_count_ = 0;
    mutable std::vector<SegmentId> cached_ids_;  // Ascending. Some of the segments of `runs_`.
};

}  // namespace vdarray
