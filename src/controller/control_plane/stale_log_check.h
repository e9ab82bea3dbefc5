#pragma once

#include "controller/control_plane/drive_watcher.h"

namespace vdarray {

// Returns true if a root copy in the bucket is ahead of every drive's root of its shard. The log devices are then old
// copies, such as those of restored or cloned VMs, and their owners would delete the newer segments as orphans.
Task<Result<bool>> is_bucket_ahead_of_logs(Runtime runtime, DriveWatcher& drives, ArrayId array_id);

}  // namespace vdarray
