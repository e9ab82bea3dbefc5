#pragma once

#include <set>

#include "store/run.h"

namespace vdarray {

// False if no block was stored with sectors that are lost for good. Uses only the footers.
bool may_have_lost_sectors(const RunList& runs);

// Returns the volumes that have such a block, or a block in one of `segments`. Reads the whole block map. After an
// error, any volume of the shard can be affected.
Task<Result<std::set<VolumeId>>> find_volumes_in_segments(const ChunkReader& reader, const RunList& runs,
                                                          const std::set<SegmentId>& segments);

}  // namespace vdarray
