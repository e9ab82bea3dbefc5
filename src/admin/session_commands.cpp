#include "admin/session_commands.h"

#include <algorithm>

#include "catalog/nbd_sessions.h"

namespace vdarray {

Json describe_sessions(const Catalog& catalog, const SessionTable& sessions) {
    Json descriptions = Json::array();
    for (const auto& [key, entries] : sessions) {
        for (const NbdSession& session : entries) {
            descriptions.push_back({{"export_name", key},
                                    {"volume_id", session.volume},
                                    {"host", session.host_name},
                                    {"address", session.address},
                                    {"connection_count", session.count_connections()},
                                    {"is_outdated", is_session_outdated(catalog, key, session)}});
        }
    }
    return descriptions;
}

Result<SessionTable> select_outdated_sessions(const Catalog& catalog, const std::string& client,
                                              const std::vector<std::string>& volume_names) {
    const std::string address = normalize_address(client).value_or("");
    bool is_client_known = !address.empty();
    SessionTable selected;
    for (const auto& [key, entries] : catalog.nbd_sessions) {
        for (const NbdSession& session : entries) {
            if (session.address != address && (client.empty() || session.host_name != client)) continue;
            is_client_known = true;
            if (!volume_names.empty() && std::ranges::count(volume_names, get_session_volume_name(key)) == 0) continue;
            if (is_session_outdated(catalog, key, session)) selected[key].push_back(session);
        }
    }
    if (is_client_known || catalog.hosts.contains(client)) return selected;
    return make_error(StatusCode::kNotFound, "{:?} is neither a host nor an IP address; see `vdarray host sessions`",
                      client);
}

ChangeScope make_session_scope(const SessionTable& sessions) {
    std::set<std::string> names;
    for (const auto& [key, entries] : sessions) {
        names.emplace(get_session_volume_name(key));
        for (const NbdSession& session : entries) names.insert(session.host_name);
    }
    return {.checked_names = make_resource_scope({names.begin(), names.end()}).checked_names};
}

void clear_sessions(Catalog& catalog, const SessionTable& sessions) {
    for (const auto& [key, entries] : sessions) {
        for (const NbdSession& session : entries)
            erase_sessions(catalog, key, [&](const NbdSession& stored) { return is_same_session(stored, session); });
    }
}

}  // namespace vdarray
