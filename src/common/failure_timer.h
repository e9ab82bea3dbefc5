#pragma once

#include "common/config.h"

namespace vdarray {

// Measures a timeout in heartbeat intervals of one thread, so a pause of that thread does not expire it.
class FailureTimer {
public:
    explicit FailureTimer(const Config::Array& timing) : FailureTimer(timing, timing.failure_timeout) {}
    FailureTimer(const Config::Array& timing, Duration timeout)
        : max_interval_count_(timeout / timing.heartbeat_interval) {}

    void restart() { interval_count_ = 0; }
    // Call once per array.heartbeat_interval.
    void count_interval() { ++interval_count_; }
    bool has_expired() const { return interval_count_ > max_interval_count_; }

private:
    int64_t max_interval_count_;
    int64_t interval_count_ = 0;
};

}  // namespace vdarray
