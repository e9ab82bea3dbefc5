#include "controller/catalog.h"

#include <isa-l/crc64.h>

#include <algorithm>

#include "common/bytes.h"
#include "common/checksum.h"
#include "store/version_tree.h"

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
    Result<Catalog> catalog = decode<Catalog>(bytes.subspan(CatalogHeader::kEncodedSize), header->format_version);
    if (!catalog.ok() || !catalog->snapshots.is_malformed()) return catalog;
    return make_error(StatusCode::kDataLoss, "the snapshot table of the catalog is malformed");
}

std::optional<SnapshotName> SnapshotName::parse(std::string_view name) {
    const size_t separator = name.find('@');
    if (separator == std::string_view::npos) return std::nullopt;
    return SnapshotName{std::string(name.substr(0, separator)), std::string(name.substr(separator + 1))};
}

std::shared_ptr<const VersionTree> make_version_tree(const Catalog& catalog) {
    return std::make_shared<const VersionTree>(catalog.branches, catalog.next_volume_id, catalog.list_views());
}

VolumeId Volume::get_attachment_id() const {
    constexpr VolumeId kSnapshotFlag = 1U << 31;
    return is_snapshot() ? kSnapshotFlag | compute_crc32c(get_object_bytes(get_view())) : id;
}

uint64_t FormerClient::make_key(std::string_view volume_name, std::string_view client_id) {
    const std::string text = fmt::format("{}?{}", volume_name, client_id);
    return crc64_ecma_refl(0, get_text_bytes(text).data(), text.size());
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

const Volume* Catalog::find_namespace(VolumeId id) const {
    const auto entry = granted_snapshots.find(id);
    return entry != granted_snapshots.end() ? &entry->second : find_volume(id);
}

const Snapshot* Catalog::find_snapshot(VolumeId volume, std::string_view snapshot_name) const {
    for (const Snapshot& snapshot : snapshots.get_entries()) {
        if (snapshot.is_active() && snapshot.name == snapshot_name && snapshot.find_member(volume)) return &snapshot;
    }
    return nullptr;
}

std::optional<Volume> Catalog::find_snapshot(std::string_view name) const {
    const std::optional<SnapshotName> parts = SnapshotName::parse(name);
    const Volume* source = parts ? find_volume(parts->volume) : nullptr;
    const Snapshot* snapshot = source != nullptr ? find_snapshot(source->id, parts->snapshot) : nullptr;
    return snapshot != nullptr ? std::optional(describe_member(*snapshot, *source)) : std::nullopt;
}

std::optional<Volume> Catalog::find_snapshot(VolumeView view) const {
    for (const Snapshot& snapshot : snapshots.get_entries()) {
        if (snapshot.generation != view.generation || !snapshot.is_active()) continue;
        const auto member = std::ranges::find(snapshot.members, view.branch, &SnapshotMember::branch);
        const Volume* source = member != snapshot.members.end() ? find_volume(member->volume) : nullptr;
        if (source != nullptr) return describe_member(snapshot, *source);
    }
    return std::nullopt;
}

Volume Catalog::describe_member(const Snapshot& snapshot, const Volume& source) const {
    const SnapshotMember& member = *snapshot.find_member(source.id);
    for (const auto& [id, granted] : granted_snapshots) {
        if (granted.get_view() == VolumeView{member.branch, snapshot.generation}) return granted;
    }
    return {.id = source.id,
            .name = fmt::format("{}@{}", source.name, snapshot.name),
            .size_bytes = member.size_bytes,
            .shard = source.shard,
            .branch = member.branch,
            .generation = snapshot.generation};
}

std::vector<OwnedView> Catalog::list_views() const {
    std::vector<OwnedView> views;
    views.reserve(volumes.size() + recoverable_volumes.size() + snapshots.get_member_count());
    for (const auto& [id, volume] : volumes) views.push_back({volume.get_view(), id});
    for (const auto& deleted : recoverable_volumes) views.push_back({deleted.volume.get_view(), deleted.volume.id});
    for (const Snapshot& snapshot : snapshots.get_entries()) {
        for (const auto& member : snapshot.members)
            views.push_back({{member.branch, snapshot.generation}, member.volume});
    }
    return views;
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
