// Derives backpressure from a shard's unflushed bytes. Clients that outrun a working flush are throttled before
// anything is evicted, because reading records back would make flush slower still. The backlog of an outage or a
// takeover throttles nobody: only the log limits it.
#pragma once

#include "store/pool_space.h"
#include "store/write_cache.h"

namespace vdarray {

class WriteThrottle {
public:
    // `size` is the shard's unflushed bytes, and outlives this object.
    WriteThrottle(uint64_t capacity, size_t shard_count, const uint64_t& size)
        : capacity_(capacity), pool_capacity_(capacity * shard_count), size_(size) {}

    // Called after `size` has changed.
    void record_recovered_bytes(uint64_t byte_count);
    void record_flushed_bytes(uint64_t byte_count);
    // See WriteCache::get_flush_delay().
    void update_conditions(const PoolSpace& pool, Duration flush_delay);

    double get_backpressure() const;
    // True if backpressure does not keep the unflushed bytes within the shard's memory.
    bool needs_eviction() const { return needs_eviction_; }
    // True from an outage or a takeover until its backlog is gone, unless the array is overloaded.
    bool is_catching_up() const { return pool_outage_backlog_ > 0; }
    uint64_t get_outage_bytes() const { return outage_bytes_; }

private:
    double get_fill() const { return static_cast<double>(size_ - outage_bytes_) / capacity_; }
    bool has_backlog() const { return size_ >= granted_scale_ * capacity_ / 2; }
    bool is_suspended() const { return is_flush_stalled_ || is_catching_up(); }
    void update_stall_state(Duration flush_delay);
    void update_catch_up_state(const SpaceUsage& pool_usage);
    void limit_blocked_time(const PoolSpace& pool);

    const uint64_t capacity_;
    const uint64_t pool_capacity_;
    const uint64_t& size_;
    double granted_scale_ = 1;
    double capacity_scale_ = 1;
    uint64_t outage_bytes_ = 0;  // See SpaceUsage::outage_bytes.
    bool needs_eviction_ = false;
    int blocked_heartbeat_count_ = 0;  // Consecutive ones in which every write waited, and nothing was freed.

    Duration flush_delay_{};
    Duration stall_timeout_ = WriteCache::kFlushStallTimeout;
    bool is_flush_stalled_ = false;
    uint64_t counted_bytes_ = 0;  // `size_` without `outage_bytes_`, when flush last made progress.

    uint64_t pool_outage_bytes_ = 0;
    // The pool's unflushed bytes that are due to outages, in whichever shards they are by now. 0 outside a catch-up.
    uint64_t pool_outage_backlog_ = 0;
};

}  // namespace vdarray
