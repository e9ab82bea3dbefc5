#pragma once

#include "io/network.h"
#include "s3/http_route.h"

namespace vdarray {

// Returns the header line with the credentials of `proxy`, or an empty string if it has none.
std::string format_proxy_authorization(const ServerUrl& proxy);

// Asks the proxy at the other end of `connection` to relay it to `route.server`. The caller must start the result
// before it suspends.
Task<Result<std::unique_ptr<Connection>>> open_proxy_tunnel(std::unique_ptr<Connection> connection,
                                                            const HttpRoute& route);

}  // namespace vdarray
