// The server side of TLS, for the object store stand-in.
#pragma once

#include <openssl/types.h>

#include "io/network.h"

namespace vdarray {

using TlsContext = std::shared_ptr<SSL_CTX>;

// Creates a private key, and a self-signed certificate for the IP address `host`.
Status create_certificate(const std::string& host, const std::string& certificate_path, const std::string& key_path);
// The result may be used on any thread.
Result<TlsContext> load_tls_context(const std::string& certificate_path, const std::string& key_path);
// Returns the plaintext stream of `transport`. It cannot be detached, and sends only after it has received.
std::unique_ptr<Connection> accept_tls(const TlsContext& context, std::unique_ptr<Connection> transport);

}  // namespace vdarray
