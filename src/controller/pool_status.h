#pragma once

#include "controller/array_status.h"

namespace vdarray {

// `usage` is the sum over all shards. A drive group has the capacity of its smallest local disk in every slot.
PoolSpace make_pool_space(const Config& config, std::span<const DriveStatus> drives, SpaceUsage usage);
PoolSpace make_pool_space(const Config& config, const ArrayStatus& status);

}  // namespace vdarray
