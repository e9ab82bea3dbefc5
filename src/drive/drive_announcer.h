// A drive's only outgoing connections to controllers. They let a drive change its address, a spare get a slot, and
// a duplicate or a replaced drive learn that it is one.
#pragma once

#include "format/log_messages.h"
#include "io/runtime.h"
#include "io/task.h"

namespace vdarray {

// Returns the configuration for a drive's directory, which lists the spares after the drives.
Config append_spares(Config config);

// Returns the controllers that the configuration file lists now.
using ControllerListReader = std::function<std::vector<ControllerNodeConfig>()>;

// In the next two functions, `runtime` has the drive's directory.

// Announces the drive to each controller until it accepts, and again whenever that controller sends no heartbeats.
// Returns the first new slot that a controller assigns. `announcement` can change meanwhile.
// A controller's address comes from its heartbeats or its peer's replies. If it does not answer there, the file's is
// tried.
Task<DriveSlot> announce_until_assigned(Runtime runtime, const AnnounceDrive& announcement,
                                        ControllerListReader read_controllers);
// Tells the controllers that answer within array.failure_timeout why the drive refuses to start.
Task<> announce_refusal(Runtime runtime, Status cause);

}  // namespace vdarray
