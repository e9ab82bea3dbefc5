// Brings the segments of a restore point into the replica.
//
// Invariant: a segment counts as copied only after this controller has listed all its strips in the replica, or has
// read a manifest there that refers to it. A drive's success is no proof, because it can reach another bucket.
#pragma once

#include "replica/point_segments.h"
#include "replica/strip_dispatcher.h"

namespace vdarray {

class SegmentCopier {
public:
    // The object store of `replica` is the second bucket.
    SegmentCopier(const Runtime& replica, StripDispatcher& dispatcher) : replica_(replica), dispatcher_(dispatcher) {}

    // After a failure or a cancellation, the next call copies only what is still absent.
    Task<Status> copy_segments(PointSegments point);
    // Elements can be null.
    const PointSegments& get_copied_segments() const { return copied_; }
    void set_copied_segments(PointSegments segments);
    uint64_t get_remaining_bytes() const { return remaining_bytes_; }

private:
    struct Upload {
        StripKey key;
        size_t drive = 0;  // The last one that has reported success.
    };

    Task<Status> copy_shard(PointSegments::value_type shard, bool lists_first);
    Task<Status> copy_batch(const ShardSegments& shard, std::span<const ListedSegment> segments, bool lists_first);
    // Takes the elements of `pending` one by one, until none is left or one has failed.
    Task<Status> run_uploads(std::span<Upload>& pending);
    // Removes the elements of `uploads`, which are ordered by segment, whose objects the replica lists.
    Task<Status> remove_listed_strips(const ShardSegments& shard, std::vector<Upload>& uploads) const;

    const Runtime replica_;
    StripDispatcher& dispatcher_;
    PointSegments copied_;
    bool may_have_unknown_strips_ = true;  // The replica can have segments besides `copied_` that the next point needs.
    uint64_t remaining_bytes_ = 0;
};

}  // namespace vdarray
