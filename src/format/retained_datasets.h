// Which snapshots and volumes a shard's checkpoint has the blocks of. A catalog that is older than the checkpoint, or
// that has outlived some of the shard's records, can list others, whose reads would return wrong data.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "common/codec.h"
#include "format/versions.h"

namespace vdarray {

// A compressed list of datasets. See docs/formats/roots.md.
struct PackedDatasets {
    static PackedDatasets pack_datasets(std::vector<VolumeDataset> datasets);
    // Returns them in ascending order, or none if the list is malformed.
    std::vector<VolumeDataset> unpack_datasets() const;

    uint32_t uncompressed_size = 0;
    Bytes compressed_bytes;

    VDARRAY_FIELDS(uncompressed_size, compressed_bytes)
};

// Describes the whole snapshots from the end of the previous range up to `end_generation`.
struct SnapshotRange {
    Generation end_generation = 0;  // Exclusive.
    uint32_t checksum = 0;
    bool is_damaged = false;  // Each of its snapshots counts as damaged.

    VDARRAY_FIELDS(end_generation, checksum, is_damaged)
};

// From kSecondFeatureVersion, this replaces a list that has no room for every snapshot. See RetainedSnapshotIndex.
struct PackedSnapshots {
    Generation generation_limit = 0;
    PackedDatasets whole_snapshots;     // It can lack those from `generation_limit` on.
    std::vector<SnapshotRange> ranges;  // From `generation_limit` on.
    PackedDatasets damaged_snapshots;   // In `ranges`.
    // Of the catalog that `ranges` describes.
    uint64_t catalog_version = 0;
    BranchId skipped_branch_end = kNoBranch;  // Of the last entry of BranchTable::skipped_branches.

    VDARRAY_TAGGED_FIELDS(generation_limit, whole_snapshots, ranges, damaged_snapshots, catalog_version,
                          skipped_branch_end)
};

struct RetainedSnapshots {
    // Lowers `generation_limit` until the encoded result has about `max_size` bytes at most.
    static RetainedSnapshots make(std::span<const VolumeDataset> snapshots, Generation generation_limit,
                                  size_t max_size);

    // Omits `packed`.
    std::vector<VolumeDataset> list_snapshots() const;

    Generation generation_limit = 0;  // The list can lack snapshots from this generation on.
    std::map<std::vector<BranchId>, std::vector<Generation>> generations_by_branches;  // Each vector is ascending.
    std::optional<PackedSnapshots> packed;  // If it is present, the other members are empty.

    VDARRAY_TAGGED_FIELDS(generation_limit, generations_by_branches, packed)
};

struct RetainedHeads {
    RetainedHeads pack_branches() const;
    RetainedHeads unpack_branches() const;
    // Requires the result of unpack_branches().
    bool is_head_omitted(BranchId branch) const;

    std::vector<BranchId> derived_branches;        // Ascending.
    std::vector<BranchId> omitted_first_branches;  // Ascending. Of the families that have other datasets.
    BranchId branch_limit = kNoBranch;             // Nothing is known about the branches from this id on.
    // From kSecondFeatureVersion, these replace the other members if those have no room.
    std::optional<PackedDatasets> packed_branches;
    BranchId packed_branch_limit = kNoBranch;
    PackedDatasets damaged_heads;  // From kSecondFeatureVersion. The omitted ones that the catalog lists.

    VDARRAY_TAGGED_FIELDS(derived_branches, omitted_first_branches, branch_limit, packed_branches, packed_branch_limit,
                          damaged_heads)
};

}  // namespace vdarray
