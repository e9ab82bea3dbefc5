#pragma once

#include "drive/drive_node.h"
#include "drive/strip_index.h"

namespace vdarray {

// Queues every stored strip for verification once per drive.scrub_interval. Never returns. Start it once `index`
// includes the local files.
Task<> run_strip_scrub(const DriveOptions& options, StripIndex& index);

}  // namespace vdarray
