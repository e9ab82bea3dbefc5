// A segment id of format version 1 has no drive group, so the array's original drive count decides where its strips
// are.
#pragma once

#include "io/runtime.h"
#include "io/task.h"

namespace vdarray {

// For a catalog of format version 1, which does not record `drive_group_count`.
Task<Status> check_strip_placement(Runtime runtime, ArrayId array_id, size_t drive_group_count);
// Gives kDataLoss if the next drive group has such strips. Release 0.2.0 could record too low a count.
Task<Status> check_original_drive_group_count(Runtime runtime, ArrayId array_id, size_t drive_group_count);

}  // namespace vdarray
