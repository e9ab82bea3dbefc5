// What every node serves on its admin port.
#pragma once

#include "admin/http_server.h"
#include "common/metrics.h"

namespace vdarray {

// Sends the process's log to standard error, and keeps its last lines for GET /v1/log. Call it before other threads
// start. The variable SPDLOG_LEVEL selects the level.
void start_node_log(const std::string& node_name);

// Adds /metrics and /v1/log. `collect_extra`, if given, adds metrics that are computed for each request.
void add_node_routes(HttpServer& server, Metrics& metrics, std::function<void(Metrics&)> collect_extra = nullptr);

}  // namespace vdarray
