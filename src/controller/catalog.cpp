#include "controller/catalog.h"

#include <algorithm>

namespace vdarray {

bool HostAccess::is_volume_visible(VolumeId id) const {
    return is_unrestricted || std::ranges::binary_search(granted_volumes, id);
}

const Volume* Catalog::find_volume(VolumeId id) const {
    const auto entry = volumes.find(id);
    return entry == volumes.end() || entry->second.is_deleting ? nullptr : &entry->second;
}

const Volume* Catalog::find_volume(std::string_view name) const {
    for (const auto& [id, volume] : volumes) {
        if (volume.name == name && !volume.is_deleting) return &volume;
    }
    return nullptr;
}

// No two hosts share an NQN or an address.
HostAccess Catalog::resolve_host_access(const HostIdentity& identity) const {
    const bool is_loopback = identity.address.starts_with("127.") || identity.address == "::1";
    for (const auto& [name, host] : hosts) {
        const bool is_match =
            identity.nqn.empty() ? std::ranges::count(host.addresses, identity.address) > 0 : host.nqn == identity.nqn;
        if (is_match) return {host.granted_volumes, is_loopback && identity.nqn.empty()};
    }
    return {.is_unrestricted = is_loopback};
}

bool Catalog::is_volume_visible(const Volume& volume, const HostIdentity& identity) const {
    return resolve_host_access(identity).is_volume_visible(volume.id);
}

}  // namespace vdarray
