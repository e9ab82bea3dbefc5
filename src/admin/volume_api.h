// The routes of volumes, clones, rollbacks and deleted volumes.
#pragma once

#include "admin/blocking_controller.h"
#include "admin/http_server.h"

namespace vdarray {

// The references outlive the server.
void add_volume_routes(HttpServer& server, const Config& config, BlockingController& controller);

}  // namespace vdarray
