#pragma once

#include "common/metrics.h"
#include "controller/control_plane/traffic_aggregator.h"

namespace vdarray {

struct TrafficSeries {
    std::string prefix;  // Of the metrics' names.
    Metrics::Labels labels;
    std::span<const Duration> latency_boundaries;  // See RequestCounts::count_by_latency.
};

// Adds `counts` to the counters and histograms, and sets the gauges to the waiting figures of `traffic`.
void export_traffic_metrics(const TrafficSeries& series, const TrafficCounts& counts, const Traffic& traffic,
                            Metrics& metrics);

}  // namespace vdarray
