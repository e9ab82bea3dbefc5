// POST /v1/apply, which brings the catalog to a desired state in one update.
#pragma once

#include "admin/blocking_controller.h"
#include "admin/http_server.h"

namespace vdarray {

void add_apply_route(HttpServer& server, BlockingController& controller);

}  // namespace vdarray
