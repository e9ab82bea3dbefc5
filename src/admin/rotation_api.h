// The routes that rotate the encryption key and the array secret. Neither travels in a request: nodes read their files.
#pragma once

#include "admin/blocking_controller.h"
#include "admin/http_server.h"

namespace vdarray {

void add_key_rotation_route(HttpServer& server, BlockingController& controller);
// For controllers and drives.
void add_secret_rotation_routes(HttpServer& server, const Config& config, NodeDirectory& directory);

}  // namespace vdarray
