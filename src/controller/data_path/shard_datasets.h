// Compares the catalog's datasets with what one shard has of them. See docs/recovery.md.
#pragma once

#include <set>

#include "catalog/catalog.h"
#include "controller/data_path/retained_snapshot_index.h"
#include "format/root.h"

namespace vdarray {

// Requires `catalog.version_tree`.
RetainedSnapshotIndex make_snapshot_index(const Checkpoint& checkpoint, const Catalog& catalog, ShardId shard);

// After a forced takeover, a snapshot is damaged if the log has lost its marker, or if the catalog predates its
// deletion. So is a volume whose branch the shard no longer retains, and each later snapshot of it.
class ShardDatasets {
public:
    ShardDatasets(const Root& root, const Catalog& catalog);

    // Call for each Operation::kMarker of the recovered log, before the other methods.
    void record_recovered_marker(Generation generation) { unmarked_generations_.erase(generation); }

    bool is_dataset_damaged(VolumeDataset dataset) const {
        if (dataset.is_head()) return damaged_heads_.contains(dataset.branch);
        return unmarked_generations_.contains(dataset.generation) || retained_->is_snapshot_omitted(dataset) ||
               (dataset.generation >= retained_->get_generation_limit() && damaged_heads_.contains(dataset.branch));
    }
    const std::vector<VolumeDataset>& list_damaged_datasets(const Catalog& catalog) const;
    // Sets the retained datasets of `checkpoint`, in about `max_size` bytes at most.
    void describe_checkpoint(Checkpoint& checkpoint, const Catalog& catalog, size_t max_size);

private:
    const ShardId shard_;
    std::shared_ptr<const RetainedSnapshotIndex> retained_;  // A local checkpoint copies this object.
    std::set<Generation> unmarked_generations_;  // Includes those of snapshots without a member in this shard.
    std::set<BranchId> damaged_heads_;
    mutable std::weak_ptr<const VersionTree> listed_tree_;
    mutable std::vector<VolumeDataset> damaged_datasets_;  // Of `listed_tree_`.
    // Cached, because a scan of the catalog's volumes misses the CPU's cache for each.
    std::set<FamilyId> families_;
    std::optional<uint64_t> families_catalog_version_;
};

}  // namespace vdarray
