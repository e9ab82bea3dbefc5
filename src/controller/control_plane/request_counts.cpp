#include "controller/control_plane/request_counts.h"

#include <algorithm>
#include <bit>

#include "common/units.h"

namespace vdarray {
namespace {

// There are 16 buckets per power of two, and the narrowest has 1/256 ms.
constexpr uint64_t kSubBucketCount = 16;
constexpr uint64_t kFourUnitsInNanoseconds = 15625;

size_t get_bucket_index(Duration latency) {
    const uint64_t units = 4 * static_cast<uint64_t>(latency.count()) / kFourUnitsInNanoseconds;
    const size_t shift = std::bit_width(units | kSubBucketCount) - std::bit_width(kSubBucketCount);
    return kSubBucketCount * shift + (units >> shift);
}

// The lowest latency of the next bucket.
Duration get_bucket_limit(size_t index) {
    const size_t shift = std::max<size_t>(index / kSubBucketCount, 1) - 1;
    return Duration(divide_rounding_up(((index + 1 - kSubBucketCount * shift) << shift) * kFourUnitsInNanoseconds, 4));
}

}  // namespace

void RequestCounts::record_request(uint32_t data_size, Duration latency) {
    ++request_count_;
    byte_count_ += data_size;
    total_latency_ += latency;
    max_latency_ = std::max(max_latency_, latency);
    add_to_bucket(get_bucket_index(latency), 1);
}

// The buckets grow by whole powers of two.
void RequestCounts::add_to_bucket(size_t index, uint64_t count) {
    if (index - first_bucket_index_ >= buckets_.size()) {
        const size_t drive_group_index = index / kSubBucketCount * kSubBucketCount;
        if (buckets_.empty()) first_bucket_index_ = drive_group_index;
        if (drive_group_index < first_bucket_index_) {
            buckets_.insert(buckets_.begin(), first_bucket_index_ - drive_group_index, 0);
            first_bucket_index_ = drive_group_index;
        } else {
            buckets_.resize(drive_group_index + kSubBucketCount - first_bucket_index_);
        }
    }
    buckets_[index - first_bucket_index_] += count;
}

void RequestCounts::merge(const RequestCounts& other) {
    request_count_ += other.request_count_;
    byte_count_ += other.byte_count_;
    total_latency_ += other.total_latency_;
    max_latency_ = std::max(max_latency_, other.max_latency_);
    for (size_t offset = 0; offset < other.buckets_.size(); ++offset) {
        add_to_bucket(other.first_bucket_index_ + offset, other.buckets_[offset]);
    }
}

std::vector<double> RequestCounts::count_by_latency(std::span<const Duration> boundaries) const {
    std::vector<double> counts(boundaries.size() + 1);
    for (size_t offset = 0; offset < buckets_.size(); ++offset) {
        const auto boundary = std::ranges::lower_bound(boundaries, get_bucket_limit(first_bucket_index_ + offset));
        counts[boundary - boundaries.begin()] += static_cast<double>(buckets_[offset]);
    }
    return counts;
}

Duration RequestCounts::compute_p99() const {
    size_t offset = buckets_.size() - 1;
    for (uint64_t slower_count = buckets_[offset]; slower_count * 100 <= request_count_;)
        slower_count += buckets_[--offset];
    return std::min(get_bucket_limit(first_bucket_index_ + offset), max_latency_);
}

OperationTraffic RequestCounts::summarize(Duration period) const {
    if (request_count_ == 0) return {};
    const double seconds = convert_to_seconds(period);
    return {static_cast<double>(request_count_) / seconds, static_cast<double>(byte_count_) / seconds,
            std::chrono::duration_cast<Duration>(total_latency_ / request_count_), compute_p99(), max_latency_};
}

}  // namespace vdarray
