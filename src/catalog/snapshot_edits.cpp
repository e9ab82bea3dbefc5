#include "catalog/snapshot_edits.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/chrono.h>

#include <algorithm>

#include "catalog/catalog_size.h"
#include "catalog/grant_edits.h"
#include "catalog/volume_edits.h"
#include "common/names.h"

namespace vdarray {
namespace {

// Rollbacks can exceed the limits by this fraction, so that they work on an array that has reached them.
constexpr size_t kUndoReserveDivisor = 8;

Status check_limits(const Catalog& catalog, size_t added_member_count, size_t max_count, size_t max_size) {
    const SnapshotTable& table = catalog.snapshots;
    if (table.get_member_count() + added_member_count > max_count) {
        return make_error(StatusCode::kResourceExhausted,
                          "{} more volume snapshots would exceed the limit of {}, as {} exist; delete some first",
                          added_member_count, max_count, table.get_member_count());
    }
    if (table.get_encoded_size() < max_size) return {};
    return make_error(StatusCode::kResourceExhausted,
                      "the snapshot table has reached its limit of {} bytes; delete some snapshots first", max_size);
}

Status check_name_is_unused(const Catalog& catalog, const std::string& name, const std::vector<VolumeId>& volumes) {
    RETURN_IF_ERROR(validate_name(name, "snapshot name"));
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
        if (snapshot.name != name || snapshot.state == SnapshotState::kDeleting) continue;
        for (const SnapshotMember& member : snapshot.members) {
            if (!std::ranges::binary_search(volumes, member.volume)) continue;
            return make_error(StatusCode::kAlreadyExists,
                              "snapshot {}@{} already exists; delete it, or choose another name",
                              catalog.volumes.at(member.volume).name, name);
        }
    }
    return {};
}

// A snapshot that has yet to be taken must not combine a replaced branch with later writes to its other members.
void move_pending_snapshots_to_current_branches(Catalog& catalog) {
    edit_snapshots(catalog, [&](Snapshot& snapshot) {
        if (snapshot.state != SnapshotState::kPending) return;
        bool has_moved = false;
        for (SnapshotMember& member : snapshot.members) {
            const Volume* volume = catalog.find_volume(member.volume);
            if (volume == nullptr || volume->get_dataset().branch == member.branch) continue;
            member = {volume->id, volume->get_dataset().branch, volume->size_bytes};
            has_moved = true;
        }
        if (has_moved) snapshot.generation = catalog.branches.next_generation++;
    });
}

Result<BranchId> add_branch(Catalog& catalog, VolumeDataset origin) {
    if (catalog.branches.origins.size() < kMaxDerivedBranchCount) return catalog.branches.add_branch(origin);
    return make_error(StatusCode::kResourceExhausted,
                      "the volumes and snapshots derive from {} clones and rollbacks, which is the limit; delete undo "
                      "snapshots, or copy the volumes with the longest history to new ones and purge them",
                      kMaxDerivedBranchCount);
}

Status add_clone(Catalog& catalog, const Volume& snapshot, const std::string& volume_name,
                 const std::string& volume_group) {
    const Result<BranchId> branch = add_branch(catalog, snapshot.get_dataset());
    RETURN_IF_ERROR(branch.status());
    return add_volume(catalog, {.name = volume_name,
                                .volume_group = volume_group,
                                .size_bytes = snapshot.size_bytes,
                                .shard = snapshot.shard,
                                .branch = *branch,
                                .origin_generation = snapshot.generation,
                                .origin_name = snapshot.name});
}

// An undeleted volume returns to its volume group, whose members must share `shard`.
Status check_volume_group_is_unused(const Catalog& catalog, const std::string& volume_group, ShardId shard) {
    if (get_volume_group_ids(catalog, volume_group).ok())
        return make_error(StatusCode::kAlreadyExists, "volume group {} already has volumes; choose another name",
                          volume_group);
    for (const RecoverableVolume& deleted : catalog.recoverable_volumes) {
        if (deleted.volume.volume_group != volume_group || deleted.volume.shard == shard) continue;
        return make_error(
            StatusCode::kAlreadyExists,
            "volume group {0} has the deleted volume {1}; choose another name, or run `vdarray volume purge {1}`",
            volume_group, deleted.volume.name);
    }
    return {};
}

Status make_separate_snapshots_error(const std::string& first, const std::string& second, const std::string& name) {
    return make_error(StatusCode::kFailedPrecondition, "{} and {} are separate snapshots; name each as VOLUME@{}",
                      first, second, name);
}

Status make_unknown_snapshot_error(const Catalog& catalog, const std::string& name) {
    const std::optional<SnapshotName> parts = SnapshotName::parse(name);
    if (!parts) {
        return make_error(StatusCode::kInvalidArgument,
                          "{:?} does not have the form VOLUME@SNAPSHOT; `vdarray snapshot list` shows the names", name);
    }
    RETURN_IF_ERROR(get_volume(catalog, parts->volume).status());
    return make_error(StatusCode::kNotFound, "snapshot {:?} does not exist; `vdarray snapshot list {}` shows the names",
                      name, parts->volume);
}

// The pending holds that keep `snapshot` after its deletion. A hold does not keep later scheduled snapshots, which
// would accumulate until they reach the limits.
std::vector<HoldId> list_including_holds(const Catalog& catalog, const Snapshot& snapshot) {
    std::vector<HoldId> ids;
    for (const auto& [id, hold] : catalog.holds) {
        if (snapshot.is_scheduled && snapshot.creation_time_ms > hold.creation_time_ms) continue;
        if (hold.state == HoldState::kPending) ids.push_back(id);
    }
    return ids;
}

}  // namespace

