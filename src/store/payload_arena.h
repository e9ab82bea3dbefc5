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
    // Returns uninitialized bytes, for a payload that is computed there and so needs no copy. Starts to load the next
    // call's bytes into the CPU's cache.
    Buffer allocate_payload(size_t size);
    // Returns buffers of at least `total_size` bytes in all.
    static std::vector<Buffer> allocate_slabs(uint64_t total_size);

private:
    Buffer take_slice(size_t size);

    Buffer slab_;
    size_t used_size_ = 0;
};

}  // namespace vdarray
