#include "controller/data_path/shard_datasets.h"

#include <algorithm>

#include "store/manifest.h"
#include "store/version_tree.h"

namespace vdarray {
namespace {

std::set<FamilyId> list_families(const Catalog& catalog, ShardId shard) {
    std::set<FamilyId> families;
    const auto add_volume = [&](const Volume& volume) {
        if (volume.shard == shard) families.insert(catalog.version_tree->get_family(volume.get_dataset().branch));
    };
    for (const auto& [id, volume] : catalog.volumes) add_volume(volume);
    for (const RecoverableVolume& deleted : catalog.recoverable_volumes) add_volume(deleted.volume);
    return families;
}

std::vector<VolumeDataset> list_datasets(const VersionTree& tree, const std::set<FamilyId>& families) {
    std::vector<VolumeDataset> datasets;
    for (const FamilyId family : families) {
        const DatasetRange range = tree.get_family_datasets(family);
        for (const OwnedDataset& owned : tree.get_datasets().subspan(range.begin, range.get_count()))
            datasets.push_back(owned.dataset);
    }
    return datasets;
}

}  // namespace

ShardDatasets::ShardDatasets(const Root& root, const Catalog& catalog)
    : shard_(root.shard), retained_(root.checkpoint.retained_snapshots) {
    const Generation flushed_generation = get_checkpoint_generation(root.checkpoint);
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
        if (!snapshot.is_pending() && snapshot.generation > flushed_generation)
            unmarked_generations_.insert(snapshot.generation);
    }
}

const std::vector<VolumeDataset>& ShardDatasets::list_damaged_snapshots(const Catalog& catalog) const {
    if (std::exchange(listed_tree_, catalog.version_tree).lock() != catalog.version_tree) {
        damaged_snapshots_ = list_datasets(*catalog.version_tree, list_families(catalog, shard_));
        std::erase_if(damaged_snapshots_, [this](VolumeDataset dataset) { return !is_snapshot_damaged(dataset); });
    }
    return damaged_snapshots_;
}

void ShardDatasets::describe_checkpoint(Checkpoint& checkpoint, const Catalog& catalog, size_t max_size) {
    const VersionTree& tree = *catalog.version_tree;
    const std::set<FamilyId> families = list_families(catalog, shard_);
    // An earlier owner can have had a later catalog.
    std::vector<VolumeDataset> snapshots = retained_.list_snapshots();
    std::erase_if(snapshots, [&](VolumeDataset dataset) { return tree.can_resolve_dataset(dataset); });
    RetainedHeads heads;
    for (const VolumeDataset dataset : list_datasets(tree, families)) {
        if (!dataset.is_head() && !is_snapshot_damaged(dataset)) snapshots.push_back(dataset);
        if (dataset.is_head() && dataset.branch >= kFirstDerivedBranchId)
            heads.derived_branches.push_back(dataset.branch);
    }
    std::ranges::sort(heads.derived_branches);
    for (const FamilyId family : families) {
        const BranchId branch = get_first_branch(family);
        if (tree.find_dataset({branch}) == nullptr) heads.omitted_first_branches.push_back(branch);
    }
    if (const size_t size = encode(heads).size(); size <= max_size / 2) {
        checkpoint.retained_heads = std::move(heads);
        max_size -= size;
    }
    const Generation limit = std::min(get_checkpoint_generation(checkpoint) + 1, catalog.branches.next_generation);
    retained_ = RetainedSnapshots::make(snapshots, std::max(limit, retained_.generation_limit), max_size);
    checkpoint.retained_snapshots = retained_;
}

}  // namespace vdarray
