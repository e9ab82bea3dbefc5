// Decides whether the bucket of [replica] can change a selection among the arrays of the other buckets.
#pragma once

#include "restore/array_summary.h"

namespace vdarray {

// Removes the replica's copy of an array if another bucket is at least as new, and the replica's other arrays unless
// they can have replaced the array of [object_store].
void remove_irrelevant_replica_copies(std::vector<ArraySummary>& arrays, const ArraySelection& selection);
// False if `selected`, which was found without the replica, is the right choice although the replica is unreadable.
bool is_replica_needed(std::span<const ArraySummary> arrays, std::span<const ArraySummary> selected,
                       const ArraySelection& selection);

}  // namespace vdarray
