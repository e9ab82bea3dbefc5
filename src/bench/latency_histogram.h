#pragma once

#include <vector>

#include "common/types.h"

namespace vdarray {

// Counts latencies in whole microseconds, in buckets that are less than 1% wide.
class LatencyHistogram {
public:
    void record(Duration latency);
    void merge(const LatencyHistogram& other);

    // Returns an upper bound of the lowest latency that `fraction` of the samples do not exceed, or 0 without samples.
    uint64_t get_percentile_us(double fraction) const;
    uint64_t get_maximum_us() const { return maximum_us_; }
    uint64_t get_count() const { return count_; }

private:
    std::vector<uint64_t> buckets_;
    uint64_t count_ = 0;
    uint64_t maximum_us_ = 0;
};

}  // namespace vdarray
