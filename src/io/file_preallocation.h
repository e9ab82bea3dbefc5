#pragma once

#include "io/file_descriptor.h"

namespace vdarray {

// Extends `file` from `old_size` to `new_size` bytes, all of them allocated, or else leaves it at `old_size`. Blocks.
Status preallocate_file(const FileDescriptor& file, uint64_t old_size, uint64_t new_size, bool is_memory_backed);

}  // namespace vdarray
