#include "admin/catalog_edits.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>
#include <arpa/inet.h>

#include <regex>
#include <set>

#include "common/names.h"
#include "common/units.h"
#include "controller/nbd_sessions.h"

namespace vdarray {
namespace {

Result<uint64_t> round_volume_size(uint64_t size_bytes) {
    if (size_bytes >= kBlockSize && size_bytes <= kMaxVolumeSize) return round_up(size_bytes, kSectorSize);
    return make_error(StatusCode::kInvalidArgument,
                      "volume size {} is out of range; use a size from {} to {}, with its unit, such as 300GB",
                      format_size(size_bytes), format_size(kBlockSize), format_size(kMaxVolumeSize));
}

class ShardSelector {
public:
    explicit ShardSelector(const Catalog& catalog) : volume_counts_(catalog.shard_count) {
        for (const auto& [id, volume] : catalog.volumes) {
            if (!volume.is_deleting) record_volume(volume);
            // A restore of the hold has this volume together with the later members of its group.
            if (!volume.group.empty() && catalog.is_kept_for_hold(volume))
                group_shards_.try_emplace(volume.group, volume.shard);
        }
    }

    void assign_shard(Volume& volume) {
        const auto group = group_shards_.find(volume.group);
        volume.shard = group != group_shards_.end() ? group->second : find_emptiest_shard();
        record_volume(volume);
    }

private:
    // Ties go in the order 0, 3, 2, 1, 4, 7, ..., so that each pair of new volumes uses both controllers and two drive
    // groups.
    ShardId find_emptiest_shard() const {
        const auto get_rank = [this](size_t shard) {
            return std::pair(volume_counts_[shard], shard ^ (shard % 2 * 2));
        };
        ShardId emptiest = 0;
        for (size_t shard = 1; shard < volume_counts_.size(); ++shard) {
            if (get_rank(shard) < get_rank(emptiest)) emptiest = shard;
        }
        return emptiest;
    }

    void record_volume(const Volume& volume) {
        ++volume_counts_.at(volume.shard);
        if (!volume.group.empty()) group_shards_[volume.group] = volume.shard;
    }

