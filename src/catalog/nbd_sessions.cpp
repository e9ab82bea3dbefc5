#include "catalog/nbd_sessions.h"

#include <algorithm>
#include <functional>

#include "catalog/volume_edits.h"

namespace vdarray {
namespace {

Volume make_session_volume(const NbdSession& session) {
    return {.id = session.volume, .branch = session.branch, .generation = session.generation};
}

std::string_view describe_difference(const NbdSession& outdated, const NbdSession& current) {
    if (current.generation != kHeadGeneration) return "an earlier snapshot named";
    if (outdated.volume != current.volume) return "an earlier volume named";
    return outdated.branch != current.branch ? "the contents before a rollback of" : "an earlier grant of";
}

bool is_session_id_in_use(const Catalog& catalog, const NbdSession& session) {
    if (session.generation == kHeadGeneration) return find_volume_entry(catalog, session.volume) != nullptr;
    return std::ranges::count(catalog.snapshots.get_entries(), session.generation, &Snapshot::generation) > 0;
}

// Returns one under `key` that has the address or the host of `session`, or null.
const NbdSession* find_outdated_session(const Catalog& catalog, const std::string& key, const NbdSession& session) {
    const auto entry = catalog.nbd_sessions.find(key);
    if (entry == catalog.nbd_sessions.end()) return nullptr;
    const auto host = catalog.hosts.find(session.host_name);
    for (const NbdSession& other : entry->second) {
        // The host can have been removed, and added again with another name or other addresses.
        const bool has_same_host =
            host != catalog.hosts.end() &&
            (other.host_name == session.host_name || std::ranges::count(host->second.addresses, other.address) > 0);
        if ((has_same_host || other.address == session.address) && is_session_outdated(catalog, key, other))
            return &other;
    }
    return nullptr;
}

}  // namespace

uint32_t get_export_id(const Volume& volume) { return volume.is_snapshot() ? volume.generation : volume.id; }

std::string make_session_key(std::string_view volume_name, std::optional<VolumeId> id) {
    return id ? fmt::format("{}?id={}", volume_name, *id) : std::string(volume_name);
}

std::string_view get_session_volume_name(std::string_view key) { return key.substr(0, key.find('?')); }

bool is_same_session(const NbdSession& left, const NbdSession& right) {
    return left.address == right.address && left.volume == right.volume &&
           left.catalog_version == right.catalog_version;
}

bool is_session_outdated(const Catalog& catalog, std::string_view key, const NbdSession& session) {
    // A snapshot has the same contents under every grant.
    if (session.generation != kHeadGeneration) {
        const std::optional<Volume> snapshot = catalog.find_snapshot(get_session_volume_name(key));
        return !snapshot || snapshot->get_dataset() != make_session_volume(session).get_dataset();
    }
    const HostAccess access = catalog.resolve_host_access({.address = session.address, .name_hint = session.host_name});
    const Volume* volume = catalog.find_volume(session.volume);
    return volume == nullptr || volume->name != get_session_volume_name(key) || volume->branch != session.branch ||
           !access.is_volume_visible_since(session.volume, session.catalog_version);
}

Status check_no_outdated_session(const Catalog& catalog, const std::string& key, const NbdSession& session) {
    const auto get_client_name = [](const NbdSession& other) {
        return other.host_name.empty() ? other.address : other.host_name;
    };
    if (const NbdSession* other = find_outdated_session(catalog, kUnknownExportKey, session);
        other != nullptr && session.generation == kHeadGeneration) {
        return make_error(StatusCode::kFailedPrecondition,
                          "the array was restored, and a client of {0} may be reconnecting with later data in its "
                          "cache; stop such clients and run `vdarray host clear-sessions {0}`",
                          get_client_name(*other));
    }
    const NbdSession* other = find_outdated_session(catalog, key, session);
    if (other == nullptr) return {};
    const std::string_view volume_name = get_session_volume_name(key);
    const std::string id_name = make_session_key(volume_name, get_export_id(make_session_volume(session)));
    return make_error(StatusCode::kFailedPrecondition,
                      "a client at {} opened {} {} and may be reconnecting; stop it and run "
                      "`vdarray host clear-sessions {} {}`{}",
                      other->address, describe_difference(*other, session), volume_name, get_client_name(*other),
                      volume_name, key == volume_name ? ", or open " + id_name : "");
}

NbdSession add_session_connection(Catalog& catalog, const std::string& key, const NbdSession& session,
                                  ControllerIndex controller, Epoch view) {
    std::vector<NbdSession>& sessions = catalog.nbd_sessions[key];
    auto stored = std::ranges::find_if(sessions, [&](const NbdSession& other) {
        return other.address == session.address && other.volume == session.volume &&
               is_session_outdated(catalog, key, other) == is_session_outdated(catalog, key, session);
    });
    if (stored == sessions.end()) stored = sessions.insert(stored, session);
    ++stored->connection_counts[controller];
    stored->view_counters[controller] = std::max(stored->view_counters[controller], view.get_counter());
    return *stored;
}

void remove_session_connection(Catalog& catalog, const std::string& key, const NbdSession& session,
                               ControllerIndex controller) {
    for (NbdSession& stored : catalog.nbd_sessions[key]) {
        if (is_same_session(stored, session)) --stored.connection_counts[controller];
    }
    erase_sessions(catalog, key, [](const NbdSession& stored) { return stored.count_connections() == 0; });
}

void erase_sessions(Catalog& catalog, const std::string& key, absl::FunctionRef<bool(const NbdSession&)> is_selected) {
    std::vector<NbdSession>& sessions = catalog.nbd_sessions[key];
    std::erase_if(sessions, is_selected);
    if (sessions.empty()) catalog.nbd_sessions.erase(key);
}

void erase_sessions_of_removed_ids(Catalog& catalog) {
    std::erase_if(catalog.nbd_sessions, [&](const auto& entry) {
        const auto& [key, sessions] = entry;
        return key != get_session_volume_name(key) &&
               std::ranges::none_of(sessions, std::bind_front(is_session_id_in_use, std::cref(catalog)));
    });
}

}  // namespace vdarray
