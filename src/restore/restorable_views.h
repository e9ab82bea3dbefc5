// The copies of the catalog and of the shards' roots are from different times. This keeps in a restored catalog only
// the snapshots and clones whose exact contents the shards' copies hold, and the clones that replace their source.
#pragma once

#include "controller/catalog.h"

namespace vdarray {

struct OmittedViews {
    std::vector<std::string> snapshot_names;
    std::vector<std::string> volume_names;
};

// `shard_generations` has the generation of each shard's checkpoint. `later_catalog` was read after those, and is newer
// than `catalog` only if the array is running.
OmittedViews remove_unrestorable_views(Catalog& catalog, std::span<const Generation> shard_generations,
                                       Catalog later_catalog);

}  // namespace vdarray
