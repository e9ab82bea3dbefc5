#pragma once

#include "common/config.h"
#include "io/disk.h"
#include "io/random.h"

namespace vdarray {

// Delays the reads and writes of `disk` according to the injection.log_* keys, and injection.slow_drive if that is
// `drive_name`. Returns `disk` itself if none of them applies.
std::unique_ptr<Disk> inject_disk_latency(std::unique_ptr<Disk> disk, Executor& executor, Random& random,
                                          const Config::Injection& injection, const std::string& drive_name);

}  // namespace vdarray
