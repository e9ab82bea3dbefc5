#pragma once

#include "common/types.h"

namespace vdarray {

// Limits a repeated action, such as a warning about a persistent failure, to one per `interval`.
class Throttle {
public:
    explicit Throttle(Duration interval = 10s) : interval_(interval) {}

    // Returns true if the action may run at `now`, and then starts the next interval.
    bool try_acquire(Instant now) {
        if (now < next_time_) return false;
        next_time_ = now + interval_;
        return true;
    }

private:
    Duration interval_;
    Instant next_time_ = Instant::min();
};

}  // namespace vdarray
