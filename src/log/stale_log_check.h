// Detects a drive group that has restarted on old copies of its log devices, such as restored or cloned VMs.
//
// Only committed roots are copied to the bucket, a takeover finds the highest committed root, and none is copied while
// Root::unconfirmed_restart is set. A copy above the root that the takeover found therefore proves that the logs are
// old.
#pragma once

#include "log/drive_group.h"

namespace vdarray {

// `root` is the highest one that a takeover has found.
void record_restart(Root& root, uint64_t unix_time_ms);
// Returns what is left of `timeout` since the unconfirmed restart, or 0 if there is none. Counting from the restart
// keeps later failovers during the same bucket outage from waiting again.
Duration get_remaining_restart_timeout(const Executor& executor, const Root& root, Duration timeout);

// Returns the epoch of the newest copy, or gives kDataLoss if that copy is later and has other data. Retries until the
// bucket has answered. `root` is committed, and has an unconfirmed restart.
Task<Result<Epoch>> check_restarted_logs(Runtime runtime, DriveGroup& drives, Root root);
// The same for any root, but gives OK if the bucket has not answered a few seconds after the restart.
Task<Status> check_restarted_logs_with_timeout(Runtime runtime, DriveGroup& drives, Root root);

}  // namespace vdarray
