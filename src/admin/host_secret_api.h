// Adds and removes the secrets by which hosts authenticate.
#pragma once

#include "admin/blocking_controller.h"
#include "admin/http_server.h"

namespace vdarray {

void add_host_secret_routes(HttpServer& server, BlockingController& controller);

}  // namespace vdarray
