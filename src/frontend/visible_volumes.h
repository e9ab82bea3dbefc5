#pragma once

#include "catalog/catalog.h"

namespace vdarray {

// Returns the volumes that `host` sees, and then the granted snapshots. The pointers refer to `catalog`.
inline std::vector<const Volume*> list_visible_volumes(const Catalog& catalog, const HostIdentity& host) {
    const HostAccess access = catalog.resolve_host_access(host);
    std::vector<const Volume*> visible;
    for (const auto* volumes : {&catalog.volumes, &catalog.granted_snapshots}) {
        for (const auto& [id, volume] : *volumes) {
            if (!volume.is_deleting && access.is_volume_visible(id)) visible.push_back(&volume);
        }
    }
    return visible;
}

}  // namespace vdarray
