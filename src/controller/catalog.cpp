#include "controller/catalog.h"

#include <algorithm>

namespace vdarray {
namespace {

// A catalog of version 1 has no header, and starts with its array id, which is never 0.
struct CatalogHeader {
    static constexpr size_t kEncodedSize = 9;

    ArrayId zero = 0;
    uint8_t format_version = kFormatVersion;

    VDARRAY_FIELDS(zero, format_version)
};

}  // namespace

std::string get_bucket_location(const Config& config) {
    return fmt::format("{}/{}", config.object_store.endpoint, config.object_store.bucket);
}

Bytes encode_catalog(const Catalog& catalog) {
    Bytes bytes;
    Encoder encoder(bytes);
    encoder(CatalogHeader{}, catalog);
    return bytes;
}

Result<Catalog> decode_catalog(ByteSpan bytes) {
    const auto header = decode<CatalogHeader>(bytes.first(std::min(bytes.size(), CatalogHeader::kEncodedSize)));
    RETURN_IF_ERROR(header.status());
    if (header->zero != 0) return decode<Catalog>(bytes, 1);
    return decode<Catalog>(bytes.subspan(CatalogHeader::kEncodedSize), header->format_version);
}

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
