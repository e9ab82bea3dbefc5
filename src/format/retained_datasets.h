// Which snapshots and volumes a shard's checkpoint has the blocks of. A catalog that is older than the checkpoint, or
// that has outlived some of the shard's records, can list others, whose reads would return wrong data.
#pragma once

#include <map>
#include <vector>

#include "format/versions.h"

namespace vdarray {

struct RetainedSnapshots {
    // Lowers `generation_limit` until the encoded result has about `max_size` bytes at most.
    static RetainedSnapshots make(std::span<const VolumeDataset> snapshots, Generation generation_limit,
                                  size_t max_size);

    bool is_snapshot_omitted(VolumeDataset snapshot) const;
    std::vector<VolumeDataset> list_snapshots() const;

    Generation generation_limit = 0;  // The list can lack snapshots from this generation on.
    std::map<std::vector<BranchId>, std::vector<Generation>> generations_by_branches;  // Each vector is ascending.

    VDARRAY_TAGGED_FIELDS(generation_limit, generations_by_branches)
};

struct RetainedHeads {
    bool is_head_omitted(BranchId branch) const;

    std::vector<BranchId> derived_branches;        // Ascending.
    std::vector<BranchId> omitted_first_branches;  // Ascending. Of the families that have other datasets.
    BranchId branch_limit = kNoBranch;             // Nothing is known about the branches from this id on.

    VDARRAY_TAGGED_FIELDS(derived_branches, omitted_first_branches, branch_limit)
};

}  // namespace vdarray
