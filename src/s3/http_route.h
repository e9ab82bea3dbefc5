#pragma once

#include <optional>

#include "common/config.h"
#include "common/status.h"

namespace vdarray {

struct ServerUrl {
    std::string scheme;
    Address address;
    std::string user;
    std::string password;

    bool has_tls() const { return scheme == "https"; }
    bool is_socks() const { return scheme == "socks5" || scheme == "socks5h"; }
};

// The way to an HTTP server.
struct HttpRoute {
    ServerUrl server;
    std::optional<ServerUrl> proxy;

    // Without a tunnel, a proxy receives the requests themselves.
    bool has_tunnel() const { return proxy && (server.has_tls() || proxy->is_socks()); }
};

// Applies the environment variables http_proxy, https_proxy, all_proxy and no_proxy. See docs/object-store.md.
Result<HttpRoute> find_http_route(const std::string& endpoint);

}  // namespace vdarray
