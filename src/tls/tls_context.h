#pragma once

#include <openssl/types.h>

#include <memory>

#include "common/config.h"
#include "common/status.h"

namespace vdarray {

// Allows TLS 1.2 and later. May be used on any thread.
using TlsContext = std::shared_ptr<SSL_CTX>;

// Trusts the certificates in `ca_file`, or the system's if it is empty.
Result<TlsContext> load_tls_client_context(const std::string& ca_file);
Result<TlsContext> load_tls_server_context(const std::string& certificate_path, const std::string& key_path);

// For TlsServerConnection. Without a certificate, only pre-shared keys work.
Result<TlsContext> load_client_port_context(const Config::Nbd& settings);

// Describes and clears the calling thread's OpenSSL errors.
Status make_tls_error(StatusCode code, std::string_view action);

}  // namespace vdarray
