#include "controller/grant_edits.h"

#include <algorithm>

#include "store/block.h"

namespace vdarray {
namespace {

// Requests under an ended grant are refused without its entry, and the next grant adds a new one. `new_grant` also
// ends the earlier grants of its volumes whose revocation is unconfirmed.
void remove_ended_grants(Catalog& catalog, const RecentGrant& new_grant) {
    for (RecentGrant& grant : std::exchange(catalog.recent_grants, {})) {
        const auto host = catalog.hosts.find(grant.host_name);
        if (host == catalog.hosts.end()) {
            if (!grant.host_name.empty()) continue;
        } else if (!grant.volumes.empty()) {
            std::erase_if(grant.volumes, [&, &ids = host->second.granted_volumes](VolumeId id) {
                if (grant.host_name == new_grant.host_name && std::ranges::binary_search(new_grant.volumes, id))
                    return true;
                return !std::ranges::binary_search(ids, id) &&
                       !std::ranges::binary_search(ids, id | kRevokedVolumeFlag);
            });
            if (grant.volumes.empty()) continue;
        }
        catalog.recent_grants.push_back(std::move(grant));
    }
}

}  // namespace

static_assert(kMaxAddressableVolumeId < kRevokedVolumeFlag);

void mark_revoked_volumes(Host& host, absl::FunctionRef<bool(VolumeId)> is_revoked) {
    std::vector<VolumeId>& ids = host.granted_volumes;
    if (std::ranges::none_of(ids, is_revoked)) return;
    for (VolumeId& id : ids) {
        if (is_revoked(id)) id |= kRevokedVolumeFlag;
    }
    std::ranges::sort(ids);
}

// The catalog's size bounds the volume ids in the list.
void add_recent_grant(Catalog& catalog, RecentGrant grant) {
    constexpr size_t kMaxRecentGrantCount = 2 * kMaxVolumeCount;
    remove_ended_grants(catalog, grant);
    catalog.recent_grants.push_back(std::move(grant));
    if (catalog.recent_grants.size() > kMaxRecentGrantCount)
        catalog.recent_grants = trim_recent_grants(catalog.recent_grants, SIZE_MAX, kMaxRecentGrantCount);
}

}  // namespace vdarray
