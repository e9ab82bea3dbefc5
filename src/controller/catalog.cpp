#include "controller/catalog.h"

#include <algorithm>

namespace vdarray {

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

bool Catalog::is_volume_visible(const Volume& volume, const HostIdentity& identity) const {
    bool is_nqn_registered = false;
    for (const auto& [name, host] : hosts) {
        const bool is_match =
            identity.nqn.empty() ? std::ranges::count(host.addresses, identity.address) > 0 : host.nqn == identity.nqn;
        if (is_match && std::ranges::count(host.granted_volumes, volume.id) > 0) return true;
        is_nqn_registered |= is_match && !identity.nqn.empty();
    }
    return !is_nqn_registered && (identity.address.starts_with("127.") || identity.address == "::1");
}

}  // namespace vdarray
