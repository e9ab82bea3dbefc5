#pragma once

#include "store/run.h"

namespace vdarray {

using SegmentList = std::vector<SegmentUsage>;  // Ascending by id.

// Returns the segments that `earlier_runs` hold, and `runs` do not.
SegmentList list_omitted_segments(const RunList& earlier_runs, const RunList& runs);

// The segments that the local checkpoint omits, but the durable checkpoint, or one that can still become it, holds.
// The bucket can have lost their objects, so they stay in the live sets and count as stored.
class SupersededSegments {
public:
    // `earlier_runs` are those of the other checkpoints, and nullopt until all their footers are loaded. Returns true
    // after a change. Lists segments only while a merge has replaced runs of another checkpoint.
    bool update_segments(std::optional<RunList> earlier_runs, const RunList& local_runs);
    // While false, any segment can be among them.
    bool is_complete() const { return is_complete_; }
    bool may_contain_segment(SegmentId id) const;
    const std::shared_ptr<const SegmentList>& get_segments() const { return segments_; }

private:
    bool is_complete_ = true;
    RunList replaced_runs_;  // Those that `local_runs_` lacks.
    RunList local_runs_;     // Empty if `replaced_runs_` is.
    std::shared_ptr<const SegmentList> segments_ = std::make_shared<const SegmentList>();
};

}  // namespace vdarray
