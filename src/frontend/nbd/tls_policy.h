// Decides which NBD clients may use TLS and which must, and with which keys.
#pragma once

#include "controller/volume_service.h"
#include "tls/tls_server_connection.h"

namespace vdarray::nbd {

// Runs on the listening worker.
class TlsPolicy {
public:
    // `certificate_context` is null unless nbd.tls_certificate_file is set.
    TlsPolicy(const FrontendOptions& options, TlsContext certificate_context);

    // A client that merely prefers TLS must not start a handshake that cannot succeed.
    bool is_tls_offered(const Catalog& catalog, const HostIdentity& host) const;
    bool is_tls_required() const { return is_tls_required_; }
    std::unique_ptr<TlsServerConnection> accept_tls(std::unique_ptr<Connection> transport,
                                                    const CatalogSnapshot& catalog, const HostIdentity& host,
                                                    std::function<void(const Status&)> on_failure);

private:
    const KeyRing& data_keys_;
    const bool is_tls_required_;
    const bool has_certificate_;
    TlsContext context_;  // Without a certificate, made on first use.
};

// Returns the secret of its host that `key_identity` names, or 0 if the host has none. Fails if it lacks a required
// one.
Result<HostSecretId> authenticate_client(const HostAccess& access, std::string_view key_identity);

}  // namespace vdarray::nbd
