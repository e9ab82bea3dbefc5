#include "restore/restorable_datasets.h"

#include <algorithm>

#include "catalog/snapshot_edits.h"
#include "catalog/volume_deletion.h"
#include "common/names.h"
#include "controller/data_path/shard_datasets.h"
#include "store/manifest.h"
#include "store/version_tree.h"

namespace vdarray {
namespace {

void finish_deletions(Catalog& catalog) {
    remove_volumes(catalog, list_removable_volumes(catalog));
    remove_snapshot_members(catalog, list_deleted_snapshot_members(catalog));
}

std::map<VolumeId, Volume> collect_volumes(const Catalog& catalog) {
    std::map<VolumeId, Volume> volumes = catalog.volumes;
    for (const RecoverableVolume& deleted : catalog.recoverable_volumes) volumes[deleted.volume.id] = deleted.volume;
    return volumes;
}

// What one shard's checkpoint has of the catalog's datasets.
struct RetainedDatasets {
    RetainedSnapshotIndex snapshots;
    RetainedHeads heads;  // Empty unless the checkpoint is later than the catalog.
};

std::vector<RetainedDatasets> read_retained_datasets(const Catalog& catalog, std::span<const Checkpoint> checkpoints) {
    std::vector<RetainedDatasets> shards;
    for (const Checkpoint& checkpoint : checkpoints) {
        const bool has_later_heads = checkpoint.catalog_version > catalog.version && checkpoint.retained_heads;
        shards.push_back({make_snapshot_index(checkpoint, catalog, shards.size()),
                          has_later_heads ? checkpoint.retained_heads->unpack_branches() : RetainedHeads()});
    }
    return shards;
}

bool is_head_freed(const Catalog& catalog, const RetainedDatasets& retained, BranchId branch) {
    if (!retained.heads.is_head_omitted(branch)) return false;
    // A rollback replaces a head with a snapshot.
    return std::ranges::none_of(retained.snapshots.get_listed_snapshots(), [&](VolumeDataset snapshot) {
        return snapshot.branch == branch && snapshot.generation >= catalog.branches.next_generation;
    });
}

// A clone of a snapshot that is later than its shard's checkpoint has its source's contents there. Returns such clones,
// unless no earlier volume has those contents, as after a purge of the source.
std::set<VolumeId> find_redundant_clones(const Catalog& catalog, std::span<const Generation> shard_generations) {
    const std::shared_ptr<const VersionTree> tree = make_version_tree(catalog);
    std::set<BranchId> restored_branches;
    std::map<VolumeId, BranchId> late_clone_branches;
    for (const auto& [id, volume] : collect_volumes(catalog)) {
        const Generation generation = shard_generations[volume.shard];
        const BranchId branch = tree->make_filter(volume.get_dataset())->find_visible_branch(generation);
        if (volume.origin_generation > generation) {
            late_clone_branches[id] = branch;
        } else {
            restored_branches.insert(branch);
        }
    }
    std::set<VolumeId> ids;
    for (const auto& [id, branch] : late_clone_branches) {
        if (restored_branches.contains(branch)) ids.insert(id);
    }
    return ids;
}

void rename_duplicate_snapshots(Catalog& catalog) {
    std::set<std::string> used_names;
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) used_names.insert(snapshot.name);
    std::set<std::pair<VolumeId, std::string>> member_names;
    edit_snapshots(catalog, [&](Snapshot& snapshot) {
        if (!snapshot.is_active()) return;
        const std::string name = snapshot.name;
        const auto is_duplicate = [&](const SnapshotMember& member) {
            return member_names.contains({member.volume, name});
        };
        if (std::ranges::none_of(snapshot.members, is_duplicate)) {
            for (const SnapshotMember& member : snapshot.members) member_names.emplace(member.volume, name);
            return;
        }
        for (uint64_t number = 2; !used_names.insert(snapshot.name).second; ++number) {
            const std::string suffix = "-" + std::to_string(number);
            snapshot.name = name.substr(0, kMaxNameLength - suffix.size()) + suffix;
        }
        for (auto& [id, granted] : catalog.granted_snapshots) {
            if (granted.generation == snapshot.generation)
                granted.name = granted.name.substr(0, granted.name.find('@') + 1) + snapshot.name;
        }
    });
}

}  // namespace

void undelete_kept_snapshots(Catalog& catalog, HoldId id) {
    std::vector<Snapshot> snapshots;
    // A deletion of some members splits a snapshot into entries of one generation.
    std::map<Generation, size_t> active_indexes;
    for (Snapshot snapshot : catalog.snapshots.get_entries()) {
        if (std::ranges::count(snapshot.pending_hold_ids, id) > 0) snapshot.state = SnapshotState::kActive;
        snapshot.pending_hold_ids.clear();
        if (!snapshot.is_active() || active_indexes.emplace(snapshot.generation, snapshots.size()).second) {
            snapshots.push_back(std::move(snapshot));
            continue;
        }
        Snapshot& merged = snapshots[active_indexes.at(snapshot.generation)];
        merged.members.insert(merged.members.end(), snapshot.members.begin(), snapshot.members.end());
        std::ranges::sort(merged.members, {}, &SnapshotMember::volume);
        merged.lock_end_time_ms = std::max(merged.lock_end_time_ms, snapshot.lock_end_time_ms);
    }
    catalog.snapshots = SnapshotTable(std::move(snapshots));
    rename_duplicate_snapshots(catalog);
}

OmittedDatasets remove_unrestorable_datasets(Catalog& catalog, std::span<const Checkpoint> checkpoints) {
    catalog.version_tree = make_version_tree(catalog);
    const std::vector<RetainedDatasets> retained = read_retained_datasets(catalog, checkpoints);
    finish_deletions(catalog);
    std::vector<Generation> shard_generations(checkpoints.size());
    std::ranges::transform(checkpoints, shard_generations.begin(), get_checkpoint_generation);
    const std::map<VolumeId, Volume> volumes = collect_volumes(catalog);
    OmittedDatasets omitted;
    edit_snapshots(catalog, [&](Snapshot& snapshot) {
        const auto is_restorable = [&](const SnapshotMember& member) {
            const ShardId shard = volumes.at(member.volume).shard;
            return snapshot.generation <= shard_generations[shard] &&
                   !retained[shard].snapshots.is_snapshot_omitted({member.branch, snapshot.generation});
        };
        if (snapshot.is_active() && std::ranges::all_of(snapshot.members, is_restorable)) return;
        if (snapshot.is_active()) omitted.snapshot_names.push_back(snapshot.name);
        revoke_snapshots(catalog, [&](const Volume& granted) { return granted.generation == snapshot.generation; });
        snapshot.members.clear();
    });
    const std::set<VolumeId> redundant_clones = find_redundant_clones(catalog, shard_generations);
    for (const auto& [id, volume] : volumes) {
        const bool is_freed = is_head_freed(catalog, retained[volume.shard], volume.get_dataset().branch);
        if (volume.is_deleting || (!is_freed && !redundant_clones.contains(id))) continue;
        if (is_freed) omitted.freed_volume_names.push_back(volume.name);
        omitted.volume_names.push_back(volume.name);
        purge_volume(catalog, id);
    }
    finish_deletions(catalog);
    return omitted;
}

}  // namespace vdarray
