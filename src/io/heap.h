// Keeps page faults off the data path. Sanitizer builds use their own allocator, which these functions leave as it is.
#pragma once

#include "common/bytes.h"
#include "common/status.h"
#include "common/types.h"

namespace vdarray {

// Makes the allocator keep freed memory instead of returning it to the kernel, so that allocation causes no page faults
// in steady state. The resident size then stays at its peak. See journal/buffer-allocation.md.
void retain_freed_memory();

// Gives the allocator `size` bytes of huge pages, which it uses first. None is resident yet.
Result<MutableByteSpan> reserve_heap(uint64_t size);
// Makes `heap` resident from its start, and keeps its contents. Other threads may use it meanwhile.
Status populate_heap(MutableByteSpan heap);
// Reserves and populates. See journal/preallocation.md.
Status preallocate_heap(uint64_t size);

}  // namespace vdarray
