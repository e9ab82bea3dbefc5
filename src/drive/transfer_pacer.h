#pragma once

#include <atomic>

#include "common/config.h"
#include "io/async.h"

namespace vdarray {

// Limits the rate of one kind of background transfer on a drive. The rate falls towards the minimum that the transfer's
// deadline needs while log appends miss drive.append_latency_target, and otherwise rises towards the maximum.
class TransferPacer {
public:
    // In bytes per second. `max` takes precedence.
    struct RateLimits {
        uint64_t min = 0;
        uint64_t max = 0;
    };

    TransferPacer(const Clock& clock, Duration append_latency_target, RateLimits limits)
        : clock_(clock),
          append_latency_target_(append_latency_target),
          limits_(limits),
          bytes_per_second_(limits.min) {}
    // For refill and scrub.
    TransferPacer(const Clock& clock, const Config::Drive& config)
        : TransferPacer(clock, config.append_latency_target, {config.refill_min_rate, config.refill_max_rate}) {}

    // Called on the foreground thread only, so it needs no atomic read-modify-write.
    void record_append_latency(Duration latency) {
        std::atomic<uint64_t>& count = latency > append_latency_target_ ? late_count_ : timely_count_;
        count.store(count.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
    }

    void set_rate_limits(RateLimits limits) { limits_ = limits; }
    // Accounts for a transfer of `size` bytes, and returns the delay after which the next one may start.
    Duration record_transfer(uint64_t size);
    // The same, and waits for that delay.
    Task<> wait_after_transfer(uint64_t size);

private:
    void adjust_rate(Instant now);

    const Clock& clock_;
    const Duration append_latency_target_;
    RateLimits limits_;
    std::atomic<uint64_t> timely_count_ = 0;
    std::atomic<uint64_t> late_count_ = 0;
    uint64_t previous_timely_count_ = 0;
    uint64_t previous_late_count_ = 0;
    uint64_t bytes_per_second_;
    Instant next_adjustment_time_;
    Instant next_transfer_time_;
};

}  // namespace vdarray
