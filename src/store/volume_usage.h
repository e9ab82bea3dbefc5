#pragma once

#include <algorithm>

#include "store/block.h"

namespace vdarray {

// The blocks of one volume, in a run or in a shard.
struct VolumeUsage {
    VolumeId volume = 0;
    uint64_t block_count = 0;
    uint64_t stored_bytes = 0;           // Of those blocks, after compression and without parity.
    uint64_t tombstone_block_count = 0;  // Only in a run.

    bool is_dropped() const { return tombstone_block_count == kMaxAddressableVolumeSize / kBlockSize; }
    VDARRAY_FIELDS(volume, block_count, stored_bytes, tombstone_block_count)
};

// `volumes` is ascending. Returns zero counts if it lacks `volume`.
inline VolumeUsage find_volume_usage(std::span<const VolumeUsage> volumes, VolumeId volume) {
    const auto usage = std::ranges::lower_bound(volumes, volume, {}, &VolumeUsage::volume);
    return usage != volumes.end() && usage->volume == volume ? *usage : VolumeUsage{volume};
}

}  // namespace vdarray
