// Which volumes and snapshots see which versions of a block, as of one catalog. Immutable, and shared by all threads.
//
// The datasets are numbered depth-first, so those that descend from one version are consecutive. An id or a generation
// that the catalog has yet to allocate is unknown, and its versions are kept. A later catalog derives new datasets only
// from heads and snapshots that this one has or does not know, so an outdated tree keeps all that a later one needs.
// A family without datasets and a skipped branch are unknown too: only Operation::kDropVolume deletes a whole family.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <limits>
#include <memory>
#include <optional>
#include <vector>

#include "store/block_version.h"

namespace vdarray {

// Indexes into VersionTree::get_datasets().
struct DatasetRange {
    uint32_t begin = 0;
    uint32_t end = 0;

    uint32_t get_count() const { return end - begin; }
};

class VersionFilter;

class VersionTree : public std::enable_shared_from_this<VersionTree> {
public:
    // The fingerprint of a family that is unknown, or whose only dataset is the head of its first branch.
    static constexpr uint64_t kPlainFingerprint = 0;
    static constexpr Generation kNoLimit = std::numeric_limits<Generation>::max();

    // A snapshot, a derived branch or the head. Its datasets, and all later ones of the branch, see the generations
    // below `limit`.
    struct Cut {
        Generation limit = 0;
        uint32_t first_dataset = 0;
    };
    struct Branch {
        BranchId id = kNoBranch;
        FamilyId family{};
        Generation origin_generation = 0;  // No record of the branch has a lower one.
        uint32_t depth = 0;
        const Branch* parent = nullptr;
        const Branch* jump_target = nullptr;  // An ancestor. Any other is reached in logarithmically many steps.
        DatasetRange datasets;                // Including those of the descendants.
        std::vector<Cut> cuts;                // Ascending.
        uint64_t fingerprint = 0;             // Only in a first branch.
    };
    struct VersionScope {
        DatasetRange datasets;            // They see the version, unless they see a higher one.
        BlockVersion lowest_version = 0;  // The lowest one of the branch with the same datasets.
    };

    // Knows nothing.
    VersionTree() = default;
    VersionTree(const BranchTable& table, VolumeId next_volume_id, std::span<const OwnedDataset> datasets);
    VersionTree(const VersionTree&) = delete;

    // False if `dataset` needs a later catalog. The head of a first branch never does.
    bool can_resolve_dataset(VolumeDataset dataset) const {
        return dataset.branch < next_branch_id_ && dataset.generation < next_generation_;
    }
    const OwnedDataset* find_dataset(VolumeDataset dataset) const;
    // True if the catalog has allocated `dataset`, and does not have it.
    bool is_dataset_removed(VolumeDataset dataset) const;
    // Returns nullopt if the tree lacks the derived branch of `dataset`.
    std::optional<VersionFilter> make_filter(VolumeDataset dataset) const;
    // A branch that the tree lacks counts as a first branch.
    FamilyId get_family(BranchId branch) const;
    // Returns nullopt if the version is unknown.
    std::optional<VersionScope> find_scope(FamilyId family, BlockVersion version) const;

    std::span<const OwnedDataset> get_datasets() const { return datasets_; }
    DatasetRange get_family_datasets(FamilyId family) const;
    // Changes with the datasets of `family`.
    uint64_t get_fingerprint(FamilyId family) const;

private:
    void add_branches(const BranchTable& table, std::span<const OwnedDataset> datasets);
    void number_datasets(std::span<const OwnedDataset> datasets);
    uint64_t compute_fingerprint(const Branch& first_branch) const;
    const Branch* find_branch(BranchId id) const;
    Branch& get_branch(BranchId id);
    bool is_branch_skipped(BranchId id) const;

    VolumeId next_volume_id_ = 0;
    BranchId next_branch_id_ = kFirstDerivedBranchId;
    Generation next_generation_ = 1;
    std::map<BranchId, BranchId> skipped_branches_;
    std::vector<Branch> branches_;  // Ascending, so each follows its parent.
    absl::flat_hash_map<BranchId, Branch*> branches_by_id_;
    std::vector<OwnedDataset> datasets_;
    absl::flat_hash_set<BranchId> heads_;  // Spares each request the cache misses of find_dataset.
};

// The versions that one dataset sees.
class VersionFilter {
public:
    explicit VersionFilter(FamilyId family, Generation limit = VersionTree::kNoLimit,
                           std::shared_ptr<const VersionTree::Branch> derived_branch = nullptr)
        : family_(family), limit_(limit), derived_branch_(std::move(derived_branch)) {}

    FamilyId get_family() const { return family_; }
    // Returns the one branch whose records of `generation` are visible, or kNoBranch.
    BranchId find_visible_branch(Generation generation) const {
        if (generation >= limit_) return kNoBranch;
        if (!derived_branch_) return get_first_branch(family_);
        const VersionTree::Branch* branch = derived_branch_.get();
        while (generation < branch->origin_generation) {
            branch = generation < branch->jump_target->origin_generation ? branch->jump_target : branch->parent;
        }
        return branch->id;
    }
    bool is_visible(BlockVersion version) const {
        return find_visible_branch(get_version_generation(version)) == get_version_branch(version, family_);
    }

private:
    FamilyId family_;
    Generation limit_;
    std::shared_ptr<const VersionTree::Branch> derived_branch_;  // Null for a dataset of the first branch.
};

}  // namespace vdarray
