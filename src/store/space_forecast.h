#pragma once

#include <algorithm>

#include "store/pool_space.h"

namespace vdarray {

// A job counts as stored from its start, but writes over the next 100 ms or so, while the passes of other shards free
// space. The mean of their dropped bytes is what they free in about that time (journal/nearly-full-array.md).
class SpaceForecast {
public:
    // Called once per heartbeat. Returns `pool` without the stored bytes that are about to be freed.
    PoolSpace predict_space(PoolSpace pool, const SpaceUsage& shard) {
        SpaceUsage& usage = pool.usage;
        const double other_dropped_bytes = usage.dropped_bytes - std::min(usage.dropped_bytes, shard.dropped_bytes);
        mean_dropped_bytes_ += kSmoothing * (other_dropped_bytes - mean_dropped_bytes_);
        const uint64_t freed_bytes = std::min(mean_dropped_bytes_, kMaxFreedFraction * pool.capacity_bytes);
        usage.stored_bytes -= std::min(usage.stored_bytes, freed_bytes);
        return pool;
    }

private:
    static constexpr double kSmoothing = 1.0 / 8;       // The weight of one heartbeat.
    static constexpr double kMaxFreedFraction = 0.015;  // Of the capacity. Keeps the limit for flush below 100%.

    double mean_dropped_bytes_ = 0;
};

}  // namespace vdarray
