// Checks of what the array keeps in its bucket and on its local disks. The load must have stopped.
#pragma once

#include "simulation/scenario.h"

namespace vdarray {

// Requires that every write is flushed, that orphaned objects are deleted, and that each local disk holds the strips of
// its prefix.
void expect_clean_storage(Scenario& scenario);

// Deletes every volume, and requires that the space is freed.
void expect_space_after_deletion(Scenario& scenario);

// Deletes every volume, and restores the array from the new catalog and the shards as they were before. Requires that
// the space is freed.
void expect_space_after_deletion_and_restore(Scenario& scenario);

}  // namespace vdarray
