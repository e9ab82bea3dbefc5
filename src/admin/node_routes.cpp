#include "admin/node_routes.h"

#include <prometheus/text_serializer.h>

#include "admin/node_log.h"
#include "io/busy_meter.h"
#include "io/write_tracer.h"

namespace vdarray {
namespace {

// Without `has_token`, one series without labels replaces those of a family that names volumes. All have the value 1.
std::string format_metrics(const Metrics& metrics, bool has_token) {
    std::vector<prometheus::MetricFamily> families = metrics.get_registry().Collect();
    for (prometheus::MetricFamily& family : families) {
        if (has_token || family.metric.empty()) continue;
        if (std::ranges::count(family.metric[0].label, "volume", &prometheus::ClientMetric::Label::name) == 0) continue;
        family.metric.resize(1);
        family.metric[0].label.clear();
    }
    return prometheus::TextSerializer().Serialize(families);
}

void collect_thread_times(Metrics& metrics) {
    for (const auto& [name, times] : BusyMeter::get_thread_times()) {
        metrics
            .get_counter("thread_busy_seconds_total", "Time that a thread has worked, without idle polling.",
                         {{"thread", name}})
            .Increment(times.busy_time / 1.0s);
        metrics
            .get_counter("thread_stall_seconds_total", "Time by which iterations of a polling thread exceeded 200 us.",
                         {{"thread", name}})
            .Increment(times.stall_time / 1.0s);
    }
}

}  // namespace

void add_node_routes(HttpServer& server, Metrics& metrics, std::function<void(Metrics&, bool)> collect_extra) {
    metrics.get_gauge("build_info", "Always 1.", {{"version", VDARRAY_VERSION}}).Set(1);
    metrics.get_gauge("start_time_seconds", "Unix time at which the node started.").SetToCurrentTime();
    server.add_public_document("/metrics", "text/plain; version=0.0.4", [&metrics, collect_extra](bool has_token) {
        Metrics extra_metrics;
        collect_thread_times(extra_metrics);
        collect_write_stages(extra_metrics);
        if (collect_extra) collect_extra(extra_metrics, has_token);
        return format_metrics(metrics, has_token) + format_metrics(extra_metrics, has_token);
    });
    server.add_api_route(HttpMethod::kGet, "/v1/log", Precondition::kNone,
                         [](const ApiRequest&) { return Json(get_recent_log_lines()); });
}

}  // namespace vdarray
