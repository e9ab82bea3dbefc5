// Adapts the catalog of a restore point to its hold, its shards and the later catalogs.
#pragma once

#include "restore/restore_point.h"

namespace vdarray {

// Undoes the deletions that followed the creation of hold `id`. Those volumes lose their grants, and get their id as a
// suffix if another volume has their name.
void revive_kept_volumes(Catalog& catalog, HoldId id);
// A catalog that is older than a shard can lack a volume or a size, so only the writes before its commit are certain to
// be restored. It can also list volumes whose data the shard has dropped.
void reconcile_with_catalog(RestorePoint& point);
void omit_unrestorable_datasets(RestorePoint& point);
// Finds the volumes whose blocks a shard had freed before a forced takeover accepted an earlier catalog.
void find_damaged_volumes(RestorePoint& point, const ArraySummary& array);
// The shards can be earlier or later than the catalog.
void reconcile_encryption(RestorePoint& point);
// `state` is of another catalog, and wraps `data_keys`, which decrypt the blocks of `point`.
void replace_data_keys(RestorePoint& point, EncryptionState state, KeyList data_keys);
// A later catalog has every earlier data key, so the current key restores a state from before a rotation.
Status load_data_keys(RestorePoint& point, const ArraySummary& array, const KeyList& keys);

}  // namespace vdarray
