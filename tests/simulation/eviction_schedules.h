// Schedules in which records leave the write buffer before they are flushed.
#pragma once

#include "simulation/script.h"

namespace vdarray {

// Random faults, each round of which starts during a bucket outage.
RunOptions make_eviction_options();
RunOptions make_overtaken_fetch_options();
// The evicted records have 4 fragments, and two are lost while the owner keeps running.
RunOptions make_lost_holder_options();

}  // namespace vdarray
