// TLS over a Connection. The results are the plaintext streams, and cannot be detached. Output waits for the handshake.
#pragma once

#include "io/network.h"
#include "tls/tls_context.h"

namespace vdarray {

// The connection closes with kFailedPrecondition unless the server has a trusted certificate for `host`.
std::unique_ptr<Connection> connect_tls(const TlsContext& context, std::unique_ptr<Connection> transport,
                                        const std::string& host);
std::unique_ptr<Connection> accept_tls(const TlsContext& context, std::unique_ptr<Connection> transport);

}  // namespace vdarray
