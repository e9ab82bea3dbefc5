#pragma once

#include "common/config.h"
#include "controller/array_status.h"

namespace vdarray {

// How long every volume could keep its write rate if flush stopped now. Absent without writes.
std::optional<uint64_t> estimate_seconds_until_stall(const Config& config, const ArrayStatus& status);

}  // namespace vdarray
