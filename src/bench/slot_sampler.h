#pragma once

#include <algorithm>
#include <vector>

#include "io/random.h"

namespace vdarray {

struct VolumeSlot {
    size_t volume_index = 0;
    uint64_t slot = 0;
};

// Numbers the slots of several volumes consecutively.
class SlotSampler {
public:
    void add_volume(uint64_t slot_count) { first_indexes_.push_back(get_slot_count() + slot_count); }
    uint64_t get_slot_count() const { return first_indexes_.back(); }

    VolumeSlot locate_slot(uint64_t index) const {
        const auto first = std::ranges::upper_bound(first_indexes_, index) - 1;
        return {static_cast<size_t>(first - first_indexes_.begin()), index - *first};
    }
    // A uniform choice among all slots gives each volume the same share of the traffic as of the working set.
    VolumeSlot draw_slot(Random& random) const { return locate_slot(random.generate_below(get_slot_count())); }

private:
    std::vector<uint64_t> first_indexes_ = {0};
};

}  // namespace vdarray
