// Counts client requests and their latencies.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "controller/array_status.h"
#include "controller/volume_service.h"

namespace vdarray {

// A plain value, so that each worker counts into its own and the control thread merges them.
class TrafficMeter {
public:
    void record_request(const IoRequest& request, Duration latency);
    void merge(const TrafficMeter& other);
    // Adds the counts to the node's metrics.
    void publish_metrics(Metrics& metrics) const;
    // Scales the counts, which cover `period`, to one second.
    TrafficStatus make_status(Duration period) const;

private:
    static constexpr size_t kBucketCount = 72;

    struct Direction {
        Duration get_p99() const;

        uint64_t request_count = 0;
        uint64_t byte_count = 0;
        Duration total_latency{};
        std::array<uint64_t, kBucketCount> buckets{};
    };

    Direction reads_;
    Direction writes_;
    absl::flat_hash_map<VolumeId, uint64_t> volume_request_counts_;
};

}  // namespace vdarray
