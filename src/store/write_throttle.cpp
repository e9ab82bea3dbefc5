#include "store/write_throttle.h"

#include <algorithm>

#include "store/store.h"

namespace vdarray {
namespace {

constexpr double kSlowdownFill = 0.6;  // The fraction of its limit from which a shard has backpressure.

// Multiples of a shard's share.
constexpr double kMinCapacityScale = 0.25;
// Beyond this, a shard borrows only from shards without unflushed data, so that a bulk writer does not use up the
// memory with which the others last until an outage is noticed, and only if the pool has room for that much new data.
constexpr double kBurstCapacityScale = 4;
constexpr double kCapacityScaleStep = 1.0 / 16;
// A falling limit raises a shard's fill to at most this fraction of it, which throttles its writes without a stall.
constexpr double kMaxFillAfterShrinking = 0.85;
// A shard above its granted limit may refill only the rest of what it flushes, so that the lenders get their memory
// back.
constexpr double kReturnedShareOfFlush = 0.5;
// Likewise for the backlog that an outage has left, so that a permanent overload does not keep it forever.
constexpr double kCatchUpShareOfFlush = 1.0 / 4;

// Fractions of all the write buffers. A catch-up ends when the backlog is this small, or has grown again by this much.
constexpr double kCaughtUpFill = 1.0 / 8;
constexpr double kMaxCatchUpSetback = 1.0 / 2;

}  // namespace

// Every shard keeps room to double before the next heartbeat. A throttled shard is above half of the limit, so the
// limit does not follow its size, and the loop through the heartbeats cannot oscillate.
double compute_write_buffer_scale(std::span<const double> fills) {
    const double active_count = std::ranges::count_if(fills, [](double fill) { return fill > 0; });
    double scale = std::max(kBurstCapacityScale, fills.size() - std::max(0.0, active_count - 1));
    for (; scale > kMinCapacityScale; scale -= kCapacityScaleStep * std::ceil(scale / kBurstCapacityScale)) {
        double total = 0;
        for (const double fill : fills) {
            total += std::max(fill / kMaxFillAfterShrinking, std::min(scale, 2 * fill + kMinCapacityScale));
        }
        if (total <= fills.size()) break;
    }
    return scale;
}

void WriteThrottle::record_recovered_bytes(uint64_t byte_count) {
    backlog_allowance_ += byte_count;
    outage_bytes_ += byte_count;
}

void WriteThrottle::record_flushed_bytes(uint64_t byte_count) {
    capacity_scale_ = std::max(granted_scale_, capacity_scale_ - kReturnedShareOfFlush * byte_count / capacity_);
    outage_bytes_ -= std::min(outage_bytes_, byte_count);
    backlog_allowance_ -= std::min<uint64_t>(backlog_allowance_, kCatchUpShareOfFlush * byte_count);
    backlog_allowance_ = size_ < capacity_ / 2 ? 0 : std::min(backlog_allowance_, size_);
}

void WriteThrottle::update_conditions(const PoolSpace& pool, bool is_flush_stalled) {
    if (is_flush_stalled) outage_bytes_ = size_;
    // The backlog of other shards takes space and CPU time from this one's flush.
    const uint64_t backlog = pool.usage.unflushed_bytes;
    if (is_flush_stalled || std::max(outage_bytes_, pool.usage.outage_bytes) > capacity_) {
        is_suspended_ = true;
        lowest_pool_backlog_ = backlog;
    } else if (is_suspended_) {
        lowest_pool_backlog_ = std::min(lowest_pool_backlog_, backlog);
        is_suspended_ = backlog > kCaughtUpFill * pool_capacity_ &&
                        backlog < lowest_pool_backlog_ + kMaxCatchUpSetback * pool_capacity_;
    }
    if (is_suspended_) backlog_allowance_ = size_;
    needs_eviction_ =
        is_suspended_ || (needs_eviction_ && (backlog_allowance_ > 0 || get_fill() > pool.write_buffer_scale));

    const double free_bytes = 1.0 * pool.capacity_bytes - pool.usage.live_bytes - pool.usage.unmerged_bytes;
    granted_scale_ = std::min(pool.write_buffer_scale, std::max(kBurstCapacityScale, free_bytes / capacity_));
    if (needs_eviction_ && backlog_allowance_ > 0) granted_scale_ = kBurstCapacityScale;
    capacity_scale_ = std::max(granted_scale_, std::min(capacity_scale_, get_fill() / kMaxFillAfterShrinking));
}

double WriteThrottle::get_backpressure() const {
    if (is_suspended_) return 0;
    return std::clamp((get_fill() / capacity_scale_ - kSlowdownFill) / (1 - kSlowdownFill), 0.0, 1.0);
}

}  // namespace vdarray
