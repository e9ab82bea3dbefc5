// The routes and metrics for each volume's figures, and for the array's history.
#pragma once

#include "admin/blocking_controller.h"
#include "admin/http_server.h"

namespace vdarray {

// Also starts the backup of the history. Call it before the control thread runs.
void add_traffic_routes(HttpServer& server, BlockingController& controller);
// These name the volumes, so they are only for a request with a token.
void export_volume_metrics(BlockingController& controller, ControllerIndex index, const BlockingController::View& view,
                           Metrics& metrics);

}  // namespace vdarray
