#pragma once

#include "controller/array_status.h"

namespace vdarray {

// `usage` is the sum over all shards. A drive group has the capacity of its smallest local disk in every slot.
PoolSpace make_pool_space(const Config& config, std::span<const DriveStatus> drives, SpaceUsage usage);
PoolSpace make_pool_space(const Config& config, const ArrayStatus& status);

// True if a drive is smaller than another of its drive group, and far too small for what that drive group stores. Its
// drive.data_capacity is then probably wrong, and so is the capacity of `pool`.
bool has_undersized_drive(std::span<const DriveStatus> drives, const PoolSpace& pool);
VolumeUsage get_volume_usage(const ArrayStatus& status, const Volume& volume);
uint64_t get_used_bytes(const ArrayStatus& status, const Volume& volume);

}  // namespace vdarray
