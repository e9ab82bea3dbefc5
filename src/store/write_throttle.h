// Derives backpressure from a shard's unflushed bytes. Clients that outrun a working flush are throttled before
// anything is evicted, because reading records back would make flush slower still. The backlog of an outage or a
// takeover throttles nobody: only the log limits it.
#pragma once

#include "store/pool_space.h"

namespace vdarray {

class WriteThrottle {
public:
    // `size` is the shard's unflushed bytes, and outlives this object.
    WriteThrottle(uint64_t capacity, size_t shard_count, const uint64_t& size)
        : capacity_(capacity), pool_capacity_(capacity * shard_count), size_(size) {}

    // Called after `size` has changed.
    void record_recovered_bytes(uint64_t byte_count);
    void record_flushed_bytes(uint64_t byte_count);
    void update_conditions(const PoolSpace& pool, bool is_flush_stalled);

    double get_backpressure() const;
    // True if backpressure does not keep the unflushed bytes within the shard's memory.
    bool needs_eviction() const { return needs_eviction_; }
    uint64_t get_outage_bytes() const { return outage_bytes_; }

private:
    double get_fill() const { return static_cast<double>(size_ - backlog_allowance_) / capacity_; }

    const uint64_t capacity_;
    const uint64_t pool_capacity_;
    const uint64_t& size_;
    double granted_scale_ = 1;
    double capacity_scale_ = 1;
    uint64_t outage_bytes_ = 0;         // See SpaceUsage::outage_bytes.
    uint64_t backlog_allowance_ = 0;    // The part of `size_` that does not count.
    uint64_t lowest_pool_backlog_ = 0;  // Since the last outage bytes were flushed.
    bool is_suspended_ = false;
    bool needs_eviction_ = false;
};

}  // namespace vdarray