Result<std::vector<MemberReference>> resolve_snapshot_names(const Catalog& catalog,
                                                            const std::vector<std::string>& names) {
    const std::map<std::string_view, VolumeId> volume_ids = index_volume_names(catalog);
    std::vector<MemberReference> references(names.size());
    absl::flat_hash_map<std::string, std::multimap<VolumeId, size_t>> indexes_by_snapshot_name;
    for (size_t index = 0; index < names.size(); ++index) {
        const std::optional<SnapshotName> parts = SnapshotName::parse(names[index]);
        const auto id = parts ? volume_ids.find(parts->volume) : volume_ids.end();
        if (id == volume_ids.end()) return make_unknown_snapshot_error(catalog, names[index]);
        indexes_by_snapshot_name[parts->snapshot].emplace(id->second, index);
    }
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
        const auto indexes = indexes_by_snapshot_name.find(snapshot.name);
        if (indexes == indexes_by_snapshot_name.end() || !snapshot.is_active()) continue;
        for (const SnapshotMember& member : snapshot.members) {
            for (auto [entry, end] = indexes->second.equal_range(member.volume); entry != end; ++entry) {
                references[entry->second] = {&snapshot, &catalog.volumes.at(member.volume)};
            }
        }
    }
    const auto unknown = std::ranges::find(references, nullptr, &MemberReference::snapshot);
    if (unknown == references.end()) return references;
    return make_unknown_snapshot_error(catalog, names[unknown - references.begin()]);
}

Result<Volume> get_snapshot(const Catalog& catalog, const std::string& name) {
    if (std::optional<Volume> snapshot = catalog.find_snapshot(name)) return *std::move(snapshot);
    return make_unknown_snapshot_error(catalog, name);
}

Result<std::vector<Volume>> get_snapshot_members(const Catalog& catalog, const std::string& name) {
    if (SnapshotName::parse(name)) {
        Result<Volume> member = get_snapshot(catalog, name);
        RETURN_IF_ERROR(member.status());
        return std::vector{*std::move(member)};
    }
    std::vector<Volume> members;
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
        if (snapshot.name != name || !snapshot.is_active()) continue;
        for (const SnapshotMember& member : snapshot.members) {
            const Volume* source = catalog.find_volume(member.volume);
            if (source != nullptr) members.push_back(catalog.describe_member(snapshot, *source));
        }
    }
    if (members.empty()) {
        return make_error(StatusCode::kNotFound,
                          "snapshot {:?} does not exist; `vdarray snapshot list` shows the names", name);
    }
    if (members.front().generation == members.back().generation) return members;
    return make_separate_snapshots_error(members.front().name, members.back().name, name);
}

const Snapshot* find_requested_snapshot(const Catalog& catalog, VolumeId volume, const std::string& name) {
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
        if (snapshot.name == name && snapshot.state != SnapshotState::kDeleting && snapshot.find_member(volume)) {
            return &snapshot;
        }
    }
    return nullptr;
}

std::string make_time_suffix(uint64_t time_ms) {
    return fmt::format("-{:%Y%m%dT%H%M%S}Z", fmt::gmtime(static_cast<std::time_t>(time_ms / 1000)));
}

void edit_snapshots(Catalog& catalog, absl::FunctionRef<void(Snapshot&)> edit) {
    std::vector<Snapshot> snapshots = catalog.snapshots.get_entries();
    for (Snapshot& snapshot : snapshots) edit(snapshot);
    std::erase_if(snapshots, [](const Snapshot& snapshot) { return snapshot.members.empty(); });
    catalog.snapshots = SnapshotTable(std::move(snapshots));
}

Status check_snapshot_limits(const Catalog& catalog, size_t added_member_count) {
    return check_limits(catalog, added_member_count, kMaxVolumeSnapshotCount, kMaxSnapshotTableSize);
}

