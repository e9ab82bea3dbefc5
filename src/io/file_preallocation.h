#pragma once

#include "common/buffer.h"
#include "io/file_descriptor.h"

namespace vdarray {

// Allocates the first `size` bytes of `file`. Blocks.
Status preallocate_file(const FileDescriptor& file, uint64_t size, bool is_memory_backed);

// Returns a shared, writable mapping that is aligned for huge pages. `size` may exceed the size of `file`.
Result<Buffer> map_file_aligned(const FileDescriptor& file, uint64_t size);
// Allocates an aligned `range` of such a mapping of a tmpfs file, on huge pages where possible. Blocks.
Status populate_mapping(MutableByteSpan range);

}  // namespace vdarray
