#include "catalog/namespace_ids.h"

#include <algorithm>

namespace vdarray {

NamespaceId get_namespace_id(const Host* host, VolumeId volume) {
    if (host == nullptr) return volume;
    const auto entry = host->namespace_ids.find(volume);
    return entry == host->namespace_ids.end() ? volume : entry->second;
}

const Volume* find_visible_namespace(const Catalog& catalog, const HostAccess& access, NamespaceId id) {
    if (const Volume* volume = catalog.find_namespace(id))
        return access.is_volume_visible(id) && get_namespace_id(access.host, id) == id ? volume : nullptr;
    if (access.host == nullptr) return nullptr;
    for (const auto& [volume, namespace_id] : access.host->namespace_ids) {
        if (namespace_id == id && access.is_volume_visible(volume)) return catalog.find_namespace(volume);
    }
    return nullptr;
}

std::vector<VolumeId> list_renumbered_volumes(const Host* previous, const Host* current) {
    std::vector<VolumeId> volumes;
    for (const auto& [host, other] : {std::pair(previous, current), std::pair(current, previous)}) {
        if (host == nullptr) continue;
        for (const auto& [volume, id] : host->namespace_ids) {
            if (get_namespace_id(other, volume) != id) volumes.push_back(volume);
        }
    }
    return volumes;
}

}  // namespace vdarray
