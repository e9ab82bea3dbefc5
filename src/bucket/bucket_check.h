#pragma once

#include "io/runtime.h"
#include "io/task.h"

namespace vdarray {

// Tests each operation that an array needs, and that no lifecycle rule would delete its objects. Leaves no object
// unless its deletion fails.
Task<Status> check_bucket_for_new_array(Runtime runtime);

}  // namespace vdarray
