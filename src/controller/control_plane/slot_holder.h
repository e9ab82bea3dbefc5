// The node that has one slot of the array.
#pragma once

#include "format/topology.h"

namespace vdarray {

struct SlotHolder {
    DriveNodeConfig node;
    uint32_t generation = 0;    // See DriveSlot.
    ArrayId array_id = 0;       // 0 if it is unknown.
    bool is_tentative = false;  // It is from a catalog that can be uncommitted.
};

inline void set_slot_holder(Topology& topology, size_t index, const SlotHolder& holder) {
    topology.drives[index] = holder.node;
    if (holder.generation == topology.get_slot_generation(index)) return;
    topology.slot_generations.resize(topology.drives.size());
    topology.slot_generations[index] = holder.generation;
    std::erase(topology.evicted_drives, index);
}

}  // namespace vdarray
