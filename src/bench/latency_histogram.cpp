#include "bench/latency_histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace vdarray {
namespace {

// A value keeps its leading one and this many further bits.
constexpr unsigned kPrecisionBits = 7;

size_t get_bucket_index(uint64_t value) {
    const size_t shift = std::bit_width(value >> (kPrecisionBits + 1));
    return (shift << kPrecisionBits) + (value >> shift);
}

uint64_t get_bucket_maximum(size_t index) {
    const size_t shift = std::max<size_t>(index >> kPrecisionBits, 1) - 1;
    return ((index - (shift << kPrecisionBits) + 1) << shift) - 1;
}

}  // namespace

void LatencyHistogram::record(Duration latency) {
    const uint64_t microseconds = std::chrono::ceil<std::chrono::microseconds>(latency).count();
    const size_t index = get_bucket_index(microseconds);
    if (index >= buckets_.size()) buckets_.resize(index + 1);
    ++buckets_[index];
    ++count_;
    maximum_us_ = std::max(maximum_us_, microseconds);
}

void LatencyHistogram::merge(const LatencyHistogram& other) {
    buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
    for (size_t index = 0; index < other.buckets_.size(); ++index) buckets_[index] += other.buckets_[index];
    count_ += other.count_;
    maximum_us_ = std::max(maximum_us_, other.maximum_us_);
}

uint64_t LatencyHistogram::get_percentile_us(double fraction) const {
    const auto rank = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(count_)));
    uint64_t cumulative_count = 0;
    for (size_t index = 0; index < buckets_.size(); ++index) {
        cumulative_count += buckets_[index];
        if (cumulative_count >= rank) return std::min(get_bucket_maximum(index), maximum_us_);
    }
    return 0;
}

}  // namespace vdarray
