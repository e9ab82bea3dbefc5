#include "admin/node_routes.h"

#include <prometheus/text_serializer.h>

#include "admin/node_log.h"

namespace vdarray {
namespace {

std::string format_metrics(const Metrics& metrics) {
    return prometheus::TextSerializer().Serialize(metrics.get_registry().Collect());
}

}  // namespace

void add_node_routes(HttpServer& server, Metrics& metrics, std::function<void(Metrics&, bool)> collect_extra) {
    metrics.get_gauge("build_info", "Always 1.", {{"version", VDARRAY_VERSION}}).Set(1);
    metrics.get_gauge("start_time_seconds", "Unix time at which the node started.").SetToCurrentTime();
    server.add_public_document("/metrics", "text/plain; version=0.0.4",
                               [&metrics, collect_extra](bool is_authenticated) {
                                   Metrics extra_metrics;
                                   if (collect_extra) collect_extra(extra_metrics, is_authenticated);
                                   return format_metrics(metrics) + format_metrics(extra_metrics);
                               });
    server.add_api_route(HttpMethod::kGet, "/v1/log", [](const ApiRequest&) { return Json(get_recent_log_lines()); });
}

}  // namespace vdarray
