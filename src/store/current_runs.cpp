#include "store/current_runs.h"

#include "store/manifest.h"

namespace vdarray {

void CurrentRuns::set_runs(std::shared_ptr<const RunList> runs, uint64_t merge_count) {
    const std::lock_guard lock(mutex_);
    runs_.swap(runs);
    if (std::exchange(merge_count_, merge_count) != merge_count) cached_ids_.clear();
}

bool CurrentRuns::is_segment_released(SegmentId id) const {
    const std::lock_guard lock(mutex_);
    if (!runs_ || std::ranges::any_of(*runs_, &Run::is_placeholder) || std::ranges::binary_search(cached_ids_, id))
        return false;
    cached_ids_ = list_live_segments(*runs_);
    return !std::ranges::binary_search(cached_ids_, id);
}

}  // namespace vdarray
