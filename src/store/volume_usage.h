#pragma once

#include <algorithm>
#include <map>

#include "store/block.h"

namespace vdarray {

// The blocks that one volume sees, or in a run, all the versions of one family.
struct VolumeUsage {
    FamilyId get_family() const { return FamilyId{volume}; }  // Only in a run.

    VolumeId volume = 0;
    uint64_t block_count = 0;
    uint64_t stored_bytes = 0;           // Of those blocks, after compression and without parity.
    uint64_t tombstone_block_count = 0;  // Only in a run.
    bool is_dropped = false;  // Only in a run: no entry of the family in an older run counts, whatever its version.
    // Not in the volume list of a run: the stored bytes that the volume or its snapshots see, and no older volume does.
    uint64_t used_bytes = 0;

    VDARRAY_FIELDS(volume, block_count, stored_bytes, tombstone_block_count, kSinceVersion4, is_dropped, used_bytes)
};

using FamilyBlockCounts = std::map<FamilyId, uint64_t>;

// How the datasets of a family that is not plain share its blocks.
struct FamilyUsage {
    uint64_t fingerprint = 0;     // VersionTree::get_fingerprint when the count began.
    uint64_t snapshot_bytes = 0;  // The stored bytes that no head sees.
    std::map<VolumeId, VolumeUsage> volumes;
    std::map<VolumeDataset, uint64_t> exclusive_bytes;  // Of the snapshots that have any. See SnapshotUsage.

    VDARRAY_FIELDS(fingerprint, snapshot_bytes, volumes, exclusive_bytes)
};

using FamilyUsageMap = std::map<FamilyId, FamilyUsage>;

// `volumes` is ascending. Returns zero counts if it lacks `volume`.
inline VolumeUsage find_volume_usage(std::span<const VolumeUsage> volumes, VolumeId volume) {
    const auto usage = std::ranges::lower_bound(volumes, volume, {}, &VolumeUsage::volume);
    return usage != volumes.end() && usage->volume == volume ? *usage : VolumeUsage{volume};
}
inline VolumeUsage find_volume_usage(std::span<const VolumeUsage> run_volumes, FamilyId family) {
    return find_volume_usage(run_volumes, to_number(family));
}

}  // namespace vdarray
