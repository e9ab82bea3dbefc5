// Retries with exponential backoff and jitter.
#pragma once

#include <algorithm>

#include "io/async.h"
#include "io/random.h"

namespace vdarray {

// The delays between the attempts of one operation. Each delay is uniform between half and all of a limit that
// doubles from `initial_delay` to `maximum_delay`.
class Backoff {
public:
    explicit Backoff(Random& random, Duration initial_delay = 20ms, Duration maximum_delay = 2s)
        : random_(random), initial_delay_(initial_delay), maximum_delay_(maximum_delay) {}

    Duration get_next_delay() {
        const Duration limit = limit_;
        limit_ = std::min(2 * limit_, maximum_delay_);
        return limit - Duration(random_.generate_below(limit.count() / 2 + 1));
    }
    Task<> wait() { return sleep_for(get_next_delay()); }
    void reset() { limit_ = initial_delay_; }

private:
    Random& random_;
    Duration initial_delay_;
    Duration maximum_delay_;
    Duration limit_ = initial_delay_;
};

}  // namespace vdarray
