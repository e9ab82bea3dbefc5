// The connections of the admin port, with limits that the HTTP library lacks.
#pragma once

#include <filesystem>
#include <memory>

#include "common/config.h"
#include "common/status.h"

namespace httplib {
class Server;
}

namespace vdarray {

constexpr size_t kMaxAdminHeadSize = 64 * kKiB;  // The request line and the headers.
constexpr size_t kMaxAdminBodySize = kMiB;
constexpr const char* kBaseVersionHeader = "Base-Catalog-Version";
constexpr const char* kBaseStatusHeader = "Base-Status-Id";

// Fails if a node could not load the certificate and key of `config`.
Status check_tls_files(const Config::Admin& config);

// Call once from a handler whose request has a valid token. Waits for a slot, which the connection keeps until it
// closes. Fails if the client of a change has disconnected by then.
Status acquire_request_slot();

// Returns a server that answers one request per connection, over TLS if `config` has a certificate. Commands
// take the scheme and the trusted certificate from the current file, so until its restart the server also accepts TLS
// with the certificate that `config_path` names.
Result<std::unique_ptr<httplib::Server>> make_http_transport(const Config::Admin& config,
                                                             const std::filesystem::path& config_path);

}  // namespace vdarray
