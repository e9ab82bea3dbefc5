#include "restore/restorable_views.h"

#include <algorithm>

#include "controller/snapshot_edits.h"
#include "controller/volume_deletion.h"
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

// Returns the views of `catalog` whose blocks no shard can have freed by the time of `later_catalog`.
std::set<VolumeView> collect_retained_views(const Catalog& catalog, Catalog later_catalog) {
    finish_deletions(later_catalog);
    std::set<VolumeView> views;
    for (const auto& [view, volume] : later_catalog.list_views()) {
        // A rollback replaces a head with a snapshot.
        views.insert(view.generation < catalog.branches.next_generation ? view : VolumeView{view.branch});
    }
    return views;
}

// A clone of a snapshot that is later than its shard's checkpoint has its source's contents there. Returns such clones,
// unless no earlier volume has those contents, as after a purge of the source.
std::set<VolumeId> find_redundant_clones(const Catalog& catalog, std::span<const Generation> shard_generations) {
    const std::shared_ptr<const VersionTree> tree = make_version_tree(catalog);
    std::set<BranchId> restored_branches;
    std::map<VolumeId, BranchId> late_clone_branches;
    for (const auto& [id, volume] : collect_volumes(catalog)) {
        const Generation generation = shard_generations[volume.shard];
        const BranchId branch = tree->make_filter(volume.get_view())->find_visible_branch(generation);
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

}  // namespace

OmittedViews remove_unrestorable_views(Catalog& catalog, std::span<const Generation> shard_generations,
                                       Catalog later_catalog) {
    finish_deletions(catalog);
    const std::set<VolumeView> retained_views = collect_retained_views(catalog, std::move(later_catalog));
    const std::map<VolumeId, Volume> volumes = collect_volumes(catalog);
    OmittedViews omitted;
    edit_snapshots(catalog, [&](Snapshot& snapshot) {
        const auto is_restorable = [&](const SnapshotMember& member) {
            return snapshot.generation <= shard_generations[volumes.at(member.volume).shard] &&
                   retained_views.contains({member.branch, snapshot.generation});
        };
        if (snapshot.is_active() && std::ranges::all_of(snapshot.members, is_restorable)) return;
        if (snapshot.is_active()) omitted.snapshot_names.push_back(snapshot.name);
        revoke_snapshots(catalog, [&](const Volume& granted) { return granted.generation == snapshot.generation; });
        snapshot.members.clear();
    });
    const std::set<VolumeId> redundant_clones = find_redundant_clones(catalog, shard_generations);
    for (const auto& [id, volume] : volumes) {
        if (volume.is_deleting || (!redundant_clones.contains(id) && retained_views.contains(volume.get_view())))
            continue;
        omitted.volume_names.push_back(volume.name);
        purge_volume(catalog, id);
    }
    finish_deletions(catalog);
    return omitted;
}

}  // namespace vdarray