    std::vector<size_t> volume_counts_;
    std::map<std::string, ShardId> group_shards_;
};

Status validate_nqn(const std::string& nqn) {
    constexpr size_t kMaxNqnLength = 223;
    static const std::regex pattern(R"(nqn\.\d{4}-\d{2}\.[\w.:-]+)");
    if (nqn.size() <= kMaxNqnLength && std::regex_match(nqn, pattern)) return {};
    return make_error(StatusCode::kInvalidArgument, "NQN {:?} is not valid; copy it from /etc/nvme/hostnqn on the host",
                      nqn);
}

// A shared NQN or address would give one host the grants of another.
Status check_identity_is_unique(const Catalog& catalog, const Host& host) {
    for (const auto& [name, other] : catalog.hosts) {
        const auto address = std::ranges::find_first_of(host.addresses, other.addresses);
        const bool is_address_shared = address != host.addresses.end();
        if (is_address_shared || (!host.nqn.empty() && host.nqn == other.nqn)) {
            return make_error(StatusCode::kAlreadyExists, "{} already identifies host {}; remove that host first",
                              is_address_shared ? *address : host.nqn, name);
        }
    }
    return {};
}

// The result does not depend on which clients are connected.
Status check_catalog_size(Catalog catalog) {
    catalog.nbd_sessions.clear();
    for (auto& [name, host] : catalog.hosts) host.nbd_writers.clear();
    const size_t size = encode_catalog(catalog).size();
    if (size <= kMaxProvisionedCatalogSize) return {};
    return make_error(StatusCode::kResourceExhausted,
                      "the catalog would take {} bytes, and the limit is {}; revoke grants, or delete hosts or volumes",
                      size, kMaxProvisionedCatalogSize);
}

absl::flat_hash_map<std::string_view, const Volume*> index_volumes_by_name(const Catalog& catalog) {
    absl::flat_hash_map<std::string_view, const Volume*> volumes(catalog.volumes.size());
    for (const auto& [id, volume] : catalog.volumes) {
        if (!volume.is_deleting) volumes.emplace(volume.name, &volume);
    }
    return volumes;
}

void revoke_volumes(Catalog& catalog, Host& host, absl::FunctionRef<bool(VolumeId)> is_revoked) {
    if (std::ranges::none_of(host.granted_volumes, is_revoked)) return;
    for (const VolumeId id : host.granted_volumes) {
        if (!is_revoked(id)) continue;
        host.revoked_volumes.push_back(id);
        host.nbd_writers.erase(id);
        if (const auto entry = catalog.volumes.find(id); entry != catalog.volumes.end())
            entry->second.has_revoked_grant = true;
    }
    std::erase_if(host.granted_volumes, is_revoked);
    std::ranges::sort(host.revoked_volumes);
}

// Call before `new_ids`, which is sorted, is added to the host's grants.
void set_grant_versions(Host& host, const std::vector<VolumeId>& new_ids, uint64_t new_version) {
    std::vector<VolumeId> previous_ids;
    std::ranges::merge(host.granted_volumes, host.revoked_volumes, std::back_inserter(previous_ids));
    std::vector<VolumeId> ids;
    std::ranges::set_union(previous_ids, new_ids, std::back_inserter(ids));
    std::map<VolumeId, uint64_t> versions;
    uint64_t previous_version = 0;
    for (const VolumeId id : ids) {
        const uint64_t version = std::ranges::binary_search(new_ids, id) ? new_version : host.get_grant_version(id);
        if (std::exchange(previous_version, version) != version) versions[id] = version;
    }
    host.grant_versions = std::move(versions);
}

void grant_volumes(const Catalog& catalog, Host& host, const std::set<VolumeId>& ids) {
    std::vector<VolumeId> new_ids;
    std::ranges::set_difference(ids, host.granted_volumes, std::back_inserter(new_ids));
    const bool follows_revocation =
        std::ranges::any_of(new_ids, [&](VolumeId id) { return catalog.volumes.at(id).has_revoked_grant; });
    set_grant_versions(host, new_ids, follows_revocation ? catalog.version + 1 : 0);
    std::erase_if(host.revoked_volumes, [&ids](VolumeId id) { return ids.contains(id); });
    host.granted_volumes.insert(host.granted_volumes.end(), new_ids.begin(), new_ids.end());
    std::ranges::sort(host.granted_volumes);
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

Result<const Volume*> get_volume(const Catalog& catalog, const std::string& name) {
    if (const Volume* volume = catalog.find_volume(name)) return volume;
    return make_error(StatusCode::kNotFound, "volume {:?} does not exist; `vdarray volume list` shows the names", name);
}

Result<const Host*> get_host(const Catalog& catalog, const std::string& name) {
    if (const auto entry = catalog.hosts.find(name); entry != catalog.hosts.end()) return &entry->second;
    return make_error(StatusCode::kNotFound, "host {:?} does not exist; register it with `vdarray host add`", name);
}

Status create_volumes(Catalog& catalog, const std::vector<std::string>& names, uint64_t size_bytes,
                      const std::string& group) {
    const Result<uint64_t> rounded_size = round_volume_size(size_bytes);
    RETURN_IF_ERROR(rounded_size.status());
    if (!group.empty()) RETURN_IF_ERROR(validate_name(group, "group name"));
    if (catalog.volumes.size() + names.size() > kMaxVolumeCount) {
        return make_error(StatusCode::kResourceExhausted,
                          "{} more volumes would exceed the limit of {}, as {} exist; delete some first", names.size(),
                          kMaxVolumeCount, catalog.volumes.size());
    }
    if (catalog.next_volume_id + names.size() - 1 > kMaxAddressableVolumeId) {
        return make_error(StatusCode::kResourceExhausted, "all {} volume ids have been used; create a new array",
                          kMaxAddressableVolumeId);
    }
    std::set<std::string> used_names;
    for (const auto& [id, volume] : catalog.volumes) {
        if (!volume.is_deleting) used_names.insert(volume.name);
    }
    ShardSelector selector(catalog);
    for (const std::string& name : names) {
        RETURN_IF_ERROR(validate_name(name, "volume name"));
        if (!used_names.insert(name).second) {
            return make_error(StatusCode::kAlreadyExists,
                              "volume {:?} already exists or is listed twice; choose another name", name);
        }
        Volume volume{.id = catalog.next_volume_id++, .name = name, .group = group, .size_bytes = *rounded_size};
        selector.assign_shard(volume);
        catalog.volumes[volume.id] = volume;
    }
    return check_catalog_size(catalog);
}

Status change_volume(Catalog& catalog, const std::string& name, const VolumeChanges& changes) {
    const Result<const Volume*> current = get_volume(catalog, name);
    RETURN_IF_ERROR(current.status());
    Volume& volume = catalog.volumes.at((*current)->id);
    const Result<uint64_t> size_bytes = round_volume_size(changes.size_bytes.value_or(volume.size_bytes));
    RETURN_IF_ERROR(size_bytes.status());
    if (*size_bytes < volume.size_bytes) {
        return make_error(StatusCode::kFailedPrecondition,
                          "volume {} cannot shrink to {}; use a size of at least {}, or copy it to a new volume", name,
                          format_size(*size_bytes), format_size(volume.size_bytes));
    }
    volume.size_bytes = *size_bytes;
    volume.iops_limit = changes.iops_limit.value_or(volume.iops_limit);
    volume.bandwidth_limit = changes.bandwidth_limit.value_or(volume.bandwidth_limit);
    return {};
}

Status delete_volume(Catalog& catalog, VolumeId id) {
    if (catalog.find_volume(id) != nullptr) {
        Volume& volume = catalog.volumes.at(id);
        volume.is_deleting = true;
        catalog.nbd_sessions.erase(make_session_key(volume.name, id));  // No later volume has this export name.
        for (const auto& [hold_id, hold] : catalog.holds) {
            if (hold.state == HoldState::kPending) volume.pending_hold_ids.push_back(hold_id);
        }
    }
    for (auto& [name, host] : catalog.hosts)
        revoke_volumes(catalog, host, [id](VolumeId other) { return other == id; });
    return {};
}

Status add_host(Catalog& catalog, const std::string& name, const std::string& nqn,
                const std::vector<std::string>& addresses) {
    RETURN_IF_ERROR(validate_name(name, "host name"));
    if (catalog.hosts.contains(name)) {
        return make_error(StatusCode::kAlreadyExists, "host {} already exists; choose another name", name);
    }
    if (catalog.hosts.size() >= kMaxHostCount) {
        return make_error(StatusCode::kResourceExhausted, "the limit of {} hosts is reached; remove one first",
                          kMaxHostCount);
    }
    if ((nqn.empty() && addresses.empty()) || addresses.size() > kMaxHostAddressCount) {
        return make_error(StatusCode::kInvalidArgument,
                          "host {} needs an NQN for NVMe/TCP, 1 to {} addresses for NBD, or both", name,
                          kMaxHostAddressCount);
    }
    if (!nqn.empty()) RETURN_IF_ERROR(validate_nqn(nqn));
    Host host{.nqn = nqn};
    for (const std::string& address : addresses) {
        const Result<std::string> normalized = normalize_address(address);
        RETURN_IF_ERROR(normalized.status());
        host.addresses.push_back(*normalized);
    }
    RETURN_IF_ERROR(check_identity_is_unique(catalog, host));
    catalog.hosts[name] = std::move(host);
    return check_catalog_size(catalog);
}

Status set_multi_conn(Catalog& catalog, const std::string& host_name, bool is_allowed) {
    RETURN_IF_ERROR(get_host(catalog, host_name).status());
    catalog.hosts.at(host_name).allows_multi_conn = is_allowed;
    return {};
}

Status start_host_removal(Catalog& catalog, const std::string& name) {
    RETURN_IF_ERROR(get_host(catalog, name).status());
    Host& host = catalog.hosts.at(name);
    revoke_volumes(catalog, host, [](VolumeId) { return true; });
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
            const auto volume = catalog.volumes.find(id);
            return volume == catalog.volumes.end() || (shards.contains(volume->second.shard) &&
                                                       current_host.get_grant_version(id) <= enforced_catalog.version);
        });
    }
}

