#pragma once

#include "common/config.h"
#include "controller/array_status.h"

namespace vdarray {

// How long it would take the first shard to stall if flush stopped now and every shard kept its write rate. Absent
// without writes.
std::optional<uint64_t> estimate_seconds_until_stall(const Config& config, const ArrayStatus& status);

}  // namespace vdarray
