#include "catalog/catalog.h"

#include <isa-l/crc64.h>

#include <algorithm>

#include "common/bytes.h"
#include "common/checksum.h"
#include "common/unix_time.h"
#include "store/block.h"
#include "store/version_tree.h"

namespace vdarray {
namespace {

// The key of Volume::client_generations under which format version 3 stored the next hold id at the deletion.
constexpr const char* kHoldIdLimitKey = "";

constexpr std::string_view kReadOnlyErrorPrefix = "the catalog is read-only: ";

// A catalog of version 1 has no header, and starts with its array id, which is never 0.
struct CatalogHeader {
    static constexpr size_t kEncodedSize = 9;

    ArrayId zero = 0;
    uint8_t format_version = kFormatVersion;

    VDARRAY_FIELDS(zero, format_version)
};

// No two hosts share an NQN or an address.
HostAccess find_host_access(const Catalog& catalog, const HostKey& key, const std::string& name_hint,
                            const auto& is_matching_name) {
    const bool is_trusted = key.is_loopback && !catalog.access_rules.is_loopback_restricted;
    if (is_trusted && !key.has_nqn) return {.is_unrestricted = true};
    const auto is_matching_host = [&](const auto& entry) {
        const Host& host = entry.second;
        return key.has_nqn ? is_matching_name(host.nqn) : std::ranges::any_of(host.addresses, is_matching_name);
    };
    auto entry = catalog.hosts.find(name_hint);
    if (entry == catalog.hosts.end() || !is_matching_host(*entry))
        entry = std::ranges::find_if(catalog.hosts, is_matching_host);
    if (entry == catalog.hosts.end()) return {.is_unrestricted = is_trusted};
    return {entry->second.granted_volumes, false, entry->first, &entry->second};
}

// Format version 3 stores an unconfirmed revocation among the grants, with bit 31 set in its volume id.
void convert_flagged_revocations(Catalog& catalog) {
    constexpr VolumeId kFlag = VolumeId{1} << 31;
    for (auto& [name, host] : catalog.hosts) {
        for (const VolumeId id : std::exchange(host.granted_volumes, {}))
            ((id & kFlag) != 0 ? host.revoked_volumes : host.granted_volumes).push_back(id & ~kFlag);
        for (const VolumeId id : host.revoked_volumes) {
            if (const auto entry = catalog.volumes.find(id); entry != catalog.volumes.end())
                entry->second.has_revoked_grant = true;
        }
    }
}

bool is_topology_well_formed(const Topology& topology, size_t shard_count) {
    if (topology.drives.empty()) return true;
    const size_t drive_group_count = topology.get_drive_group_count();
    return topology.drives.size() % kDriveGroupSize == 0 && topology.original_drive_group_count > 0 &&
           topology.original_drive_group_count <= drive_group_count && topology.logs.size() == shard_count &&
           std::ranges::all_of(topology.evicted_drives, [&](size_t drive) { return drive < topology.drives.size(); }) &&
           std::ranges::all_of(topology.logs,
                               [&](const LogLocation& log) { return log.drive_group < drive_group_count; });
}

// VersionTree needs the origin of every derived branch, and each origin before the branches that derive from it.
bool are_branches_well_formed(const Catalog& catalog) {
    const std::map<BranchId, VolumeDataset>& origins = catalog.branches.origins;
    const auto is_known = [&](BranchId id) { return id < kFirstDerivedBranchId || origins.contains(id); };
    for (const auto& [id, origin] : origins) {
        if (id < kFirstDerivedBranchId || origin.branch >= id || !is_known(origin.branch)) return false;
    }
    return std::ranges::all_of(catalog.list_datasets(),
                               [&](const OwnedDataset& owned) { return is_known(owned.dataset.branch); });
}

void convert_hold_id_limits(Catalog& catalog) {
    for (auto& [id, volume] : catalog.volumes) {
        const auto entry = volume.client_generations.extract(kHoldIdLimitKey);
        if (!entry) continue;
        for (const auto& [hold_id, hold] : catalog.holds) {
            if (hold_id < entry.mapped()) volume.pending_hold_ids.push_back(hold_id);
        }
    }
}

}  // namespace

uint64_t hash_host_name(std::string_view name) {
    return std::max<uint64_t>(crc64_ecma_refl(0, get_text_bytes(name).data(), name.size()), 1);
}

std::string make_key_identity(std::string_view host_name, HostSecretId id) {
    return fmt::format("{}.{}", host_name, id);
}

HostKey make_host_key(const HostIdentity& identity) {
    return {.name_hash = hash_host_name(identity.nqn.empty() ? identity.address : identity.nqn),
            .has_nqn = !identity.nqn.empty(),
            .is_loopback = identity.address.starts_with("127.") || identity.address == "::1"};
}

std::string get_bucket_location(const Config& config) {
    return fmt::format("{}/{}", config.object_store.endpoint, config.object_store.bucket);
}

Status make_read_only_catalog_error(std::string_view cause) {
    return make_error(StatusCode::kUnavailable, "{}{}", kReadOnlyErrorPrefix, cause);
}

bool is_read_only_catalog_error(const Status& status) {
    return absl::IsUnavailable(status) && get_message(status).starts_with(kReadOnlyErrorPrefix);
}

// Checks the values that are used as indexes or divisors. A restore takes them from the bucket.
Status validate_catalog(const Catalog& catalog) {
    const auto make_range_error = [&](std::string_view field) {
        return make_error(StatusCode::kDataLoss, "the catalog with shard_count={} has a value out of range in {}",
                          catalog.shard_count, field);
    };
    if (catalog.shard_count == 0 || catalog.shard_count > kMaxShardCount) return make_range_error("shard_count");
    const auto is_in_range = [&](const Volume& volume) {
        return volume.id <= kMaxAddressableVolumeId && volume.shard < catalog.shard_count &&
               volume.size_bytes <= kMaxAddressableVolumeSize;
    };
    for (const auto& [id, volume] : catalog.volumes) {
        if (volume.id != id || !is_in_range(volume)) return make_range_error("volumes");
    }
    for (const auto& [id, snapshot] : catalog.granted_snapshots) {
        if (snapshot.id != id || !is_in_range(snapshot)) return make_range_error("granted_snapshots");
    }
    if (!std::ranges::all_of(catalog.recoverable_volumes, is_in_range, &RecoverableVolume::volume))
        return make_range_error("recoverable_volumes");
    if (catalog.snapshots.is_malformed()) return make_range_error("snapshots");
    if (!are_branches_well_formed(catalog)) return make_range_error("branches");
    for (const DeletedVolume& volume : catalog.recent_deletions) {
        if (volume.shard >= catalog.shard_count) return make_range_error("recent_deletions");
    }
    return is_topology_well_formed(catalog.topology, catalog.shard_count) ? Status() : make_range_error("topology");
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
    Result<Catalog> catalog = header->zero != 0
                                  ? decode<Catalog>(bytes, 1)
                                  : decode<Catalog>(bytes.subspan(CatalogHeader::kEncodedSize), header->format_version);
    RETURN_IF_ERROR(catalog.status());
    RETURN_IF_ERROR(validate_catalog(*catalog));
    if (header->format_version == kSinceVersion3.version) convert_hold_id_limits(*catalog);
    if (header->zero == 0 && header->format_version < kSinceVersion4.version) convert_flagged_revocations(*catalog);
    return catalog;
}

std::string Hold::get_qualified_name() const { return name + "@" + format_unix_time(creation_time_ms); }

std::vector<ArrayId> Catalog::list_conflicting_arrays() const {
    if (inherited_host_visible_id == 0) return {};
    std::vector<ArrayId> ids = restore.conflicting_ids;
    for (const ArrayId id : {inherited_host_visible_id, restore.source_id}) {
        if (id != 0 && id != array_id && std::ranges::count(ids, id) == 0) ids.push_back(id);
    }
    return ids;
}

std::optional<SnapshotName> SnapshotName::parse(std::string_view name) {
    const size_t separator = name.find('@');
    if (separator == std::string_view::npos) return std::nullopt;
    return SnapshotName{std::string(name.substr(0, separator)), std::string(name.substr(separator + 1))};
}

std::shared_ptr<const VersionTree> make_version_tree(const Catalog& catalog) {
    return std::make_shared<const VersionTree>(catalog.branches, catalog.next_volume_id, catalog.list_datasets());
}

VolumeId Volume::get_attachment_id() const {
    constexpr VolumeId kSnapshotFlag = 1U << 31;
    return is_snapshot() ? kSnapshotFlag | compute_crc32c(get_object_bytes(get_dataset())) : id;
}

bool HostAccess::is_volume_visible(VolumeId id) const {
    return is_unrestricted || std::ranges::binary_search(granted_volumes, id);
}

uint64_t Host::get_grant_version(VolumeId id) const {
    const auto next_entry = grant_versions.upper_bound(id);
    return next_entry == grant_versions.begin() ? 0 : std::prev(next_entry)->second;
}

bool HostAccess::is_volume_visible_since(VolumeId id, uint64_t catalog_version) const {
    return is_unrestricted || (is_volume_visible(id) && host->get_grant_version(id) <= catalog_version);
}

bool Catalog::is_kept_for_hold(const Volume& volume) const {
    return std::ranges::any_of(volume.pending_hold_ids, [this](HoldId id) { return is_hold_pending(id); });
}

bool Catalog::has_pending_hold() const {
    return std::ranges::any_of(holds, [](const auto& entry) { return entry.second.state == HoldState::kPending; });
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
    return entry != granted_snapshots.end() && !entry->second.is_deleting ? &entry->second : find_volume(id);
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

std::optional<Volume> Catalog::find_snapshot(VolumeDataset dataset) const {
    for (const Snapshot& snapshot : snapshots.get_entries()) {
        if (snapshot.generation != dataset.generation || !snapshot.is_active()) continue;
        const auto member = std::ranges::find(snapshot.members, dataset.branch, &SnapshotMember::branch);
        const Volume* source = member != snapshot.members.end() ? find_volume(member->volume) : nullptr;
        if (source != nullptr) return describe_member(snapshot, *source);
    }
    return std::nullopt;
}

Volume Catalog::describe_member(const Snapshot& snapshot, const Volume& source) const {
    const SnapshotMember& member = *snapshot.find_member(source.id);
    for (const auto& [id, granted] : granted_snapshots) {
        if (!granted.is_deleting && granted.get_dataset() == VolumeDataset{member.branch, snapshot.generation})
            return granted;
    }
    return {.id = source.id,
            .name = fmt::format("{}@{}", source.name, snapshot.name),
            .size_bytes = member.size_bytes,
            .shard = source.shard,
            .branch = member.branch,
            .generation = snapshot.generation};
}

std::vector<OwnedDataset> Catalog::list_datasets() const {
    std::vector<OwnedDataset> datasets;
    datasets.reserve(volumes.size() + recoverable_volumes.size() + snapshots.get_member_count());
    for (const auto& [id, volume] : volumes) datasets.push_back({volume.get_dataset(), id});
    for (const auto& deleted : recoverable_volumes)
        datasets.push_back({deleted.volume.get_dataset(), deleted.volume.id});
    for (const Snapshot& snapshot : snapshots.get_entries()) {
        for (const auto& member : snapshot.members)
            datasets.push_back({{member.branch, snapshot.generation}, member.volume});
    }
    return datasets;
}

AccessRules Catalog::select_access_rules(const Config& config) const {
    if (!has_access_rules || is_local_array(config)) return {};
    return {.is_secret_required = !config.hosts.allow_unauthenticated,
            .is_loopback_restricted = !config.hosts.allow_unrestricted_loopback};
}

HostAccess Catalog::resolve_host_access(const HostIdentity& identity) const {
    const std::string& expected_name = identity.nqn.empty() ? identity.address : identity.nqn;
    return find_host_access(*this, make_host_key(identity), identity.name_hint,
                            [&](const std::string& name) { return name == expected_name; });
}

HostAccess Catalog::resolve_host_key(const HostKey& key) const {
    return find_host_access(*this, key, {},
                            [&](const std::string& name) { return hash_host_name(name) == key.name_hash; });
}

bool Catalog::is_volume_visible(const Volume& volume, const HostIdentity& identity) const {
    return resolve_host_access(identity).is_volume_visible(volume.id);
}

}  // namespace vdarray
