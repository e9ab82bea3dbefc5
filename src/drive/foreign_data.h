// Decides whether a device without an intact superblock may be formatted.
#pragma once

#include "drive/fail_stop_disk.h"

namespace vdarray {

// Gives kFailedPrecondition unless the device holds only zeros, or the remains of a log.
Task<Status> check_no_foreign_data(FailStopDisk& disk);

}  // namespace vdarray
