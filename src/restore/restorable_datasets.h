// The copies of the catalog and of the shards' roots are from different times. This keeps in a restored catalog only
// the snapshots and clones whose exact contents the shards' copies hold, and the clones that replace their source.
#pragma once

#include "catalog/catalog.h"
#include "format/root.h"

namespace vdarray {

struct OmittedDatasets {
    std::vector<std::string> snapshot_names;
    std::vector<std::string> volume_names;
    // Those of `volume_names` whose blocks a shard has freed after a deletion or rollback that the catalog predates.
    std::vector<std::string> freed_volume_names;
};

// `checkpoints` is indexed by shard.
OmittedDatasets remove_unrestorable_datasets(Catalog& catalog, std::span<const Checkpoint> checkpoints);

// Undoes the snapshot deletions that followed the creation of hold `id`. A later snapshot of the same name and volume
// gets a numeric suffix.
void undelete_kept_snapshots(Catalog& catalog, HoldId id);

}  // namespace vdarray
