// Refuses storage on which a drive would lose data. The functions block.
#pragma once

#include <filesystem>

#include "common/config.h"
#include "common/status.h"

namespace vdarray {

// Refuses a name such as /dev/nvme1n1. After a boot it can name the blank, ephemeral disk, which would be formatted.
Status check_log_path_is_stable(const DriveNodeConfig& drive);

enum class DeviceDurability : uint8_t { kEphemeral, kUnknown, kDurable };

// By the model names of the disks below the block device that has this directory in sysfs. The lowest value decides.
DeviceDurability classify_device(const std::filesystem::path& sysfs_directory);

// Refuses a log device in memory or on an ephemeral disk, and a blank one on a disk of an unknown model. An array whose
// drives all run on this machine is exempt: it is one failure domain, and so for tests only.
Status check_log_device_is_durable(const Config& config, const DriveNodeConfig& drive);

}  // namespace vdarray
