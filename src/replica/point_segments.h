// The segments that a restore point refers to.
#pragma once

#include "format/restore_point_manifest.h"
#include "store/store.h"

namespace vdarray {

struct ShardSegments {
    bool contains_segment(const SegmentId& id) const;
    // True if the object of `key`, which has `size` bytes, is a whole strip of one of `segments`.
    bool contains_strip(const StripKey& key, uint64_t size) const;

    ShardAddress address;
    Checkpoint checkpoint;
    std::vector<ListedSegment> segments;  // Ascending.
};

// By shard id. Consecutive restore points share the elements of unchanged shards.
using PointSegments = std::vector<std::shared_ptr<const ShardSegments>>;

// Of all strips, with parity.
inline uint64_t get_object_bytes(const ListedSegment& segment) {
    return segment.min_strip_size * segment.id.get_width();
}
// Returns the segments of `shard` that `other` lacks. `other` may be null.
std::vector<ListedSegment> subtract_segments(const ShardSegments& shard, const ShardSegments* other);

// Reads the footers of the block maps of a restore point.
struct PointSegmentReader {
    // From the drives or the first bucket. Reuses the elements of `known` that have not changed.
    Task<Result<PointSegments>> read_from_array(const RestorePointManifest& manifest, PointSegments known) const;
    Task<Result<PointSegments>> read_from_replica(const RestorePointManifest& manifest) const;

    Runtime replica;  // Its object store is the second bucket.
    std::span<const BackgroundThread> background_threads;
    size_t original_drive_group_count = 1;
};

}  // namespace vdarray
