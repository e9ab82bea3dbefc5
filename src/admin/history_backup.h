// A copy of the traffic history in the bucket, which outlasts both controllers. See docs/formats/events.md.
#pragma once

#include "controller/traffic_history.h"
#include "io/runtime.h"
#include "io/task.h"

namespace vdarray {

// Merges the copy into `history`, and then keeps uploading the hours that change.
Task<> run_history_backup(Runtime runtime, ArrayId array_id, TrafficHistory& history);

}  // namespace vdarray
