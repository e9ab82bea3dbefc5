// What every node serves on its admin port.
#pragma once

#include "admin/http_server.h"
#include "common/metrics.h"

namespace vdarray {

// Adds /metrics and /v1/log. `collect_extra`, if given, adds metrics that are computed for each request.
void add_node_routes(HttpServer& server, Metrics& metrics,
                     std::function<void(Metrics&, bool is_authenticated)> collect_extra = nullptr);

}  // namespace vdarray
