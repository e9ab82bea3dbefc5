#include "admin/catalog_edits.h"

#include <arpa/inet.h>

#include <regex>
#include <set>

#include "common/names.h"
#include "controller/snapshot_edits.h"

namespace vdarray {
namespace {

// Returns the form in which the frontends report a client's address.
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

// Omits the snapshots that have no id, unless `is_granted`.
Result<std::set<VolumeId>> resolve_grants(Catalog& catalog, const std::vector<std::string>& names, bool is_granted) {
    std::vector<std::string> volume_names;
    std::vector<std::string> snapshot_names;
    for (const std::string& name : names) (SnapshotName::parse(name) ? snapshot_names : volume_names).push_back(name);
    if (snapshot_names.size() > kMaxGrantedSnapshotCount) {
        return make_error(StatusCode::kInvalidArgument, "give at most {} snapshots", kMaxGrantedSnapshotCount);
    }
    const Result<std::vector<VolumeId>> volume_ids = get_volume_ids(catalog, volume_names);
    RETURN_IF_ERROR(volume_ids.status());
    const Result<std::vector<MemberReference>> references = resolve_snapshot_names(catalog, snapshot_names);
    RETURN_IF_ERROR(references.status());
    std::set<VolumeId> ids(volume_ids->begin(), volume_ids->end());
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

void remove_ungranted_snapshots(Catalog& catalog) {
    std::erase_if(catalog.granted_snapshots, [&](const auto& snapshot) {
        return std::ranges::none_of(catalog.hosts, [&](const auto& host) {
            return std::ranges::binary_search(host.second.granted_volumes, snapshot.first);
        });
    });
}

}  // namespace

Result<const Host*> get_host(const Catalog& catalog, const std::string& name) {
    if (const auto entry = catalog.hosts.find(name); entry != catalog.hosts.end()) return &entry->second;
    return make_error(StatusCode::kNotFound, "host {:?} does not exist; register it with `vdarray host add`", name);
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
    return {};
}

Status remove_host(Catalog& catalog, const std::string& name) {
    RETURN_IF_ERROR(get_host(catalog, name).status());
    catalog.hosts.erase(name);
    remove_ungranted_snapshots(catalog);
    return {};
}

Status set_grants(Catalog& catalog, const std::string& host_name, const std::vector<std::string>& volume_names,
                  bool is_granted) {
    RETURN_IF_ERROR(get_host(catalog, host_name).status());
    std::vector<VolumeId>& grants = catalog.hosts.at(host_name).granted_volumes;
    const Result<std::set<VolumeId>> ids = resolve_grants(catalog, volume_names, is_granted);
    RETURN_IF_ERROR(ids.status());
    std::erase_if(grants, [&](VolumeId id) { return ids->contains(id); });
    if (is_granted) grants.insert(grants.end(), ids->begin(), ids->end());
    std::ranges::sort(grants);
    if (!is_granted) remove_ungranted_snapshots(catalog);
    return {};
}

}  // namespace vdarray
