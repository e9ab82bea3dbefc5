#pragma once

#include <atomic>

#include "common/config.h"
#include "io/async.h"

namespace vdarray {

// Limits the rate of refill and scrub. The rate falls towards drive.refill_min_rate while log appends miss
// drive.append_latency_target, and otherwise rises towards drive.refill_max_rate.
class TransferPacer {
public:
    TransferPacer(const Clock& clock, const Config::Drive& config)
        : clock_(clock), config_(config), bytes_per_second_(config.refill_min_rate) {}

    // Called on the foreground thread only, so it needs no atomic read-modify-write.
    void record_append_latency(Duration latency) {
        std::atomic<uint64_t>& count = latency > config_.append_latency_target ? late_count_ : timely_count_;
        count.store(count.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
    }

    // Accounts for a transfer of `size` bytes, and returns when the next one may start.
    Task<> wait_after_transfer(uint64_t size);

private:
    void adjust_rate(Instant now);

    const Clock& clock_;
    const Config::Drive& config_;
    std::atomic<uint64_t> timely_count_ = 0;
    std::atomic<uint64_t> late_count_ = 0;
    uint64_t previous_timely_count_ = 0;
    uint64_t previous_late_count_ = 0;
    uint64_t bytes_per_second_;
    Instant next_adjustment_time_;
    Instant next_transfer_time_;
};

}  // namespace vdarray
