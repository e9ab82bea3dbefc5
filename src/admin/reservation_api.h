// Shows and clears the NVMe reservations of volumes.
#pragma once

#include "admin/blocking_controller.h"
#include "admin/http_server.h"

namespace vdarray {

void add_reservation_routes(HttpServer& server, BlockingController& controller);

}  // namespace vdarray
