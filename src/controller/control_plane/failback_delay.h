// How long a controller must be free of a fault before it gets back what the fault made it give up.
#pragma once

#include <algorithm>

#include "common/types.h"

namespace vdarray {

constexpr Duration kMinFailbackDelay = 3s;
constexpr Duration kMaxFailbackDelay = 5min;
// A delay shrinks once there has been no fault for this many times its length.
constexpr int kBackoffDecayFactor = 4;

constexpr Duration double_failback_delay(Duration delay) {
    return std::clamp(2 * delay, kMinFailbackDelay, kMaxFailbackDelay);
}

}  // namespace vdarray
