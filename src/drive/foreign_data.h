// Decides whether a device without an intact superblock may be formatted.
#pragma once

#include "drive/fail_stop_disk.h"

namespace vdarray {

// Gives kFailedPrecondition unless the device holds only zeros, or the remains of a log.
Task<Status> check_no_foreign_data(FailStopDisk& disk);

// Fails if a superblock has been overwritten by a program that leaves the rest of a former log device unchanged.
Task<Status> check_no_foreign_signature(FailStopDisk& disk);

}  // namespace vdarray
