// `volume export` reads only the bucket. It must find there that a name no longer stands for the snapshot that the last
// restore point has, so a snapshot that reuses a name is taken only once the bucket has a copy of the catalog.
#pragma once

#include "catalog/catalog.h"

namespace vdarray {

// True if the bucket's copy of `catalog` can still resolve VOLUME@NAME of the pending `snapshot` to another one.
bool can_name_be_ambiguous(const Catalog& catalog, const Snapshot& snapshot);

}  // namespace vdarray
