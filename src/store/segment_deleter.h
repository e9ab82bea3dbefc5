#pragma once

#include <set>

#include "store/manifest.h"

namespace vdarray {

// Deletes the segments that the manifest no longer holds, and the orphans of crashed or deposed owners.
//
// The object store is not fenced. A segment is therefore deleted only if a committed checkpoint that has been copied to
// the bucket omits it and has a higher segment floor: no checkpoint of this or any later owner can then refer to it.
// A held segment is skipped: drives drop it as it is not live, and its objects become orphans.
class SegmentDeleter {
public:
    SegmentDeleter(const StoreOptions& options, JobRunner& jobs, Manifest& manifest);

    // The manifest must already omit `segments`. `retired_runs` are freed with them, when no read is likely to hold
    // the last reference.
    void schedule_deletion(std::vector<SegmentUsage> segments, RunList retired_runs);
    // Lists the bucket at increasing intervals, because a deposed owner can go on uploading. Never returns.
    Task<> sweep_orphans();
    void request_sweep() { sweep_request_.set_value(); }
    const DriveGroupBytes& get_pending_bytes() const { return pending_bytes_; }

private:
    Task<> delete_segments(std::vector<SegmentUsage> segments, RunList retired_runs);
    Task<> delete_batch(std::vector<SegmentUsage> segments);
    Task<Status> delete_orphans();

    StoreLog& log_;
    JobRunner& jobs_;
    Manifest& manifest_;
    const ShardId shard_;
    DriveGroupBytes pending_bytes_;
    std::set<SegmentId> deleting_segments_;  // Those of the batches in flight.
    Promise<> sweep_request_;
    TaskScope scope_;
};

}  // namespace vdarray
