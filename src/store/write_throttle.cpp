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
// That share doubles above this multiple of a shard's share, because a restarted drive waits for the whole backlog.
constexpr uint64_t kLargeBacklogScale = 8;

// Fractions of all the write buffers. A catch-up ends when the backlog is this small, or has grown again by this much.
constexpr double kCaughtUpFill = 1.0 / 4;
constexpr double kMaxCatchUpSetback = 1.0 / 2;

constexpr Duration kMaxStallTimeout = 8s;  // Exceeds the interval at which a shard flushes without free space.
// While flush makes some progress but frees no memory, this timeout admits one more record, so that hosts do not time
// out.
constexpr int kMaxBlockedHeartbeatCount = 5;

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

void WriteThrottle::record_recovered_bytes(uint64_t byte_count) { outage_bytes_ += byte_count; }

void WriteThrottle::record_flushed_bytes(uint64_t byte_count) {
    blocked_heartbeat_count_ = 0;
    capacity_scale_ = std::max(granted_scale_, capacity_scale_ - kReturnedShareOfFlush * byte_count / capacity_);
    const double catch_up_share = (outage_bytes_ > kLargeBacklogScale * capacity_ ? 2 : 1) * kCatchUpShareOfFlush;
    if (!is_suspended()) outage_bytes_ -= std::min<uint64_t>(outage_bytes_, catch_up_share * byte_count);
    outage_bytes_ = size_ < capacity_ / 2 ? 0 : std::min(outage_bytes_, size_);
}

// An overloaded flush has gaps too. The timeout doubles until the backlog is gone, so that only the first few gaps
// count as outages.
void WriteThrottle::update_stall_state(Duration flush_delay) {
    if (flush_delay <= std::exchange(flush_delay_, flush_delay)) {
        if (is_flush_stalled_) stall_timeout_ = std::min(2 * stall_timeout_, kMaxStallTimeout);
        if (!has_backlog()) stall_timeout_ = WriteCache::kFlushStallTimeout;
        counted_bytes_ = size_ - outage_bytes_;
    }
    is_flush_stalled_ = flush_delay >= stall_timeout_;
    if (is_flush_stalled_) outage_bytes_ = size_ - std::min(size_, counted_bytes_);
}

// The backlog of one shard takes space and CPU time from the flush of the others, so only the sum tells whether the
// array is catching up.
void WriteThrottle::update_catch_up_state(const SpaceUsage& pool_usage) {
    const uint64_t previous_bytes = std::exchange(pool_outage_bytes_, pool_usage.outage_bytes);
    if (pool_outage_bytes_ > std::max(previous_bytes, capacity_)) {
        pool_outage_backlog_ = std::max(pool_outage_backlog_, previous_bytes) + pool_outage_bytes_ - previous_bytes;
    }
    const uint64_t backlog = pool_usage.unflushed_bytes;
    pool_outage_backlog_ = std::min(pool_outage_backlog_, backlog);
    const bool is_caught_up = backlog < kCaughtUpFill * pool_capacity_ && !has_backlog();
    const bool is_overloaded = backlog > pool_outage_backlog_ + kMaxCatchUpSetback * pool_capacity_;
    if (is_caught_up || is_overloaded) pool_outage_backlog_ = 0;
}

void WriteThrottle::update_conditions(const PoolSpace& pool, Duration flush_delay) {
    const bool was_catching_up = is_catching_up();
    if (pool.is_bucket_lost) stall_timeout_ = WriteCache::kFlushStallTimeout;
    update_stall_state(flush_delay);
    update_catch_up_state(pool.usage);
    needs_eviction_ =
        is_suspended() || (needs_eviction_ && (outage_bytes_ > 0 || get_fill() > pool.write_buffer_scale));

    const double free_bytes = 1.0 * pool.capacity_bytes - pool.usage.live_bytes - pool.usage.unmerged_bytes;
    granted_scale_ = std::min(pool.write_buffer_scale, std::max(kBurstCapacityScale, free_bytes / capacity_));
    const double occupied_scale = get_fill() / kMaxFillAfterShrinking;
    capacity_scale_ =
        std::max(granted_scale_, was_catching_up ? occupied_scale : std::min(capacity_scale_, occupied_scale));
    limit_blocked_time(pool);
}

// The shard borrows the memory. Without space in the pool, more writes would only lengthen the stall.
void WriteThrottle::limit_blocked_time(const PoolSpace& pool) {
    const bool has_space = get_flush_credit(pool, size_, kMaxRecordPayload, /*is_log_nearly_full=*/false) > 0;
    blocked_heartbeat_count_ = get_backpressure() >= 1 && has_space ? blocked_heartbeat_count_ + 1 : 0;
    if (blocked_heartbeat_count_ < kMaxBlockedHeartbeatCount) return;
    blocked_heartbeat_count_ = 0;
    capacity_scale_ = get_fill() + 1.0 * kMaxRecordPayload / capacity_;
    needs_eviction_ |= capacity_scale_ > 2 * std::max(granted_scale_, kBurstCapacityScale);
}

double WriteThrottle::get_backpressure() const {
    if (is_suspended()) return 0;
    return std::clamp((get_fill() / capacity_scale_ - kSlowdownFill) / (1 - kSlowdownFill), 0.0, 1.0);
}

}  // namespace vdarray
