// Release 0.2.0 could record too few drives for an array of release 0.1. See journal/upgrade-drive-count.md.
#pragma once

#include "catalog/catalog.h"
#include "io/runtime.h"
#include "io/task.h"

namespace vdarray {

// Runs on the leader. Keeps in `problem` what the bucket shows of that error, and returns once it shows nothing.
Task<> watch_unlisted_drive_strips(Runtime runtime, std::shared_ptr<const Catalog> catalog, std::string& problem);

}  // namespace vdarray
