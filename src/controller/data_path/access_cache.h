// Checks requests against the catalog of a shard's owner. A look-up in the catalog costs several cache misses.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "controller/volume_service.h"

namespace vdarray {

class AccessCache {
public:
    // The request's controller can know a new volume or grant that `catalog` lacks.
    bool is_request_allowed(const Catalog& catalog, const IoRequest& request) {
        if (std::exchange(catalog_version_, catalog.version) != catalog.version) {
            existing_volumes_.clear();
            host_accesses_.clear();
        }
        if (!existing_volumes_.contains(request.volume)) {
            if (catalog.find_volume(request.volume) == nullptr) return request.volume >= catalog.next_volume_id;
            existing_volumes_.insert(request.volume);
        }
        const HostKey& host = request.host;
        if (host.name_hash == 0 || request.catalog_version >= catalog.version) return true;
        const auto [entry, is_new] = host_accesses_.try_emplace({host.name_hash, host.has_nqn, host.is_loopback});
        if (is_new) entry->second = catalog.resolve_host_key(host);
        return entry->second.is_volume_visible_since(request.volume, request.catalog_version);
    }

private:
    uint64_t catalog_version_ = 0;
    absl::flat_hash_set<VolumeId> existing_volumes_;
    absl::flat_hash_map<std::tuple<uint64_t, bool, bool>, HostAccess> host_accesses_;  // By the members of HostKey.
};

}  // namespace vdarray
