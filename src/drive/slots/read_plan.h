#pragma once

#include "format/slot_entry.h"
#include "io/async_file.h"
#include "io/disk.h"
#include "io/semaphore.h"

namespace vdarray {

// Returns the concatenation of `ranges` of the strip that is stored in `slots`, or kOutOfRange. With `is_direct`, reads
// are aligned to kBlockSize, and nearby ranges share one. Each submitted read holds a permit of `submission_limit`.
Task<Result<Buffer>> read_slot_ranges(const AsyncFile& file, bool is_direct, std::span<const SlotEntry> slots,
                                      std::span<const ByteRange> ranges, Semaphore& submission_limit);

}  // namespace vdarray
