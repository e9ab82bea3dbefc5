// The connections of the admin port, with limits that the HTTP library lacks.
#pragma once

#include <memory>

#include "common/config.h"
#include "common/status.h"

namespace httplib {
class Server;
}

namespace vdarray {

constexpr size_t kMaxAdminHeadSize = 64 * kKiB;  // The request line and the headers.
constexpr size_t kMaxAdminBodySize = kMiB;

// Returns a server that answers one request per connection, over TLS if `config` has a certificate.
Result<std::unique_ptr<httplib::Server>> make_http_transport(const Config::Admin& config);

}  // namespace vdarray
