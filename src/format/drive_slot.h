// A drive's position in the array.
#pragma once

#include "common/types.h"

namespace vdarray {

constexpr uint16_t kSpareIndex = UINT16_MAX;

// The default value is that of a spare.
struct DriveSlot {
    uint16_t index = kSpareIndex;  // In Topology::drives.
    uint32_t generation = 0;       // The number of spares that the catalog has assigned to `index`.

    bool is_spare() const { return index == kSpareIndex; }
    bool operator==(const DriveSlot&) const = default;
    VDARRAY_FIELDS(index, generation)
};

}  // namespace vdarray
