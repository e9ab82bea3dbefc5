// What sysfs reports about the disks below a file or a block device. The functions block.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "common/status.h"

namespace vdarray {

// The sysfs directory of the block device that `path` is, or that holds its file system.
std::optional<std::filesystem::path> find_sysfs_directory(const std::filesystem::path& path);

// The sysfs directories of the whole disks below a partition, a mapped device or a RAID, or that of the disk itself.
std::vector<std::filesystem::path> list_underlying_disks(const std::filesystem::path& sysfs_directory);

// Without surrounding whitespace. Empty if the attribute cannot be read.
std::string read_sysfs_attribute(const std::filesystem::path& path);

// The sorted serial numbers of the underlying disks. They depend on no device name or number.
std::string read_serial_numbers(const std::filesystem::path& sysfs_directory);

// See DiskProperties::disk_id. Covers the serial numbers and, for a file, its inode number and creation time.
Result<uint64_t> compute_disk_id(const std::filesystem::path& path);

}  // namespace vdarray
