#pragma once

#include <vector>

#include "common/buffer.h"

namespace vdarray {

// Copies small payloads into large shared buffers. The worker can then reuse a request's buffer while it is in the
// CPU's cache, and the background thread that frees a memtable returns a few allocations to the worker's heap instead
// of two per record, each of which would cost the worker a cache miss.
class PayloadArena {
public:
    // Returns a buffer with the contents of `payload`.
    Buffer store_payload(Buffer payload);
    // Returns buffers of at least `total_size` bytes in all.
    static std::vector<Buffer> allocate_slabs(uint64_t total_size);

private:
    Buffer slab_;
    size_t used_size_ = 0;
};

}  // namespace vdarray
