#pragma once

#include <set>

#include "store/run.h"

namespace vdarray {

struct AffectedDatasets {
    bool is_empty() const { return volumes.empty() && snapshots.empty(); }

    std::set<VolumeId> volumes;
    std::set<VolumeDataset> snapshots;
};

// False if no block was stored with sectors that are lost for good. Uses only the footers.
bool may_have_lost_sectors(const RunList& runs);

// Returns the datasets that see such a block, or a block in one of `segments`. Reads the whole block map. After an
// error, any dataset of the shard can be affected.
Task<Result<AffectedDatasets>> find_datasets_in_segments(const ChunkReader& reader, const RunList& runs,
                                                         const VersionTree& tree, const std::set<SegmentId>& segments);

}  // namespace vdarray
