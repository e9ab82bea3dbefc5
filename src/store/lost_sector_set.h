#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "store/block.h"

namespace vdarray {

// The sectors whose latest record is an Operation::kLostWrite.
class LostSectorSet {
public:
    // Calls must be in the order of the records.
    void update_sectors(const VolumeRange& range, bool is_lost);
    // Ascending.
    std::vector<BranchId> list_branches() const;

private:
    absl::btree_map<BlockKey, SectorMask> blocks_;  // No mask is 0.
};

}  // namespace vdarray
