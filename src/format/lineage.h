// What a restored array knows of the arrays that it descends from. See docs/formats/roots.md.
#pragma once

#include <array>

#include "common/types.h"

namespace vdarray {

// Constant for the life of an array. The default value is that of an array made by `array create`.
struct Lineage {
    static constexpr size_t kMaxSourceCount = 4;

    ArrayId origin_id = 0;  // The first ancestor, whose id stays in chunk checksums.
    Epoch first_epoch;      // The epoch of the restored roots.
    // The arrays whose prefixes hold the inherited strips, nearest ancestor first. Unused elements are 0.
    std::array<ArrayId, kMaxSourceCount> source_ids{};
    // Not 0 if a restore found the oldest part of this shard's block map lost. In a volume with a lower id, a block
    // that the map does not have is then unreadable instead of zero.
    VolumeId lost_map_volume_limit = 0;

    ArrayId get_origin_id(ArrayId array_id) const { return origin_id != 0 ? origin_id : array_id; }
    // True if an ancestor wrote `segment`.
    bool is_inherited(const SegmentId& segment) const { return segment.epoch < first_epoch; }

    bool operator==(const Lineage&) const = default;
    VDARRAY_TAGGED_FIELDS(origin_id, first_epoch, source_ids, lost_map_volume_limit)
};

}  // namespace vdarray
