// Refuses storage on which a drive would lose data. Both functions block.
#pragma once

#include "common/config.h"
#include "common/status.h"
#include "io/file_descriptor.h"

namespace vdarray {

// Refuses a log device in memory. An array whose drives all run on this machine is exempt: it is one failure domain,
// and so for tests only.
Status check_log_device_is_durable(const Config& config, const DriveNodeConfig& drive);

// Creates `directory` if it is missing. The lock lasts while the result is open.
Result<FileDescriptor> lock_data_directory(const std::string& directory);

}  // namespace vdarray
