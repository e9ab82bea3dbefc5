#include "frontend/host_authentication.h"

namespace vdarray {

bool is_authentication_required(const HostAccess& access) {
    return access.host != nullptr && !access.host->secrets.empty();
}

std::map<HostSecretId, HostKeys> list_host_keys(const HostAccess& access, const KeyRing& data_keys) {
    std::map<HostSecretId, HostKeys> keys;
    if (access.host == nullptr) return keys;
    for (const auto& [id, secret] : access.host->secrets) {
        if (const auto derived = derive_host_keys(secret.seed, secret.data_key, data_keys)) keys[id] = *derived;
    }
    return keys;
}

bool is_secret_removed(const HostAccess& access, HostSecretId id) {
    return id != 0 && is_authentication_required(access) && !access.host->secrets.contains(id);
}

HostSecretId get_oldest_secret_id(const HostAccess& access) {
    return is_authentication_required(access) ? access.host->secrets.begin()->first : 0;
}

void audit_host_refusal(ConnectionPool& pool, const HostIdentity& host, std::string_view reason) {
    const std::string_view name = pool.get_service().get_cached_catalog()->resolve_host_access(host).host_name;
    pool.get_traffic_meter().record_refusal(
        {host.address,
         fmt::format("{} connection{}{}", host.nqn.empty() ? "NBD" : "NVMe/TCP", name.empty() ? "" : " as host ", name),
         std::string(reason)});
}

}  // namespace vdarray
