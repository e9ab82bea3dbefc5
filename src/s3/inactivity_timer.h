#pragma once

#include "io/executor.h"

namespace vdarray {

// Calls `on_timeout` once `count_bytes` has been constant for 1 to 1.25 times `timeout`. It samples the count, so a
// transfer that ends within a quarter of `timeout` costs only one timer.
//
// The count should be TCP's. A slow link can take longer than `timeout` to drain the socket's send buffer, during which
// the process sees no progress.
class InactivityTimer {
public:
    InactivityTimer(Executor& executor, Duration timeout, absl::AnyInvocable<uint64_t()> count_bytes,
                    Callback<> on_timeout)
        : timeout_(timeout),
          count_bytes_(std::move(count_bytes)),
          on_timeout_(std::move(on_timeout)),
          timer_(executor) {
        schedule_sample();
    }

private:
    static constexpr int kSamplesPerTimeout = 4;

    void schedule_sample() {
        timer_.start(timeout_ / kSamplesPerTimeout, [this] { take_sample(); });
    }
    void take_sample() {
        const uint64_t byte_count = count_bytes_();
        idle_sample_count_ = std::exchange(byte_count_, byte_count) == byte_count ? idle_sample_count_ + 1 : 0;
        if (idle_sample_count_ < kSamplesPerTimeout) return schedule_sample();
        std::exchange(on_timeout_, nullptr)();
    }

    const Duration timeout_;
    absl::AnyInvocable<uint64_t()> count_bytes_;
    Callback<> on_timeout_;
    Timer timer_;
    uint64_t byte_count_ = 0;
    int idle_sample_count_ = 0;
};

}  // namespace vdarray
