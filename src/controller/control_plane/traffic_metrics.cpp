#include "controller/control_plane/traffic_metrics.h"

#include <algorithm>

#include "common/units.h"

namespace vdarray {

void export_traffic_metrics(const TrafficSeries& series, const TrafficCounts& counts, const Traffic& traffic,
                            Metrics& metrics) {
    std::vector<double> boundaries(series.latency_boundaries.size());
    std::ranges::transform(series.latency_boundaries, boundaries.begin(), convert_to_seconds);
    for (const auto& [name, requests] : {std::pair("read", &counts.reads), std::pair("write", &counts.writes)}) {
        Metrics::Labels labels = series.labels;
        labels["operation"] = name;
        metrics.get_counter(series.prefix + "_bytes_total", "Bytes transferred for this controller's clients.", labels)
            .Increment(static_cast<double>(requests->get_byte_count()));
        metrics
            .get_histogram(series.prefix + "_latency_seconds",
                           "Time from a request's arrival at this controller's socket to its reply.", boundaries,
                           labels)
            .ObserveMultiple(requests->count_by_latency(series.latency_boundaries),
                             requests->get_total_latency_seconds());
    }
    const auto set_gauge = [&](const char* name, const char* help, auto value) {
        metrics.get_gauge(series.prefix + name, help, series.labels).Set(static_cast<double>(value));
    };
    set_gauge("_waiting_requests", "Requests that this controller has received and not answered.",
              traffic.waiting_count);
    set_gauge("_throttled_requests", "Waiting requests that a volume's limit or backpressure delays.",
              traffic.throttled_count);
    set_gauge("_oldest_waiting_seconds", "Age of the oldest waiting request, or 0 if none waits.",
              convert_to_seconds(traffic.oldest_waiting_age));
}

}  // namespace vdarray