Status set_grants(Catalog& catalog, const std::string& host_name, const std::vector<std::string>& volume_names,
                  bool is_granted) {
    RETURN_IF_ERROR(get_host(catalog, host_name).status());
    Host& host = catalog.hosts.at(host_name);
    const auto volumes_by_name = index_volumes_by_name(catalog);
    std::set<VolumeId> ids;
    for (const std::string& name : volume_names) {
        const auto entry = volumes_by_name.find(name);
        if (entry == volumes_by_name.end()) return get_volume(catalog, name).status();
        ids.insert(entry->second->id);
    }
    if (!is_granted) {
        revoke_volumes(catalog, host, [&ids](VolumeId id) { return ids.contains(id); });
        return {};
    }
    grant_volumes(catalog, host, ids);
    return check_catalog_size(catalog);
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
    }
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
    for (const auto& [id, volume] : catalog.volumes) {
        if (names.contains(volume.name)) shards.insert(volume.shard);
    }
    return shards;
}

std::set<ShardId> list_host_shards(const Catalog& catalog, const Host& host) {
    std::set<ShardId> shards;
    for (const std::vector<VolumeId>* ids : {&host.granted_volumes, &host.revoked_volumes}) {
        for (const VolumeId id : *ids) {
            const auto volume = catalog.volumes.find(id);
            if (volume != catalog.volumes.end()) shards.insert(volume->second.shard);
        }
    }
    return shards;
}

}  // namespace vdarray
