// Finds the topology from the drives' roots: before the catalog is acquired, and for format version 1, which stored
// none.
#pragma once

#include "format/topology.h"
#include "log/drive_group.h"

namespace vdarray {

struct NewestTopology {
    Topology topology;
    SlotMask replied_slots = 0;
};

// Returns the topology in the highest catalog root of the responding drives, which can be uncommitted, or an empty one.
Task<NewestTopology> query_newest_topology(DriveGroup& catalog_drives, ArrayId array_id, Duration timeout);

// The number of drive groups follows from the roots that the catalog's members hold. `config` supplies only names and
// addresses. Gives kUnavailable if too few members answer, and kFailedPrecondition if `config` lists too few drives.
Task<Result<Topology>> discover_topology(const Config& config, DriveGroup& catalog_drives, const Root& catalog_root,
                                         size_t shard_count);

}  // namespace vdarray
