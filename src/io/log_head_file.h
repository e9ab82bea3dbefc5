// The file beside a log file that shows when an old copy has been written over the log, which keeps its inode.
#pragma once

#include "io/disk.h"

namespace vdarray {

// Maps "LOG_PATH.head", so that an update needs no system call and survives the process. Blocks.
// The value is zero if the file is new, or was for another `disk_id`. Its position is UINT64_MAX if a copy has
// overwritten this file too.
Result<std::shared_ptr<LogHead>> map_log_head_file(const std::string& log_path, uint64_t disk_id);

}  // namespace vdarray
