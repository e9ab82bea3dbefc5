#pragma once

#include "io/file_descriptor.h"

namespace vdarray {

// Allocates the first `size` bytes of `file`. Blocks.
Status preallocate_file(const FileDescriptor& file, uint64_t size, bool is_memory_backed);

}  // namespace vdarray
