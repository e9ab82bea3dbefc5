// The delay terms that the log device model and the object store stand-in share.
#pragma once

#include "io/random.h"

namespace vdarray {

inline Duration sample_jitter(Random& random, Duration mean) {
    return Duration(static_cast<int64_t>(random.generate_exponential(static_cast<double>(mean.count()))));
}

// `bandwidth` is in bytes per second, and 0 means unlimited.
inline Duration get_transfer_duration(uint64_t size, uint64_t bandwidth) {
    return bandwidth == 0 ? 0ns : Duration(divide_rounding_up(size * Duration(1s).count(), bandwidth));
}

}  // namespace vdarray
