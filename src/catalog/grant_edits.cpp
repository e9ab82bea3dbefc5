#include "catalog/grant_edits.h"

#include <algorithm>

#include "catalog/volume_edits.h"

namespace vdarray {
namespace {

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

// A snapshot keeps its id, as it accepts no writes.
Status assign_namespace_id(Catalog& catalog, Host& host, const Volume& volume) {
    if (catalog.feature_version < kSecondFeatureVersion || volume.is_snapshot()) return {};
    const Result<VolumeId> id = allocate_volume_id(catalog);
    RETURN_IF_ERROR(id.status());
    host.namespace_ids[volume.id] = *id;
    return {};
}

Status check_has_secret(const Catalog& catalog, const Host& host) {
    if (!catalog.access_rules.is_secret_required || !host.secrets.empty()) return {};
    const auto entry = std::ranges::find(catalog.hosts, &host, [](const auto& other) { return &other.second; });
    return make_error(StatusCode::kFailedPrecondition,
                      "host {0} has no secret, so any machine could use its volumes; run `vdarray host add-secret {0}` "
                      "first, or set hosts.allow_unauthenticated = true and restart the controllers one at a time",
                      entry->first);
}

Status add_grants(Catalog& catalog, Host& host, const std::set<VolumeId>& ids) {
    std::vector<VolumeId> new_ids;
    std::ranges::set_difference(ids, host.granted_volumes, std::back_inserter(new_ids));
    const bool follows_revocation =
        std::ranges::any_of(new_ids, [&](VolumeId id) { return find_volume_entry(catalog, id)->has_revoked_grant; });
    set_grant_versions(host, new_ids, follows_revocation ? catalog.version + 1 : 0);
    std::erase_if(host.revoked_volumes, [&ids](VolumeId id) { return ids.contains(id); });
    host.granted_volumes.insert(host.granted_volumes.end(), new_ids.begin(), new_ids.end());
    std::ranges::sort(host.granted_volumes);
    for (const VolumeId id : new_ids) {
        const Volume& volume = *find_volume_entry(catalog, id);
        if (volume.has_revoked_grant) RETURN_IF_ERROR(assign_namespace_id(catalog, host, volume));
    }
    return {};
}

}  // namespace

void revoke_volumes(Catalog& catalog, Host& host, absl::FunctionRef<bool(VolumeId)> is_revoked) {
    if (std::ranges::none_of(host.granted_volumes, is_revoked)) return;
    for (const VolumeId id : host.granted_volumes) {
        if (!is_revoked(id)) continue;
        host.revoked_volumes.push_back(id);
        host.nbd_writers.erase(id);
        host.namespace_ids.erase(id);
        if (Volume* volume = find_volume_entry(catalog, id)) volume->has_revoked_grant = true;
    }
    std::erase_if(host.granted_volumes, is_revoked);
    std::ranges::sort(host.revoked_volumes);
}

Status grant_volumes(Catalog& catalog, Host& host, const std::set<VolumeId>& ids) {
    if (!std::ranges::includes(host.granted_volumes, ids)) RETURN_IF_ERROR(check_has_secret(catalog, host));
    return add_grants(catalog, host, ids);
}

Status restart_grants(Catalog& catalog, Host& host, const std::set<VolumeId>& ids) {
    revoke_volumes(catalog, host, [&ids](VolumeId id) { return ids.contains(id); });
    return add_grants(catalog, host, ids);
}

Status renew_namespace_ids(Catalog& catalog, const Volume& volume) {
    for (auto& [name, host] : catalog.hosts) {
        if (std::ranges::binary_search(host.granted_volumes, volume.id))
            RETURN_IF_ERROR(assign_namespace_id(catalog, host, volume));
    }
    return {};
}

}  // namespace vdarray
