// Finds the arrays in the buckets of a Runtime, and decides which of them a restore may use.
#pragma once

#include "restore/array_summary.h"

namespace vdarray {

// Returns the arrays that `selection` can mean, at least one. Without an array id, it omits a restored array that has
// never served. An array appears twice if both buckets should have the selected restore point.
Task<Result<std::vector<ArraySummary>>> select_arrays(Runtime runtime, ArraySelection selection);
// The same for a command that uses one array. Returns its copies, of which the first has the selected state if any has.
Task<Result<std::vector<ArraySummary>>> select_one_array(Runtime runtime, ArraySelection selection);
// Adds the conflicting and later catalogs of every bucket to an array that was selected by its id or its bucket. Skips
// what cannot be read.
Task<ArraySummary> search_conflicting_arrays(Runtime runtime, ArraySummary array);

}  // namespace vdarray
