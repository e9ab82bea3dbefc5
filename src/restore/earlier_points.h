// Applies ArraySelection::max_time_ms.
#pragma once

#include "restore/array_summary.h"

namespace vdarray {

// `copies` are those that select_state returned for one array. Returns the ones that have its newest restore point up
// to the Unix time `time_ms`, with that point selected.
Task<Result<std::vector<ArraySummary>>> select_earlier_point(Runtime runtime, std::vector<ArraySummary> copies,
                                                             uint64_t time_ms);

}  // namespace vdarray
