// Checks requests against the catalog of a shard's owner. A look-up in the catalog costs several cache misses.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "controller/volume_service.h"

namespace vdarray {

class AccessCache {
public:
    // The request's controller can know a new volume, snapshot or grant that `catalog` lacks.
    bool is_request_allowed(const Catalog& catalog, const IoRequest& request) {
        if (std::exchange(catalog_version_, catalog.version) != catalog.version) {
            existing_volumes_.clear();
            existing_snapshots_.clear();
            host_accesses_.clear();
        }
        const HostKey& host = request.host;
        const bool is_checked = host.name_hash == 0 || request.catalog_version >= catalog.version;
        if (!request.dataset.is_head()) {
            if (!is_checked && !has_snapshot(catalog, request.dataset)) return false;
        } else if (!existing_volumes_.contains(request.volume)) {
            if (catalog.find_volume(request.volume) == nullptr) return request.volume >= catalog.next_volume_id;
            existing_volumes_.insert(request.volume);
        }
        if (is_checked) return true;
        const auto [entry, is_new] = host_accesses_.try_emplace({host.name_hash, host.has_nqn, host.is_loopback});
        if (is_new) entry->second = catalog.resolve_host_key(host);
        return entry->second.is_volume_visible_since(request.volume, request.catalog_version);
    }

private:
    bool has_snapshot(const Catalog& catalog, VolumeDataset snapshot) {
        const std::pair key(snapshot.branch, snapshot.generation);
        return existing_snapshots_.contains(key) ||
               (catalog.find_snapshot(snapshot) && existing_snapshots_.insert(key).second);
    }

    uint64_t catalog_version_ = 0;
    absl::flat_hash_set<VolumeId> existing_volumes_;
    absl::flat_hash_set<std::pair<BranchId, Generation>> existing_snapshots_;
    absl::flat_hash_map<std::tuple<uint64_t, bool, bool>, HostAccess> host_accesses_;  // By the members of HostKey.
};

}  // namespace vdarray
