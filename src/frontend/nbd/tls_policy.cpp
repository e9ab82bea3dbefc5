#include "frontend/nbd/tls_policy.h"

#include "frontend/host_authentication.h"

namespace vdarray::nbd {
namespace {

// A loopback client belongs to no host, and can use the key of any.
bool can_use_keys(const Catalog& catalog, const HostIdentity& host) {
    const HostAccess access = catalog.resolve_host_access(host);
    if (!access.is_unrestricted) return is_authentication_required(access);
    return std::ranges::any_of(catalog.hosts, [](const auto& entry) { return !entry.second.secrets.empty(); });
}

std::optional<EncryptionKey> find_key(const Catalog& catalog, const HostIdentity& client, const KeyRing& data_keys,
                                      const std::string& identity) {
    HostAccess access = catalog.resolve_host_access(client);
    const auto named_host = catalog.hosts.find(identity.substr(0, identity.rfind('.')));
    if (access.is_unrestricted && named_host != catalog.hosts.end())
        access = {.host_name = named_host->first, .host = &named_host->second};
    for (const auto& [id, keys] : list_host_keys(access, data_keys)) {
        if (identity == make_key_identity(access.host_name, id)) return keys.nbd_key;
    }
    return std::nullopt;
}

}  // namespace

TlsPolicy::TlsPolicy(const FrontendOptions& options, TlsContext certificate_context)
    : data_keys_(options.data_keys),
      is_tls_required_(options.config.nbd.require_tls),
      has_certificate_(certificate_context != nullptr),
      context_(std::move(certificate_context)) {}

bool TlsPolicy::is_tls_offered(const Catalog& catalog, const HostIdentity& host) const {
    return has_certificate_ || can_use_keys(catalog, host);
}

std::unique_ptr<TlsServerConnection> TlsPolicy::accept_tls(std::unique_ptr<Connection> transport,
                                                           const CatalogSnapshot& catalog, const HostIdentity& host,
                                                           std::function<void(const Status&)> on_failure) {
    if (!context_) context_ = *load_client_port_context({});
    TlsHandshakeOptions options{.on_failure = std::move(on_failure)};
    if (can_use_keys(*catalog, host)) {
        options.find_key = [catalog, host, &data_keys = data_keys_](const std::string& identity) {
            return find_key(*catalog, host, data_keys, identity);
        };
    }
    return std::make_unique<TlsServerConnection>(context_, std::move(transport), std::move(options));
}

Result<HostSecretId> authenticate_client(const HostAccess& access, std::string_view key_identity) {
    if (!is_authentication_required(access)) return HostSecretId{0};
    for (const auto& [id, secret] : access.host->secrets) {
        if (key_identity == make_key_identity(access.host_name, id)) return id;
    }
    return make_error(StatusCode::kUnauthenticated, "this address must use TLS 1.3 with a pre-shared key of its host");
}

}  // namespace vdarray::nbd