Snapshot make_pending_snapshot(Catalog& catalog, const std::string& name, const std::vector<VolumeId>& volumes,
                               uint64_t time_ms) {
    Snapshot snapshot{.generation = catalog.branches.next_generation++, .name = name, .creation_time_ms = time_ms};
    snapshot.members.reserve(volumes.size());
    for (const VolumeId id : volumes) {
        const Volume& volume = catalog.volumes.at(id);
        snapshot.members.push_back({id, volume.get_dataset().branch, volume.size_bytes});
    }
    return snapshot;
}

void add_snapshots(Catalog& catalog, std::vector<Snapshot> snapshots) {
    if (snapshots.empty()) return;
    const std::vector<Snapshot>& existing = catalog.snapshots.get_entries();
    snapshots.insert(snapshots.begin(), existing.begin(), existing.end());
    catalog.snapshots = SnapshotTable(std::move(snapshots));
}

Status request_snapshot(Catalog& catalog, const std::string& name, std::vector<VolumeId> volumes, uint64_t time_ms) {
    std::ranges::sort(volumes);
    const auto is_absent = [&](VolumeId id) { return catalog.find_volume(id) == nullptr; };
    if (volumes.empty() || std::ranges::any_of(volumes, is_absent) ||
        std::ranges::adjacent_find(volumes) != volumes.end()) {
        return make_error(StatusCode::kInvalidArgument, "snapshot {:?} needs one or more distinct, existing volumes",
                          name);
    }
    RETURN_IF_ERROR(check_name_is_unused(catalog, name, volumes));
    RETURN_IF_ERROR(check_snapshot_limits(catalog, volumes.size()));
    add_snapshots(catalog, {make_pending_snapshot(catalog, name, volumes, time_ms)});
    return check_provisioned_size(catalog, kSnapshotCatalogMargin);
}

void delete_snapshot_members(Catalog& catalog, const std::set<VolumeDataset>& datasets) {
    std::set<Generation> generations;
    for (const VolumeDataset& dataset : datasets) generations.insert(dataset.generation);
    std::vector<Snapshot> snapshots;
    snapshots.reserve(catalog.snapshots.get_entries().size() + generations.size());
    for (Snapshot snapshot : catalog.snapshots.get_entries()) {
        if (snapshot.is_active() && generations.contains(snapshot.generation)) {
            const auto is_deleted = [&](const SnapshotMember& member) {
                return datasets.contains({member.branch, snapshot.generation});
            };
            Snapshot deleted_part = snapshot;
            deleted_part.state = SnapshotState::kDeleting;
            deleted_part.labels.clear();
            deleted_part.pending_hold_ids = list_including_holds(catalog, snapshot);
            std::erase_if(deleted_part.members, std::not_fn(is_deleted));
            std::erase_if(snapshot.members, is_deleted);
            if (!deleted_part.members.empty()) snapshots.push_back(std::move(deleted_part));
        }
        if (!snapshot.members.empty()) snapshots.push_back(std::move(snapshot));
    }
    catalog.snapshots = SnapshotTable(std::move(snapshots));
    revoke_snapshots(catalog, [&](const Volume& snapshot) { return datasets.contains(snapshot.get_dataset()); });
}

Status delete_snapshot(Catalog& catalog, const std::string& name) {
    const Result<std::vector<Volume>> members = get_snapshot_members(catalog, name);
    RETURN_IF_ERROR(members.status());
    std::set<VolumeDataset> datasets;
    for (const Volume& member : *members) datasets.insert(member.get_dataset());
    delete_snapshot_members(catalog, datasets);
    return {};
}

void revoke_snapshots(Catalog& catalog, absl::FunctionRef<bool(const Volume&)> should_revoke) {
    std::set<VolumeId> ids;
    for (auto& [id, snapshot] : catalog.granted_snapshots) {
        if (snapshot.is_deleting || !should_revoke(snapshot)) continue;
        snapshot.is_deleting = true;
        ids.insert(id);
    }
    if (ids.empty()) return;
    for (auto& [name, host] : catalog.hosts)
        revoke_volumes(catalog, host, [&](VolumeId id) { return ids.contains(id); });
}

Status clone_snapshot(Catalog& catalog, const std::string& name, const std::string& volume_name) {
    const Result<Volume> snapshot = get_snapshot(catalog, name);
    RETURN_IF_ERROR(snapshot.status());
    RETURN_IF_ERROR(check_new_volume_names(catalog, {volume_name}));
    RETURN_IF_ERROR(add_clone(catalog, *snapshot, volume_name, /*volume_group=*/""));
    return check_provisioned_size(catalog);
}

