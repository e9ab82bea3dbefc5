#include "catalog/volume_deletion.h"

#include <cmath>
#include <ranges>

#include "catalog/grant_edits.h"
#include "catalog/nbd_sessions.h"
#include "catalog/snapshot_edits.h"
#include "catalog/snapshot_locks.h"
#include "catalog/volume_edits.h"
#include "store/version_tree.h"

namespace vdarray {
namespace {

// Of the pool's capacity. Purging starts before the pool is full, because a collection pass takes time.
constexpr double kPurgeFraction = 0.83;
constexpr size_t kMaxRecentDeletionCount = 1024;

std::optional<Volume> extract_recoverable_volume(Catalog& catalog, VolumeId id) {
    std::vector<RecoverableVolume>& deleted = catalog.recoverable_volumes;
    const auto entry = std::ranges::find(deleted, id, [](const RecoverableVolume& other) { return other.volume.id; });
    if (entry == deleted.end()) return std::nullopt;
    Volume volume = std::move(entry->volume);
    deleted.erase(entry);
    return volume;
}

void start_deletion(Catalog& catalog, Volume& volume) {
    for (const auto& [hold_id, hold] : catalog.holds) {
        if (hold.state == HoldState::kPending) volume.pending_hold_ids.push_back(hold_id);
    }
    revoke_snapshots(catalog, [&](const Volume& snapshot) { return snapshot.name.starts_with(volume.name + '@'); });
}

}  // namespace

void delete_volume(Catalog& catalog, VolumeId id, uint64_t time_ms) {
    const Volume* volume = catalog.find_volume(id);
    if (volume == nullptr) return;
    start_deletion(catalog, catalog.volumes.at(id));
    if (catalog.recoverable_volumes.empty()) catalog.drive_capacity_bytes = 0;
    catalog.recoverable_volumes.push_back({*volume, time_ms});
    catalog.volumes.erase(id);
    if (catalog.recoverable_volumes.size() <= kMaxRecoverableVolumeCount) return;
    const std::set<VolumeId> locked_ids = list_locked_deleted_volumes(catalog, time_ms);
    for (const RecoverableVolume& deleted : catalog.recoverable_volumes) {
        if (deleted.volume.id != id && !locked_ids.contains(deleted.volume.id))
            return purge_volume(catalog, deleted.volume.id);
    }
}

void purge_volume(Catalog& catalog, VolumeId id) {
    if (catalog.find_volume(id) != nullptr) {
        start_deletion(catalog, catalog.volumes.at(id));
    } else if (std::optional<Volume> deleted = extract_recoverable_volume(catalog, id)) {
        catalog.volumes[id] = *std::move(deleted);
    } else {
        return;
    }
    catalog.volumes.at(id).is_deleting = true;
    catalog.is_reclaiming_space = true;
    catalog.persistent_reservations.erase(id);
    for (auto& [name, host] : catalog.hosts)
        revoke_volumes(catalog, host, [id](VolumeId other) { return other == id; });
    for (auto& [name, schedule] : catalog.schedules) {
        if (schedule.volumes) std::erase(*schedule.volumes, id);
    }
    std::erase_if(catalog.schedules, [](const auto& entry) { return entry.second.volumes == std::vector<VolumeId>(); });
}

std::vector<VolumeId> age_recoverable_volumes(Catalog& catalog) {
    std::vector<VolumeId> expired_ids;
    for (RecoverableVolume& deleted : catalog.recoverable_volumes) {
        if (std::chrono::minutes(++deleted.age_minutes) > kRecoveryPeriod) expired_ids.push_back(deleted.volume.id);
    }
    return expired_ids;
}

uint64_t get_purge_threshold_bytes(const PoolSpace& pool) { return std::llround(kPurgeFraction * pool.capacity_bytes); }

uint64_t get_bytes_to_purge(const PoolSpace& pool) {
    if (pool.capacity_bytes == 0) return 0;
    const SpaceUsage& usage = pool.usage;
    return usage.live_bytes - std::min(usage.live_bytes, get_purge_threshold_bytes(pool) + usage.released_bytes);
}

std::vector<VolumeId> select_volumes_to_purge(const Catalog& catalog, uint64_t needed_bytes, size_t min_count,
                                              UsedBytesGetter get_used_bytes, uint64_t time_ms) {
    const auto get_family = [&](const Volume& volume) {
        return catalog.version_tree->get_family(volume.get_dataset().branch);
    };
    std::map<FamilyId, size_t> family_sizes;
    uint64_t max_freed_bytes = 0;
    uint64_t kept_bytes = 0;  // Of the purged volumes that a pending hold keeps, which can take hours.
    for (const Volume* volume : list_volume_entries(catalog)) {
        if (volume->is_snapshot()) continue;
        ++family_sizes[get_family(*volume)];
        if (!volume->is_deleting) continue;
        (catalog.is_kept_for_hold(*volume) ? kept_bytes : max_freed_bytes) += get_used_bytes(*volume);
    }
    std::vector<VolumeId> ids;
    if (max_freed_bytes >= needed_bytes) return ids;
    uint64_t min_freed_bytes = max_freed_bytes;
    const std::set<VolumeId> locked_ids = list_locked_deleted_volumes(catalog, time_ms);
    for (const RecoverableVolume& deleted : catalog.recoverable_volumes) {
        const Volume& volume = deleted.volume;
        // The purge of this volume, and of all later ones, frees space no sooner than `kept_bytes`.
        if (catalog.is_kept_for_hold(volume)) {
            min_freed_bytes += kept_bytes;
            max_freed_bytes += std::exchange(kept_bytes, 0);
        }
        if (min_freed_bytes >= needed_bytes || (max_freed_bytes >= needed_bytes && ids.size() >= min_count)) break;
        if (locked_ids.contains(volume.id)) continue;
        ids.push_back(volume.id);
        max_freed_bytes += get_used_bytes(volume);
        if (family_sizes.at(get_family(volume)) == 1) min_freed_bytes += get_used_bytes(volume);
    }
    return ids;
}

Result<const RecoverableVolume*> get_recoverable_volume(const Catalog& catalog, const std::string& name,
                                                        std::optional<uint64_t> id) {
    for (const RecoverableVolume& deleted : std::views::reverse(catalog.recoverable_volumes)) {
        if (deleted.volume.name == name && id.value_or(deleted.volume.id) == deleted.volume.id) return &deleted;
    }
    return make_error(StatusCode::kNotFound,
                      "no deleted volume has the name {:?}{}, or it was purged; see `vdarray volume list --deleted`",
                      name, id ? fmt::format(" and the id {}", *id) : "");
}

Status undelete_volume(Catalog& catalog, const std::string& name, std::optional<uint64_t> id,
                       const std::string& new_name) {
    const Result<const RecoverableVolume*> deleted = get_recoverable_volume(catalog, name, id);
    RETURN_IF_ERROR(deleted.status());
    if (catalog.find_volume(new_name) != nullptr) {
        return make_error(StatusCode::kAlreadyExists,
                          "another volume has the name {}; rename that one, or choose a name with --as", new_name);
    }
    RETURN_IF_ERROR(check_new_volume_names(catalog, {new_name}));
    const VolumeId volume_id = (*deleted)->volume.id;
    Volume& volume = catalog.volumes[volume_id] = *extract_recoverable_volume(catalog, volume_id);
    volume.previous_name = std::exchange(volume.name, new_name);
    volume.was_undeleted = true;
    volume.pending_hold_ids.clear();
    // Each grant begins anew, so that the requests from before the deletion remain refused.
    for (auto& [host_name, host] : catalog.hosts) {
        if (!std::ranges::binary_search(host.granted_volumes, volume_id)) continue;
        RETURN_IF_ERROR(restart_grants(catalog, host, {volume_id}));
    }
    return {};
}

std::set<VolumeId> list_removable_volumes(const Catalog& catalog) {
    std::set<VolumeId> ids;
    for (const Volume* volume : list_volume_entries(catalog)) {
        if (volume->is_deleting && !catalog.is_kept_for_hold(*volume)) ids.insert(volume->id);
    }
    return ids;
}

std::vector<DeletedVolume> list_emptied_families(const Catalog& catalog, const std::set<VolumeId>& ids) {
    const std::shared_ptr<const VersionTree> tree = make_version_tree(catalog);
    std::map<FamilyId, ShardId> family_shards;
    std::set<FamilyId> remaining_families;
    for (const Volume* volume : list_volume_entries(catalog)) {
        if (volume->is_snapshot()) continue;
        const FamilyId family = tree->make_filter(volume->get_dataset())->get_family();
        if (ids.contains(volume->id)) {
            family_shards[family] = volume->shard;
        } else {
            remaining_families.insert(family);
        }
    }
    std::vector<DeletedVolume> families;
    for (const auto& [family, shard] : family_shards) {
        if (!remaining_families.contains(family)) families.push_back({to_number(family), shard});
    }
    return families;
}

std::set<VolumeDataset> list_deleted_snapshot_members(const Catalog& catalog) {
    std::set<VolumeDataset> members;
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
        if (snapshot.state != SnapshotState::kDeleting) continue;
        if (std::ranges::any_of(snapshot.pending_hold_ids, [&](HoldId id) { return catalog.is_hold_pending(id); }))
            continue;
        for (const SnapshotMember& member : snapshot.members) members.insert({member.branch, snapshot.generation});
    }
    return members;
}

