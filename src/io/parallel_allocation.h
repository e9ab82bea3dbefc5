#pragma once

#include <functional>

#include "common/status.h"

namespace vdarray {

// Calls `allocate` with each index below `count`, on several threads, because page faults bound the rate of one.
// Returns the first error.
Status allocate_in_parallel(size_t count, const std::function<Status(size_t index)>& allocate,
                            size_t thread_count = 16);

}  // namespace vdarray
