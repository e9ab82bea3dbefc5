#include "catalog/catalog_edits.h"

#include <absl/container/flat_hash_set.h>
#include <arpa/inet.h>

#include <regex>
#include <set>

#include "catalog/catalog_size.h"
#include "catalog/grant_edits.h"
#include "catalog/snapshot_edits.h"
#include "common/names.h"

namespace vdarray {
namespace {

Status validate_nqn(const std::string& nqn) {
    constexpr size_t kMaxNqnLength = 223;
    static const std::regex pattern(R"(nqn\.\d{4}-\d{2}\.[\w.:-]+)");
    if (nqn.size() <= kMaxNqnLength && std::regex_match(nqn, pattern)) return {};
    return make_error(StatusCode::kInvalidArgument, "NQN {:?} is not valid; copy it from /etc/nvme/hostnqn on the host",
                      nqn);
}

// A shared NQN or address would give one host the grants of another.
Status check_identity_is_unique(const Catalog& catalog, const std::string& host_name, const Host& host) {
    for (const auto& [name, other] : catalog.hosts) {
        if (name == host_name) continue;
        const auto address = std::ranges::find_first_of(host.addresses, other.addresses);
        const bool is_address_shared = address != host.addresses.end();
        if (is_address_shared || (!host.nqn.empty() && host.nqn == other.nqn)) {
            return make_error(StatusCode::kAlreadyExists, "{} already identifies host {}; remove that host first",
                              is_address_shared ? *address : host.nqn, name);
        }
    }
    return {};
}

Result<VolumeId> add_granted_snapshot(Catalog& catalog, Volume snapshot) {
    if (catalog.granted_snapshots.size() >= kMaxGrantedSnapshotCount) {
        return make_error(StatusCode::kResourceExhausted, "at most {} snapshots can be granted; revoke some first",
                          kMaxGrantedSnapshotCount);
    }
    const Result<VolumeId> id = allocate_volume_id(catalog);
    RETURN_IF_ERROR(id.status());
    snapshot.id = *id;
    catalog.granted_snapshots[*id] = std::move(snapshot);
    return *id;
}

// Returns the recoverable volumes with these names, and erases the names that only they have.
std::set<VolumeId> extract_deleted_volumes(const Catalog& catalog, std::vector<std::string>& names) {
    const absl::flat_hash_set<std::string> requested_names(names.begin(), names.end());
    const std::map<std::string_view, VolumeId> existing_names = index_volume_names(catalog);
    absl::flat_hash_set<std::string> deleted_names;
    std::set<VolumeId> ids;
    for (const RecoverableVolume& deleted : catalog.recoverable_volumes) {
        if (!requested_names.contains(deleted.volume.name)) continue;
        ids.insert(deleted.volume.id);
        if (!existing_names.contains(deleted.volume.name)) deleted_names.insert(deleted.volume.name);
    }
    std::erase_if(names, [&](const std::string& name) { return deleted_names.contains(name); });
    return ids;
}

// Omits the snapshots that have no id, unless `is_granted`.
Result<std::set<VolumeId>> resolve_grants(Catalog& catalog, const std::vector<std::string>& names, bool is_granted) {
    std::vector<std::string> volume_names;
    std::vector<std::string> snapshot_names;
    for (const std::string& name : names) (SnapshotName::parse(name) ? snapshot_names : volume_names).push_back(name);
    if (snapshot_names.size() > kMaxGrantedSnapshotCount) {
        return make_error(StatusCode::kInvalidArgument, "give at most {} snapshots", kMaxGrantedSnapshotCount);
    }
    std::set<VolumeId> ids;
    if (!is_granted) ids = extract_deleted_volumes(catalog, volume_names);
    const Result<std::vector<VolumeId>> volume_ids = get_volume_ids(catalog, volume_names);
    RETURN_IF_ERROR(volume_ids.status());
    const Result<std::vector<MemberReference>> references = resolve_snapshot_names(catalog, snapshot_names);
    RETURN_IF_ERROR(references.status());
    ids.insert(volume_ids->begin(), volume_ids->end());
    for (const auto& [snapshot, source] : *references) {
        const Volume member = catalog.describe_member(*snapshot, *source);
        const bool has_id = catalog.granted_snapshots.contains(member.id);
        if (!has_id && !is_granted) continue;
        const Result<VolumeId> id = has_id ? member.id : add_granted_snapshot(catalog, member);
        RETURN_IF_ERROR(id.status());
        ids.insert(*id);
    }
    return ids;
}

void revoke_ungranted_snapshots(Catalog& catalog) {
    revoke_snapshots(catalog, [&](const Volume& snapshot) {
        return std::ranges::none_of(catalog.hosts, [&](const auto& host) {
            return std::ranges::binary_search(host.second.granted_volumes, snapshot.id);
        });
    });
}

}  // namespace

Result<std::string> normalize_address(const std::string& address) {
    for (const int family : {AF_INET, AF_INET6}) {
        in6_addr binary{};
        std::array<char, INET6_ADDRSTRLEN> text{};
        if (inet_pton(family, address.c_str(), &binary) == 1)
            return inet_ntop(family, &binary, text.data(), text.size());
    }
    return make_error(StatusCode::kInvalidArgument,
                      "address {:?} is not valid; use one IPv4 or IPv6 address, such as 10.0.0.5", address);
}

Result<const Host*> get_host(const Catalog& catalog, const std::string& name) {
    if (const auto entry = catalog.hosts.find(name); entry != catalog.hosts.end()) return &entry->second;
    return make_error(StatusCode::kNotFound, "host {:?} does not exist; register it with `vdarray host add`", name);
}

Status add_host(Catalog& catalog, const std::string& name, const std::string& nqn,
                const std::vector<std::string>& addresses) {
    if (catalog.hosts.contains(name)) {
        return make_error(StatusCode::kAlreadyExists, "host {} already exists with other settings; choose another name",
                          name);
    }
    RETURN_IF_ERROR(set_host_identity(catalog, name, nqn, addresses));
    return check_provisioned_size(catalog);
}

Status set_host_identity(Catalog& catalog, const std::string& name, const std::string& nqn,
                         const std::vector<std::string>& addresses) {
    RETURN_IF_ERROR(validate_name(name, "host name"));
    if (catalog.hosts.size() >= kMaxHostCount && !catalog.hosts.contains(name)) {
        return make_error(StatusCode::kResourceExhausted, "the limit of {} hosts is reached; remove one first",
                          kMaxHostCount);
    }
    if ((nqn.empty() && addresses.empty()) || addresses.size() > kMaxHostAddressCount) {
        return make_error(StatusCode::kInvalidArgument,
                          "host {} needs an NQN for NVMe/TCP, 1 to {} addresses for NBD, or both", name,
                          kMaxHostAddressCount);
    }
    if (!nqn.empty()) RETURN_IF_ERROR(validate_nqn(nqn));
    Host host = catalog.hosts.contains(name) ? catalog.hosts.at(name) : Host();
    const std::string previous_nqn = std::exchange(host.nqn, nqn);
    const std::vector<std::string> previous_addresses = std::exchange(host.addresses, {});
    for (const std::string& address : addresses) {
        const Result<std::string> normalized = normalize_address(address);
        RETURN_IF_ERROR(normalized.status());
        host.addresses.push_back(*normalized);
    }
    const auto is_kept = [&](const std::string& address) { return std::ranges::count(host.addresses, address) > 0; };
    if ((!previous_nqn.empty() && previous_nqn != nqn) || !std::ranges::all_of(previous_addresses, is_kept)) {
        return make_error(StatusCode::kFailedPrecondition,
                          "host {0} cannot lose its NQN or an address, as their writes can be in flight; run `vdarray "
                          "host remove {0}` first",
                          name);
    }
    RETURN_IF_ERROR(check_identity_is_unique(catalog, name, host));
    catalog.hosts[name] = std::move(host);
    return {};
}

Status set_multi_conn(Catalog& catalog, const std::string& host_name, bool is_allowed) {
    RETURN_IF_ERROR(get_host(catalog, host_name).status());
    catalog.hosts.at(host_name).allows_multi_conn = is_allowed;
    return {};
}

void revoke_grants(Catalog& catalog, Host& host, const std::set<VolumeId>& ids) {
    revoke_volumes(catalog, host, [&ids](VolumeId id) { return ids.contains(id); });
    revoke_ungranted_snapshots(catalog);
}

Status start_host_removal(Catalog& catalog, const std::string& name) {
    RETURN_IF_ERROR(get_host(catalog, name).status());
    Host& host = catalog.hosts.at(name);
    revoke_volumes(catalog, host, [](VolumeId) { return true; });
    revoke_ungranted_snapshots(catalog);
    if (host.revoked_volumes.empty()) catalog.hosts.erase(name);
    return {};
}

Status finish_host_removal(Catalog& catalog, const std::string& name, const Host& expected_host) {
    const auto entry = catalog.hosts.find(name);
    if (entry == catalog.hosts.end()) return {};
    const Host& host = entry->second;
    if (!host.granted_volumes.empty() || !host.revoked_volumes.empty() || host.nqn != expected_host.nqn ||
        host.addresses != expected_host.addresses) {
        return make_error(StatusCode::kFailedPrecondition,
                          "the grants of host {} were revoked, but another command has changed it since; check "
                          "`vdarray host list`, and repeat the removal",
                          name);
    }
    catalog.hosts.erase(entry);
    return {};
}

void erase_confirmed_revocations(Catalog& catalog, const Catalog& enforced_catalog, const std::set<ShardId>& shards) {
    for (auto& [name, host] : catalog.hosts) {
        const auto enforced_host = enforced_catalog.hosts.find(name);
        if (enforced_host == enforced_catalog.hosts.end()) continue;
        std::erase_if(host.revoked_volumes, [&, &current_host = host](VolumeId id) {
            if (!std::ranges::binary_search(enforced_host->second.revoked_volumes, id)) return false;
            const Volume* volume = find_volume_entry(catalog, id);
            return volume == nullptr ||
                   (shards.contains(volume->shard) && current_host.get_grant_version(id) <= enforced_catalog.version);
        });
    }
    for (const auto& [id, snapshot] : enforced_catalog.granted_snapshots) {
        if (snapshot.is_deleting && shards.contains(snapshot.shard)) catalog.granted_snapshots.erase(id);
    }
}

Status set_grants(Catalog& catalog, const std::string& host_name, const std::vector<std::string>& volume_names,
                  bool is_granted) {
    RETURN_IF_ERROR(get_host(catalog, host_name).status());
    Host& host = catalog.hosts.at(host_name);
    const Result<std::set<VolumeId>> resolved_ids = resolve_grants(catalog, volume_names, is_granted);
    RETURN_IF_ERROR(resolved_ids.status());
    const std::set<VolumeId>& ids = *resolved_ids;
    if (!is_granted) {
        revoke_grants(catalog, host, ids);
        return {};
    }
    RETURN_IF_ERROR(grant_volumes(catalog, host, ids));
    return check_provisioned_size(catalog);
}

// NAME/ stands for any grant of that host or volume.
ChangeScope make_resource_scope(const std::vector<std::string>& names) {
    ChangeScope scope{names, names};
    for (const std::string& name : names) scope.checked_names.push_back(name + '/');
    return scope;
}

ChangeScope make_grant_scope(const std::string& host_name, const std::vector<std::string>& volume_names) {
    ChangeScope scope{{host_name}, {host_name + '/'}};
    for (const std::string& name : volume_names) {
        const std::string grant_name = fmt::format("{}/{}", host_name, name);
        scope.checked_names.insert(scope.checked_names.end(), {grant_name, name});
        scope.changed_names.insert(scope.changed_names.end(), {grant_name, name + '/'});
        if (SnapshotName::parse(name))
            std::ranges::move(make_snapshot_scope(name).checked_names, std::back_inserter(scope.checked_names));
    }
    return scope;
}

ChangeScope make_snapshot_scope(const std::string& name, const std::vector<std::string>& volume_names) {
    const std::optional<SnapshotName> parts = SnapshotName::parse(name);
    ChangeScope scope{volume_names, {'@' + (parts ? parts->snapshot : name)}};
    scope.checked_names.push_back(scope.changed_names.front());
    if (parts) scope.checked_names.push_back(parts->volume);
    return scope;
}

ChangeScope make_snapshot_use_scope(const std::vector<std::string>& volume_names,
                                    const std::vector<std::string>& snapshot_names) {
    ChangeScope scope = make_resource_scope(volume_names);
    for (const std::string& name : snapshot_names)
        std::ranges::move(make_snapshot_scope(name).checked_names, std::back_inserter(scope.checked_names));
    return scope;
}

Status record_name_changes(Catalog& catalog, const ChangeScope& scope, std::optional<uint64_t> base_version) {
    uint64_t required_version = catalog.min_base_version;
    for (const std::string& name : scope.checked_names) {
        const auto change = std::ranges::find(catalog.name_changes, hash_host_name(name), &NameChange::name_hash);
        if (change != catalog.name_changes.end())
            required_version = std::max(required_version, change->catalog_version);
    }
    for (const std::string& name : scope.changed_names) {
        const uint64_t hash = hash_host_name(name);
        auto entry = std::ranges::find(catalog.name_changes, hash, &NameChange::name_hash);
        if (entry == catalog.name_changes.end()) {
            entry = std::ranges::min_element(catalog.name_changes, {}, &NameChange::catalog_version);
            catalog.min_base_version = std::max(catalog.min_base_version, entry->catalog_version);
        }
        *entry = {hash, catalog.version + 1};
    }
    if (base_version > catalog.version) {
        return make_error(StatusCode::kAborted,
                          "the request is based on catalog version {}, but the current version is {}; nothing was "
                          "changed, so repeat it with the catalog_version of /v1/status",
                          *base_version, catalog.version);
    }
    if (!base_version || *base_version >= required_version) return {};
    return make_error(StatusCode::kAborted,
                      "the request is based on catalog version {}, and version {} may conflict with it; "
                      "nothing was changed, so repeat it",
                      *base_version, required_version);
}

std::set<ShardId> list_volume_shards(const Catalog& catalog, const std::vector<std::string>& volume_names) {
    const absl::flat_hash_set<std::string_view> names(volume_names.begin(), volume_names.end());
    std::set<ShardId> shards;
    for (const Volume* volume : list_volume_entries(catalog)) {
        if (names.contains(volume->name)) shards.insert(volume->shard);
    }
    return shards;
}

std::set<ShardId> list_host_shards(const Catalog& catalog, const Host& host) {
    std::set<ShardId> shards;
    for (const std::vector<VolumeId>* ids : {&host.granted_volumes, &host.revoked_volumes}) {
        for (const VolumeId id : *ids) {
            if (const Volume* volume = find_volume_entry(catalog, id)) shards.insert(volume->shard);
        }
    }
    return shards;
}

}  // namespace vdarray
