#pragma once

#include "common/buffer.h"

namespace vdarray {

// Returns incompressible bytes that depend only on `seed`.
Buffer make_random_buffer(size_t size, uint64_t seed);
Buffer join_buffers(std::span<const Buffer> buffers);

}  // namespace vdarray
