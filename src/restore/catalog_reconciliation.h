// Adapts the catalog of a restore point to its hold, its shards and the later catalogs.
#pragma once

#include "restore/restore_point.h"

namespace vdarray {

// Undoes the deletions that followed the creation of hold `id`. A later volume of the same name gets its id as a
// suffix.
void revive_kept_volumes(Catalog& catalog, HoldId id);
// A catalog that is older than a shard can lack a volume or a size, so only the writes before its commit are certain to
// be restored. It can also list volumes whose data the shard has dropped.
void reconcile_with_catalog(RestorePoint& point);
void omit_unrestorable_datasets(RestorePoint& point);
// The shards can be earlier or later than the catalog.
void reconcile_encryption(RestorePoint& point);
void remove_revoked_tokens(Catalog& catalog, const Catalog& newest_catalog);
// Hosts have their newest secrets, and a removed one may have leaked.
void update_host_secrets(Catalog& catalog, const Catalog& newest_catalog);
// A later catalog has every earlier data key, so the current key restores a state from before a rotation.
Status load_data_keys(RestorePoint& point, const ArraySummary& array, const KeyList& keys);

}  // namespace vdarray
