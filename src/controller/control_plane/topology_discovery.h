// Finds the topology of an array of format version 1, whose catalog has none.
#pragma once

#include "format/topology.h"
#include "log/drive_group.h"

namespace vdarray {

// The number of drive groups follows from the roots that the catalog's members hold. `config` supplies only names and
// addresses. Gives kUnavailable if too few members answer, and kFailedPrecondition if `config` lists too few drives.
Task<Result<Topology>> discover_topology(const Config& config, DriveGroup& catalog_drives, const Root& catalog_root,
                                         size_t shard_count);

}  // namespace vdarray