Result<std::vector<std::string>> list_volume_group_snapshots(const Catalog& catalog, const std::string& volume_group,
                                                             const std::string& snapshot_name) {
    const Result<std::vector<VolumeId>> ids = get_volume_group_ids(catalog, volume_group);
    RETURN_IF_ERROR(ids.status());
    if (SnapshotName::parse(snapshot_name))
        return make_error(StatusCode::kInvalidArgument, "with --group, give the snapshot's name without VOLUME@");
    std::vector<std::string> names;
    std::set<Generation> generations;
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
        if (snapshot.name != snapshot_name || !snapshot.is_active()) continue;
        for (const SnapshotMember& member : snapshot.members) {
            if (!std::ranges::binary_search(*ids, member.volume)) continue;
            names.push_back(catalog.volumes.at(member.volume).name + '@' + snapshot_name);
            generations.insert(snapshot.generation);
        }
    }
    if (generations.size() == 1) return names;
    if (names.empty()) {
        return make_error(StatusCode::kNotFound,
                          "volume group {0} has no snapshot {1:?}; `vdarray snapshot list --group {0}` shows the names",
                          volume_group, snapshot_name);
    }
    return make_separate_snapshots_error(names.front(), names.back(), snapshot_name);
}

Status clone_volume_group(Catalog& catalog, const std::string& volume_group, const std::string& snapshot_name,
                          const std::string& new_volume_group) {
    RETURN_IF_ERROR(validate_name(new_volume_group, "group name"));
    const Result<std::vector<std::string>> names = list_volume_group_snapshots(catalog, volume_group, snapshot_name);
    RETURN_IF_ERROR(names.status());
    const Result<std::vector<MemberReference>> references = resolve_snapshot_names(catalog, *names);
    RETURN_IF_ERROR(references.status());
    std::vector<Volume> origins;
    std::vector<std::string> clone_names;
    for (const auto& [snapshot, source] : *references) {
        origins.push_back(catalog.describe_member(*snapshot, *source));
        clone_names.push_back(new_volume_group + '-' + source->name);
    }
    RETURN_IF_ERROR(check_volume_group_is_unused(catalog, new_volume_group, origins.front().shard));
    RETURN_IF_ERROR(check_new_volume_names(catalog, clone_names));
    for (size_t index = 0; index < origins.size(); ++index)
        RETURN_IF_ERROR(add_clone(catalog, origins[index], clone_names[index], new_volume_group));
    return check_provisioned_size(catalog);
}

Status roll_back_volumes(Catalog& catalog, const std::vector<std::string>& names, const std::string& undo_name,
                         uint64_t time_ms) {
    if (names.empty()) return make_error(StatusCode::kInvalidArgument, "a rollback needs one or more snapshots");
    const Result<std::vector<MemberReference>> references = resolve_snapshot_names(catalog, names);
    RETURN_IF_ERROR(references.status());
    std::map<VolumeId, Volume> targets;
    for (const auto& [snapshot, source] : *references) {
        if (targets.emplace(source->id, catalog.describe_member(*snapshot, *source)).second) continue;
        return make_error(StatusCode::kInvalidArgument, "volume {} is listed twice; give one snapshot of it",
                          source->name);
    }
    std::vector<VolumeId> volumes;
    volumes.reserve(targets.size());
    for (const auto& [id, snapshot] : targets) volumes.push_back(id);
    RETURN_IF_ERROR(check_name_is_unused(catalog, undo_name, volumes));
    RETURN_IF_ERROR(check_limits(catalog, volumes.size(),
                                 kMaxVolumeSnapshotCount + kMaxVolumeSnapshotCount / kUndoReserveDivisor,
                                 kMaxSnapshotTableSize + kMaxSnapshotTableSize / kUndoReserveDivisor));
    Snapshot undo_snapshot = make_pending_snapshot(catalog, undo_name, volumes, time_ms);
    undo_snapshot.state = SnapshotState::kPendingUndo;
    add_snapshots(catalog, {std::move(undo_snapshot)});
    for (const auto& [id, snapshot] : targets) {
        const Result<BranchId> branch = add_branch(catalog, snapshot.get_dataset());
        RETURN_IF_ERROR(branch.status());
        catalog.volumes.at(id).branch = *branch;
        catalog.volumes.at(id).size_bytes = snapshot.size_bytes;
        // A host can have the volume mounted even without a connection, and would write its cached data.
        RETURN_IF_ERROR(renew_namespace_ids(catalog, catalog.volumes.at(id)));
    }
    move_pending_snapshots_to_current_branches(catalog);
    return {};
}

std::string make_undo_name(const Catalog& catalog, uint64_t time_ms) {
    const std::string prefix = "undo" + make_time_suffix(time_ms);
    std::string name = prefix;
    for (int number = 2; std::ranges::count(catalog.snapshots.get_entries(), name, &Snapshot::name) > 0; ++number) {
        name = fmt::format("{}-{}", prefix, number);
    }
    return name;
}

}  // namespace vdarray
