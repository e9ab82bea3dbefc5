#include "controller/data_path/traffic_meter.h"

#include <algorithm>

#include "common/units.h"
#include "controller/piece.h"

namespace vdarray {
namespace {

// There are four buckets per power of two, from 62.5 us, so that 1 ms is a boundary.
constexpr uint64_t kUnitNanoseconds = 15625;

size_t get_bucket_index(Duration latency) {
    const uint64_t units = std::max<uint64_t>(latency.count() / kUnitNanoseconds, 4);
    const size_t exponent = std::bit_width(units) - 3;
    return 4 * exponent + (units >> exponent) - 4;
}

Duration get_bucket_limit(size_t index) { return Duration(((index % 4 + 5) << index / 4) * kUnitNanoseconds); }

}  // namespace

void TrafficMeter::record_request(const IoRequest& request, Duration latency) {
    if (request.operation == IoOperation::kEnforceCatalog) return;
    Direction& direction = is_mutation(request.operation) ? writes_ : reads_;
    ++direction.request_count;
    direction.byte_count += get_data_size(request);
    direction.total_latency += latency;
    ++direction.buckets[std::min(get_bucket_index(latency), kBucketCount - 1)];
    ++volume_request_counts_[request.volume];
}

void TrafficMeter::merge(const TrafficMeter& other) {
    for (const auto& [target, source] : {std::pair(&reads_, &other.reads_), std::pair(&writes_, &other.writes_)}) {
        target->request_count += source->request_count;
        target->byte_count += source->byte_count;
        target->total_latency += source->total_latency;
        for (size_t index = 0; index < kBucketCount; ++index) target->buckets[index] += source->buckets[index];
    }
    for (const auto& [volume, count] : other.volume_request_counts_) volume_request_counts_[volume] += count;
}

void TrafficMeter::publish_metrics(Metrics& metrics) const {
    std::vector<double> boundaries(kBucketCount - 1);
    for (size_t index = 0; index < boundaries.size(); ++index)
        boundaries[index] = convert_to_seconds(get_bucket_limit(index));
    for (const auto& [name, direction] : {std::pair("read", &reads_), std::pair("write", &writes_)}) {
        const Metrics::Labels labels{{"operation", name}};
        metrics.get_counter("client_bytes_total", "Bytes transferred for clients", labels)
            .Increment(direction->byte_count);
        metrics
            .get_histogram("client_latency_seconds", "Time from a request's arrival to its result", boundaries, labels)
            .ObserveMultiple({direction->buckets.begin(), direction->buckets.end()},
                             convert_to_seconds(direction->total_latency));
    }
}

Duration TrafficMeter::Direction::get_p99() const {
    uint64_t slower_count = 0;
    for (size_t index = kBucketCount; index-- > 0;) {
        slower_count += buckets[index];
        if (slower_count * 100 > request_count) return get_bucket_limit(index);
    }
    return {};
}

TrafficStatus TrafficMeter::make_status(Duration period) const {
    const auto scale = [period](uint64_t count) -> uint64_t {
        return std::llround(count / convert_to_seconds(period));
    };
    TrafficStatus status{scale(reads_.request_count),
                         scale(writes_.request_count),
                         scale(reads_.byte_count),
                         scale(writes_.byte_count),
                         reads_.get_p99(),
                         writes_.get_p99()};
    std::vector<std::pair<uint64_t, VolumeId>> volumes;
    volumes.reserve(volume_request_counts_.size());
    for (const auto& [volume, count] : volume_request_counts_) volumes.emplace_back(count, volume);
    std::ranges::sort(volumes, std::greater{});
    volumes.resize(std::min(volumes.size(), kBusiestVolumeCount));
    for (const auto& [count, volume] : volumes) status.volume_request_counts[volume] = scale(count);
    return status;
}

}  // namespace vdarray
