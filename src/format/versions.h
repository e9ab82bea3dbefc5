// How the catalog names the contents of volumes, snapshots and clones. See docs/block-map.md.
#pragma once

#include <map>
#include <span>

#include "common/status.h"
#include "common/types.h"

namespace vdarray {

// Array-wide. The records of a shard after the marker of a generation have that generation, and a snapshot sees the
// records whose generation is below its own. Records before the first marker have generation 0.
using Generation = uint32_t;
constexpr Generation kHeadGeneration = 0;

// A branch is one line of writes. The first branch of a volume has the volume's id. A clone or a rollback starts a
// derived branch. A first branch and all that derive from it are a family, which has the id of the first branch.
constexpr BranchId kNoBranch{0};
constexpr BranchId kFirstDerivedBranchId{1U << 25};
constexpr BranchId kMaxBranchId{2 * to_number(kFirstDerivedBranchId) - 2};

constexpr BranchId get_first_branch(FamilyId family) { return BranchId{to_number(family)}; }
constexpr FamilyId get_first_branch_family(BranchId first_branch) { return FamilyId{to_number(first_branch)}; }

// A snapshot of a branch, or its writable head.
struct VolumeDataset {
    BranchId branch = kNoBranch;
    Generation generation = kHeadGeneration;

    bool is_head() const { return generation == kHeadGeneration; }
    auto operator<=>(const VolumeDataset&) const = default;
    VDARRAY_FIELDS(branch, generation)
};

// Of an array. It bounds the versions of one block, which must fit in one partition of a run.
constexpr size_t kMaxDatasetCount = 131072;

struct OwnedDataset {
    VolumeDataset dataset;
    VolumeId volume = 0;  // Only for reports.
};

struct SnapshotUsage {
    VolumeDataset dataset;
    uint64_t exclusive_bytes = 0;  // The stored bytes that no other dataset sees.

    VDARRAY_FIELDS(dataset, exclusive_bytes)
};

struct BranchTable {
    // `origin` is a snapshot whose marker is committed.
    Result<BranchId> add_branch(VolumeDataset origin);
    // Keeps the branches of `datasets` and their ancestors.
    void remove_unused_branches(std::span<const OwnedDataset> datasets);
    // For a catalog that replaces a lost, later one, which can have allocated up to `count` branches and generations.
    void skip_ids(uint32_t count);

    Generation next_generation = 1;
    BranchId next_branch_id = kFirstDerivedBranchId;
    std::map<BranchId, VolumeDataset> origins;      // Of the derived branches. The snapshots need not exist any more.
    std::map<BranchId, BranchId> skipped_branches;  // The exclusive end of each range, by its first id.

    VDARRAY_TAGGED_FIELDS(next_generation, next_branch_id, origins, skipped_branches)
};

class VersionTree;

}  // namespace vdarray
