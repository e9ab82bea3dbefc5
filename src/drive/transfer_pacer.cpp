#include "drive/transfer_pacer.h"

namespace vdarray {
namespace {

constexpr Duration kAdjustmentInterval = 100ms;
constexpr Duration kMaxBurst = 20ms;  // Unused time up to this is made up for.
constexpr uint64_t kTimelyAppendsPerLateAppend = 99;

}  // namespace

Duration TransferPacer::record_transfer(uint64_t size) {
    const Instant now = clock_.get_time();
    if (now >= next_adjustment_time_) adjust_rate(now);
    bytes_per_second_ = std::min(std::max(bytes_per_second_, limits_.min), limits_.max);
    const Duration transfer_time = Duration(1s) * size / bytes_per_second_;
    next_transfer_time_ = std::max(next_transfer_time_, now - kMaxBurst) + transfer_time;
    return std::max<Duration>(next_transfer_time_ - now, 0ns);
}

Task<> TransferPacer::wait_after_transfer(uint64_t size) {
    if (const Duration delay = record_transfer(size); delay > 0ns) co_await sleep_for(delay);
}

void TransferPacer::adjust_rate(Instant now) {
    const uint64_t timely_total = timely_count_.load(std::memory_order_relaxed);
    const uint64_t late_total = late_count_.load(std::memory_order_relaxed);
    const uint64_t timely_count = timely_total - std::exchange(previous_timely_count_, timely_total);
    const uint64_t late_count = late_total - std::exchange(previous_late_count_, late_total);
    const bool is_congested = late_count * kTimelyAppendsPerLateAppend > timely_count;
    bytes_per_second_ = is_congested ? bytes_per_second_ / 2 : bytes_per_second_ + limits_.max / 10;
    next_adjustment_time_ = now + kAdjustmentInterval;
}

}  // namespace vdarray
