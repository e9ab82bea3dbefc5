#pragma once

#include <vector>

#include "controller/traffic.h"

namespace vdarray {

// Counts completed requests, with a histogram of their latencies that has no highest bucket.
class RequestCounts {
public:
    void record_request(uint32_t data_size, Duration latency);
    void merge(const RequestCounts& other);

    uint64_t get_byte_count() const { return byte_count_; }
    double get_total_latency_seconds() const { return total_latency_.count() / std::nano::den; }
    // Returns the number of requests below each of the ascending `boundaries` and not below the previous one, and then
    // the rest. A boundary is exact if it is 1 ms times a power of two, or 5/4, 6/4 or 7/4 of that.
    std::vector<double> count_by_latency(std::span<const Duration> boundaries) const;
    // The p99 is at most a sixteenth, or 4 us, too high.
    OperationTraffic summarize(Duration period) const;

private:
    void add_to_bucket(size_t index, uint64_t count);
    Duration compute_p99() const;

    uint64_t request_count_ = 0;
    uint64_t byte_count_ = 0;
    std::chrono::duration<double, std::nano> total_latency_{};  // A Duration could overflow within days.
    Duration max_latency_{};
    size_t first_bucket_index_ = 0;  // That of `buckets_[0]`.
    std::vector<uint64_t> buckets_;
};

}  // namespace vdarray
