// Finds the writes that survived in a ring.
#pragma once

#include "drive/log_ring.h"

namespace vdarray {

using FragmentConsumer = Callback<const RecordHeader&, FragmentLocation>;

// Passes the fragments of every intact write from `superblock.tail_position` onward to `consumer`, covers unfinished
// writes between them with fillers, and returns the end of the last intact write. Returns kDataLoss if a write that
// had been durable is damaged; the caller then discards what `consumer` received.
Task<Result<LogPosition>> recover_ring(LogRing& ring, const Superblock& superblock, FragmentConsumer consumer);

}  // namespace vdarray
