#pragma once

#include "drive/strip_reconciler.h"

namespace vdarray {

// Queues every stored strip for verification once per drive.scrub_interval. Never returns. Start it once `index`
// includes the local files.
Task<> run_strip_scrub(const DriveOptions& options, StripIndex& index, const StripReconciler& reconciler);

}  // namespace vdarray
