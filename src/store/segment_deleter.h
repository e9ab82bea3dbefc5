#pragma once

#include <set>

#include "store/manifest.h"

namespace vdarray {

// Deletes the segments that the manifest no longer holds, and the orphans of crashed or deposed owners.
//
// The object store is not fenced. A segment is therefore deleted only if a durable checkpoint that has been copied to
// the bucket omits it and has a higher segment floor: no checkpoint of this or any later owner can then refer to it.
// A held segment is skipped: drives drop it as it is not live, and its objects become orphans. The bucket can have
// holds that the catalog lacks, so a search for them precedes each deletion. Drives also drop a segment that a restore
// point retains. Its id is remembered, because it is deleted seconds later, and a sweep lists the whole shard.
//
// The local copies do not wait for the root copy, so the drives drop them earlier, by the live set.
class SegmentDeleter {
public:
    SegmentDeleter(const StoreOptions& options, JobRunner& jobs, Manifest& manifest);

    // The manifest must already omit `segments`.
    void schedule_deletion(std::vector<SegmentUsage> segments);
    // Lists the bucket at increasing intervals, because a deposed owner can go on uploading. Never returns.
    Task<> sweep_orphans();
    void request_sweep() { sweep_request_.set_value(); }
    void retry_retained_deletions();
    // Frees the local copies that the manifest no longer needs. Call it periodically.
    void release_dead_segments();
    // Returns once every segment that the manifest omits now is deleted, or held.
    Task<> delete_unreferenced_segments();
    // Resumes when the committed live set omits further segments that the drives should drop now.
    Future<> wait_for_dead_segments() { return segments_died_.wait(); }
    // Returns the segments that await deletion. Up to `max_dropped_bytes` of the dropped ones do not count as stored.
    SpaceUsage get_usage(uint64_t max_dropped_bytes) const;
    // Returns how long the latest deletion of segments took, from when it was scheduled.
    Duration get_last_duration() const { return last_duration_; }

private:
    Task<> delete_segments(std::vector<SegmentUsage> segments);
    Task<> delete_released_segments();
    Task<> drop_local_copies(std::span<const SegmentUsage> segments);
    // Commits a checkpoint whose segment floor is above `segments`.
    Task<> commit_segment_floor(std::span<const SegmentUsage> segments);
    // Also waits until the bucket has that checkpoint.
    Task<> copy_segment_floor(std::span<const SegmentUsage> segments);
    Task<> wait_until_checkpoint_is_copied();
    // Requires that the checkpoint in the bucket omits `segments`.
    Task<> delete_objects(std::vector<SegmentUsage> segments);
    // `bucket_generation` is that of the last search for holds.
    Task<> delete_batch(std::vector<SegmentUsage> segments, uint64_t bucket_generation);
    // Returns the segments that remain although they are neither held nor retained.
    Task<std::vector<SegmentId>> try_deletion(std::vector<SegmentId> ids);
    // Stops counting `segments` as dropped, and sets their sizes to 0.
    void release_bytes(std::span<SegmentUsage> segments);
    // Deletes those of `orphans` that the checkpoint in the bucket already omits.
    Task<Status> delete_orphans_without_upload(std::vector<SegmentUsage> orphans);
    Task<Result<std::vector<SegmentUsage>>> list_unheld_orphans();
    Task<Status> delete_orphans();

    const Runtime runtime_;
    StoreLog& log_;
    JobRunner& jobs_;
    Manifest& manifest_;
    const ShardId shard_;
    DriveGroupBytes local_bytes_;  // Of the scheduled segments that are not dropped yet.
    uint64_t dropped_bytes_ = 0;
    Duration last_duration_{};
    // The local checkpoint omits these two.
    std::vector<SegmentUsage> dead_segments_;      // Still on the local disks.
    std::vector<SegmentUsage> released_segments_;  // No longer there.
    bool is_deleting_released_segments_ = false;
    Condition segments_died_;
    std::set<SegmentId> deleting_segments_;  // Those of the batches in flight.
    std::set<SegmentId> retained_segments_;
    size_t retry_count_ = 0;  // The batches that are being retried now.
    Condition retry_finished_;
    size_t overdue_search_count_ = 0;
    std::vector<SegmentUsage> deferred_segments_;  // They wait for the end of the overdue searches.
    Promise<> sweep_request_;
    TaskScope scope_;
};

}  // namespace vdarray
