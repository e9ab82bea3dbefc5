#include "controller/volume_deletion.h"

#include <ranges>

#include "controller/snapshot_edits.h"
#include "controller/volume_edits.h"

namespace vdarray {
namespace {

// Fractions of the pool's capacity. Purging starts before the pool is full, because a collection pass takes time. Below
// kMinPurgeLiveFraction, unmerged data is more likely to be overwrites than growth.
constexpr double kPurgeFraction = 0.83;
constexpr double kMinPurgeLiveFraction = 0.78;

std::optional<Volume> extract_recoverable_volume(Catalog& catalog, VolumeId id) {
    std::vector<RecoverableVolume>& deleted = catalog.recoverable_volumes;
    const auto entry = std::ranges::find(deleted, id, [](const RecoverableVolume& other) { return other.volume.id; });
    if (entry == deleted.end()) return std::nullopt;
    Volume volume = std::move(entry->volume);
    deleted.erase(entry);
    return volume;
}

void release_name(Catalog& catalog, const Volume& volume) {
    record_former_clients(catalog, volume);
    revoke_snapshots(catalog, [&](const Volume& snapshot) { return snapshot.name.starts_with(volume.name + '@'); });
}

}  // namespace

void delete_volume(Catalog& catalog, VolumeId id, uint64_t time_ms) {
    const Volume* volume = catalog.find_volume(id);
    if (volume == nullptr) return;
    release_name(catalog, *volume);
    catalog.recoverable_volumes.push_back({*volume, time_ms});
    catalog.volumes.erase(id);
    if (catalog.recoverable_volumes.size() > kMaxRecoverableVolumeCount) {
        purge_volume(catalog, catalog.recoverable_volumes.front().volume.id);
    }
}

void purge_volume(Catalog& catalog, VolumeId id) {
    if (const Volume* volume = catalog.find_volume(id)) {
        release_name(catalog, *volume);
    } else if (std::optional<Volume> deleted = extract_recoverable_volume(catalog, id)) {
        catalog.volumes[id] = *std::move(deleted);
    } else {
        return;
    }
    catalog.volumes.at(id).is_deleting = true;
    catalog.is_reclaiming_space = true;
    for (auto& [name, host] : catalog.hosts) std::erase(host.granted_volumes, id);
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

uint64_t get_bytes_to_purge(const PoolSpace& pool) {
    const SpaceUsage& usage = pool.usage;
    if (pool.capacity_bytes == 0 || usage.live_bytes < kMinPurgeLiveFraction * pool.capacity_bytes) return 0;
    const double excess_bytes =
        1.0 * usage.live_bytes + usage.unmerged_bytes - usage.released_bytes - kPurgeFraction * pool.capacity_bytes;
    return std::max(0.0, excess_bytes);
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
    volume.name = new_name;
    return {};
}

CatalogRemovals CatalogRemovals::collect(const Catalog& catalog) {
    CatalogRemovals removals;
    for (const auto& [id, volume] : catalog.volumes) {
        if (volume.is_deleting) removals.volumes.insert(id);
    }
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
        if (snapshot.state != SnapshotState::kDeleting) continue;
        for (const auto& member : snapshot.members) removals.snapshots.insert({member.branch, snapshot.generation});
    }
    return removals;
}

void CatalogRemovals::apply_to(Catalog& catalog) const {
    for (const VolumeId id : volumes) catalog.volumes.erase(id);
    edit_snapshots(catalog, [this](Snapshot& snapshot) {
        std::erase_if(snapshot.members, [&](const SnapshotMember& member) {
            return volumes.contains(member.volume) || (snapshot.state == SnapshotState::kDeleting &&
                                                       snapshots.contains({member.branch, snapshot.generation}));
        });
    });
    catalog.branches.remove_unused_branches(catalog.list_views());
}

}  // namespace vdarray
