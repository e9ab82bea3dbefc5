#pragma once

#include "store/manifest.h"

namespace vdarray {

// Deletes the segments that the manifest no longer holds, and the orphans of crashed or deposed owners.
//
// The object store is not fenced. A segment is therefore deleted only if a committed checkpoint that has been copied to
// the bucket omits it and has a higher segment floor: no checkpoint of this or any later owner can then refer to it.
// A held segment is skipped, and its objects become orphans.
//
// The local copies need only the committed checkpoint, so the drives drop them earlier, by the live set.
class SegmentDeleter {
public:
    SegmentDeleter(const StoreOptions& options, JobRunner& jobs, Manifest& manifest);

    // The manifest must already omit `segments`. `retired_runs` are freed with them, when no read is likely to hold
    // the last reference.
    void schedule_deletion(std::vector<SegmentUsage> segments, RunList retired_runs);
    // Lists the bucket at increasing intervals, because a deposed owner can go on uploading. Never returns.
    Task<> sweep_orphans();
    void request_sweep() { sweep_request_.set_value(); }
    // Returns once every segment that the manifest omits now is deleted, or held.
    Task<> delete_unreferenced_segments();
    // Resumes when the committed live set omits further segments that the drives should drop now.
    Future<> wait_for_dead_segments() { return segments_died_.wait(); }
    // Returns the segments that await deletion. Up to `max_dropped_bytes` of the dropped ones do not count as stored.
    SpaceUsage get_usage(uint64_t max_dropped_bytes) const;
    // Returns how long the latest deletion of segments took, from when it was scheduled.
    Duration get_last_duration() const { return last_duration_; }

private:
    Task<> delete_segments(std::vector<SegmentUsage> segments, RunList retired_runs);
    Task<> drop_local_copies(std::span<const SegmentUsage> segments);
    Task<> delete_batch(std::span<const SegmentUsage> segments);
    Task<Status> delete_orphans();

    StoreLog& log_;
    JobRunner& jobs_;
    Manifest& manifest_;
    const ShardId shard_;
    DriveGroupBytes local_bytes_;  // Of the scheduled segments that are not dropped yet.
    uint64_t dropped_bytes_ = 0;
    Duration last_duration_{};
    Condition segments_died_;
    Promise<> sweep_request_;
    TaskScope scope_;
};

}  // namespace vdarray
