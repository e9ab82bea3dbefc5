// The REST API and the dashboard of a controller.
#pragma once

#include "admin/blocking_controller.h"
#include "admin/http_server.h"

namespace vdarray {

// The references outlive the server.
void add_controller_routes(HttpServer& server, const Config& config, ControllerIndex index,
                           BlockingController& controller, Metrics& metrics);

}  // namespace vdarray
