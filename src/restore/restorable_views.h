// The copies of the catalog and of the shards' roots are from different times. This keeps in a restored catalog only
// the snapshots and clones whose exact contents the shards' copies hold, and the clones that replace their source.
#pragma once

#include "controller/catalog.h"
#include "format/root.h"

namespace vdarray {

struct OmittedViews {
    std::vector<std::string> snapshot_names;
    std::vector<std::string> volume_names;
    // Those of `volume_names` whose blocks a shard has freed after a deletion or rollback that the catalog predates.
    std::vector<std::string> freed_volume_names;
};

// `checkpoints` is indexed by shard.
OmittedViews remove_unrestorable_views(Catalog& catalog, std::span<const Checkpoint> checkpoints);

}  // namespace vdarray
