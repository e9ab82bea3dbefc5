#include "store/payload_arena.h"

#include <emmintrin.h>

#include "common/bytes.h"

namespace vdarray {
namespace {

constexpr size_t kSlabSize = 256 * kKiB;
constexpr size_t kMaxCopiedPayloadSize = 16 * kKiB;

// The next reader is a background thread, so the copy must not evict the worker's own data. `destination` and the size
// of `source` are aligned to 16 bytes.
void copy_bypassing_cache(ByteSpan source, uint8_t* destination) {
    for (size_t offset = 0; offset < source.size(); offset += sizeof(__m128i)) {
        _mm_stream_si128(reinterpret_cast<__m128i*>(destination + offset),
                         _mm_loadu_si128(reinterpret_cast<const __m128i*>(source.data() + offset)));
    }
    _mm_sfence();
}

}  // namespace

Buffer PayloadArena::store_payload(Buffer payload) {
    const size_t size = payload.size();
    if (size == 0 || size > kMaxCopiedPayloadSize || size % sizeof(__m128i) != 0) return payload;
    Buffer copy = take_slice(size);
    copy_bypassing_cache(payload, copy.data());
    return copy;
}

Buffer PayloadArena::allocate_payload(size_t size) {
    if (size > kMaxCopiedPayloadSize) return Buffer::allocate(size);
    Buffer payload = take_slice(size);
    prefetch_bytes(ByteSpan(slab_).subspan(used_size_, std::min(size, slab_.size() - used_size_)));
    return payload;
}

Buffer PayloadArena::take_slice(size_t size) {
    if (used_size_ + size > slab_.size()) {
        slab_ = Buffer::allocate(kSlabSize);
        used_size_ = 0;
    }
    return slab_.get_slice(std::exchange(used_size_, used_size_ + round_up(size, kCacheLineSize)), size);
}

std::vector<Buffer> PayloadArena::allocate_slabs(uint64_t total_size) {
    std::vector<Buffer> slabs;
    for (uint64_t size = 0; size < total_size; size += kSlabSize) {
        slabs.push_back(Buffer::allocate(std::min(kSlabSize, total_size)));
    }
    return slabs;
}

}  // namespace vdarray
