// The part of the admin API that announces maintenance, during which no spare replaces a drive.
#pragma once

#include "admin/blocking_controller.h"
#include "admin/http_server.h"

namespace vdarray {

void add_maintenance_routes(HttpServer& server, BlockingController& controller);

}  // namespace vdarray
