// Compares one shard of a restore point with the objects in the buckets.
#pragma once

#include "restore/restore_point.h"

namespace vdarray {

// The last element is the number of missing strips, or the segment's width for a run that could not be read.
using SegmentDamage = std::set<std::tuple<ShardId, SegmentId, size_t>>;

struct InspectionContext {
    Runtime runtime;
    Runtime bucket;  // Has the object store that holds the roots.
    const SelectedState& selected;
    const InspectionOptions& options;
    const RestorePoint& point;
    // Those whose strips have all been read and are valid, also for an earlier manifest.
    std::set<std::pair<ShardId, SegmentId>>& verified_segments;
    SegmentDamage& damage;
    bool uses_sources = false;  // For the strips that the array's own prefix lacks.
};

Task<Result<InspectedShard>> inspect_shard(const InspectionContext& context, ShardId shard);

}  // namespace vdarray
