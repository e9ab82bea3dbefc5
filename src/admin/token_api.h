// Named tokens. The catalog stores only their digests.
#pragma once

#include "admin/blocking_controller.h"
#include "admin/http_server.h"

namespace vdarray {

// Uses the last known catalog while the current one is unavailable.
Result<std::optional<AdminUser>> find_token_user(BlockingController& controller, const std::string& token);

void add_token_routes(HttpServer& server, BlockingController& controller);

}  // namespace vdarray
