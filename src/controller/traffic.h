// The rate and latency of client requests. A latency lasts from the request's arrival at the socket to its reply.
#pragma once

#include <map>
#include <vector>

#include "common/types.h"

namespace vdarray {

// The requests that succeeded in some period.
struct OperationTraffic {
    double requests_per_second = 0;
    double bytes_per_second = 0;
    // These are meaningful only if has_samples().
    Duration mean_latency{};
    Duration p99_latency{};
    Duration max_latency{};

    bool has_samples() const { return requests_per_second > 0; }

    VDARRAY_FIELDS(requests_per_second, bytes_per_second, mean_latency, p99_latency, max_latency)
};

struct Traffic {
    OperationTraffic reads;
    OperationTraffic writes;
    // At the end of the period.
    uint64_t waiting_count = 0;    // Requests that have arrived and have no reply.
    uint64_t throttled_count = 0;  // The part that a volume's limit or backpressure delays.
    Duration oldest_waiting_age{};

    double get_request_rate() const { return reads.requests_per_second + writes.requests_per_second; }

    VDARRAY_FIELDS(reads, writes, waiting_count, throttled_count, oldest_waiting_age)
};

// In both, a p99 is the higher of the two.
// Combines the traffic of two controllers in the same period.
Traffic sum_traffic(const Traffic& first, const Traffic& second);
// Combines two periods, of which the second has the share `second_weight`. The waiting figures are the higher ones.
Traffic average_traffic(const Traffic& first, const Traffic& second, double second_weight);

using VolumeTrafficMap = std::map<VolumeId, Traffic>;

// By the request rate, or by the highest of the p99 latencies and the age of the oldest waiting request.
enum class VolumeRanking { kBusiest, kSlowest };

// Returns up to 10 volumes, from the highest figure down. Omits those whose figure is 0.
std::vector<VolumeId> rank_volumes(const VolumeTrafficMap& volumes, VolumeRanking ranking);

// The last complete second.
struct TrafficStatus {
    Traffic total;
    VolumeTrafficMap ranked_volumes;  // Those of both rankings.

    VDARRAY_FIELDS(total, ranked_volumes)
};

}  // namespace vdarray
