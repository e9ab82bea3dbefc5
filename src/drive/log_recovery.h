// Finds the writes that survived in a ring.
#pragma once

#include "drive/log_ring.h"

namespace vdarray {

using FragmentConsumer = Callback<const RecordHeader&, FragmentLocation>;

struct RecoveredRing {
    LogPosition head_position = 0;
    // kDataLoss if a write that had been durable is damaged, and the superblock does not yet record that.
    Status damage;
    uint32_t intact_fragment_count = 0;  // Set with `damage`.
    // The intact record headers in the writes that new or known corruption has damaged.
    std::vector<RecordHeader> salvaged_headers;
};

// Passes every intact fragment from `superblock.tail_position` onward to `consumer`, except those of unfinished writes.
// Covers these with fillers, unless it reports damage: then it changes nothing.
Task<RecoveredRing> recover_ring(LogRing& ring, const Superblock& superblock, FragmentConsumer consumer);

}  // namespace vdarray