void remove_volumes(Catalog& catalog, const std::set<VolumeId>& ids) {
    std::vector<DeletedVolume>& recent = catalog.recent_deletions;
    std::ranges::copy(list_emptied_families(catalog, ids), std::back_inserter(recent));
    recent.erase(recent.begin(), recent.end() - std::min(recent.size(), kMaxRecentDeletionCount));
    for (const VolumeId id : ids) {
        catalog.volumes.erase(id);
        catalog.granted_snapshots.erase(id);
    }
    const auto is_removed = [&](VolumeId id) { return ids.contains(id); };
    for (auto& [name, host] : catalog.hosts) {
        std::erase_if(host.granted_volumes, is_removed);
        std::erase_if(host.revoked_volumes, is_removed);
    }
    edit_snapshots(catalog, [&](Snapshot& snapshot) {
        std::erase_if(snapshot.members, [&](const SnapshotMember& member) { return ids.contains(member.volume); });
    });
    catalog.branches.remove_unused_branches(catalog.list_datasets());
    erase_sessions_of_removed_ids(catalog);
}

void remove_snapshot_members(Catalog& catalog, const std::set<VolumeDataset>& members) {
    edit_snapshots(catalog, [&](Snapshot& snapshot) {
        if (snapshot.state != SnapshotState::kDeleting) return;
        std::erase_if(snapshot.members, [&](const SnapshotMember& member) {
            return members.contains({member.branch, snapshot.generation});
        });
    });
    catalog.branches.remove_unused_branches(catalog.list_datasets());
    erase_sessions_of_removed_ids(catalog);
}

}  // namespace vdarray
