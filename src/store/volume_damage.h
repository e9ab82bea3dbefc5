#pragma once

#include <set>

#include "store/run.h"

namespace vdarray {

struct AffectedViews {
    std::set<VolumeId> volumes;
    std::set<VolumeView> snapshots;
};

// Returns the views that see a block in one of `segments`. Reads the whole block map. After an error, any view of the
// shard can be affected.
Task<Result<AffectedViews>> find_views_in_segments(const ChunkReader& reader, const RunList& runs,
                                                   const VersionTree& tree, const std::set<SegmentId>& segments);

}  // namespace vdarray
