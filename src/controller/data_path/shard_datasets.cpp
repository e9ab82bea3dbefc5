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

RetainedSnapshotIndex make_snapshot_index(const Checkpoint& checkpoint, const Catalog& catalog, ShardId shard) {
    if (!checkpoint.retained_snapshots.packed) return {checkpoint.retained_snapshots, catalog, {}};
    return {checkpoint.retained_snapshots, catalog,
            list_datasets(*catalog.version_tree, list_families(catalog, shard))};
}

ShardDatasets::ShardDatasets(const Root& root, const Catalog& catalog)
    : shard_(root.shard),
      retained_(
          std::make_shared<RetainedSnapshotIndex>(make_snapshot_index(root.get_latest_checkpoint(), catalog, shard_))) {
    const Generation flushed_generation = get_checkpoint_generation(root.get_latest_checkpoint());
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
        if (!snapshot.is_pending() && snapshot.generation > flushed_generation)
            unmarked_generations_.insert(snapshot.generation);
    }
    const std::optional<RetainedHeads>& stored_heads = root.get_latest_checkpoint().retained_heads;
    if (!stored_heads) return;
    const RetainedHeads heads = stored_heads->unpack_branches();
    const VersionTree& tree = *catalog.version_tree;
    for (const VolumeDataset dataset : list_datasets(tree, list_families(catalog, shard_))) {
        if (dataset.is_head() && heads.is_head_omitted(dataset.branch)) damaged_heads_.insert(dataset.branch);
    }
    if (damaged_heads_.empty()) return;
    // The undo snapshot of a lost rollback has the blocks of the head that it replaced.
    const std::vector<VolumeDataset> known_damaged_heads = heads.damaged_heads.unpack_datasets();
    for (const VolumeDataset snapshot : retained_->get_listed_snapshots()) {
        if (tree.find_dataset(snapshot) == nullptr &&
            !std::ranges::binary_search(known_damaged_heads, VolumeDataset{snapshot.branch}))
            damaged_heads_.erase(snapshot.branch);
    }
}

const std::vector<VolumeDataset>& ShardDatasets::list_damaged_datasets(const Catalog& catalog) const {
    if (std::exchange(listed_tree_, catalog.version_tree).lock() != catalog.version_tree) {
        damaged_datasets_ = list_datasets(*catalog.version_tree, list_families(catalog, shard_));
        std::erase_if(damaged_datasets_, [this](VolumeDataset dataset) { return !is_dataset_damaged(dataset); });
    }
    return damaged_datasets_;
}

void ShardDatasets::describe_checkpoint(Checkpoint& checkpoint, const Catalog& catalog, size_t max_size) {
    const VersionTree& tree = *catalog.version_tree;
    if (std::exchange(families_catalog_version_, catalog.version) != catalog.version)
        families_ = list_families(catalog, shard_);
    // An earlier owner can have had a later catalog.
    std::vector<VolumeDataset> snapshots = retained_->get_listed_snapshots();
    std::erase_if(snapshots, [&](VolumeDataset dataset) { return tree.can_resolve_dataset(dataset); });
    RetainedHeads heads{.branch_limit = catalog.branches.next_branch_id};
    std::vector<VolumeDataset> damaged_snapshots;
    std::vector<VolumeDataset> damaged_heads;
    for (const VolumeDataset dataset : list_datasets(tree, families_)) {
        if (!dataset.is_head()) {
            (is_dataset_damaged(dataset) ? damaged_snapshots : snapshots).push_back(dataset);
        } else if (is_dataset_damaged(dataset)) {
            damaged_heads.push_back(dataset);
        } else if (dataset.branch >= kFirstDerivedBranchId) {
            heads.derived_branches.push_back(dataset.branch);
        }
    }
    std::ranges::sort(heads.derived_branches);
    for (const FamilyId family : families_) {
        const BranchId branch = get_first_branch(family);
        if (tree.find_dataset({branch}) == nullptr || damaged_heads_.contains(branch))
            heads.omitted_first_branches.push_back(branch);
    }
    if (catalog.feature_version >= kSecondFeatureVersion) {
        heads.damaged_heads = PackedDatasets::pack_datasets(std::move(damaged_heads));
        if (encode(heads).size() > max_size / 2) heads = heads.pack_branches();
    }
    if (const size_t size = encode(heads).size(); size <= max_size / 2) {
        checkpoint.retained_heads = std::move(heads);
        max_size -= size;
    }
    const Generation limit = std::min(get_checkpoint_generation(checkpoint) + 1, catalog.branches.next_generation);
    checkpoint.retained_snapshots =
        describe_snapshots(catalog, std::move(snapshots), std::move(damaged_snapshots),
                           std::max({limit, retained_->get_listed_generation_limit(),
                                     std::min(retained_->get_generation_limit(), catalog.branches.next_generation)}),
                           max_size);
    retained_ =
        std::make_shared<RetainedSnapshotIndex>(checkpoint.retained_snapshots, catalog, std::span<VolumeDataset>());
}

}  // namespace vdarray
