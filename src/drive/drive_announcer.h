// A drive's only outgoing connections to controllers. They let a drive change its address, and a duplicate learn that
// it is one.
#pragma once

#include "io/runtime.h"
#include "io/task.h"

namespace vdarray {

// In both functions, `runtime` has the drive's directory.

// Announces the drive to each controller until it accepts, and again whenever that controller sends no heartbeats.
Task<> run_announcements(Runtime runtime);
// Tells the controllers that answer within array.failure_timeout why the drive refuses to start.
Task<> announce_refusal(Runtime runtime, Status cause);

}  // namespace vdarray
