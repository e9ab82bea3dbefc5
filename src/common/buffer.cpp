#include "common/buffer.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>

#include "common/allocation_cache.h"
#include "common/assert.h"

namespace vdarray {
namespace {

void* allocate_aligned_blocks(size_t size) {
    if (void* bytes = AllocationCache::take_block(size)) return bytes;
#ifdef VDARRAY_MIMALLOC
    // These size classes are aligned already, and mimalloc 2.0 would add a block to each request for alignment.
    void* bytes = std::malloc(size);
    if (reinterpret_cast<uintptr_t>(bytes) % kBlockSize == 0) return bytes;
    std::free(bytes);
#endif
    return std::aligned_alloc(kBlockSize, size);
}

}  // namespace

Buffer Buffer::allocate(size_t size) {
    Buffer buffer;
    if (size == 0) return buffer;
    void* bytes = size >= kBlockSize ? allocate_aligned_blocks(round_up(size, kBlockSize)) : ::operator new(size);
    ASSERT_INVARIANT(bytes != nullptr, "cannot allocate size={}", size);
    buffer.data_ = static_cast<uint8_t*>(bytes);
    buffer.storage_ = new Storage{.bytes = buffer.data_, .size = size};
    buffer.size_ = size;
    return buffer;
}

Buffer Buffer::allocate_zeroed(size_t size) {
    Buffer buffer = allocate(size);
    std::ranges::fill(buffer, 0);
    return buffer;
}

Buffer Buffer::copy_from(ByteSpan bytes) {
    Buffer buffer = allocate(bytes.size());
    std::copy_n(bytes.data(), bytes.size(), buffer.data());
    return buffer;
}

Buffer Buffer::adopt_mapping(MutableByteSpan mapping) {
    Buffer buffer;
    buffer.storage_ = new Storage{.is_mapping = true, .bytes = mapping.data(), .size = mapping.size()};
    buffer.data_ = mapping.data();
    buffer.size_ = mapping.size();
    return buffer;
}

Buffer Buffer::get_slice(size_t offset, size_t length) const {
    ASSERT_INVARIANT(offset <= size_ && length <= size_ - offset, "offset={} length={} size={}", offset, length, size_);
    Buffer slice = *this;
    slice.data_ += offset;
    slice.size_ = length;
    return slice;
}

void Buffer::release_storage(Storage* storage) {
    if (storage->is_mapping) {
        ::munmap(storage->bytes, storage->size);
    } else if (storage->size < kBlockSize) {
        ::operator delete(storage->bytes, storage->size);
    } else if (!storage->is_reusable) {
        if (::sysconf(_SC_PAGESIZE) == kBlockSize) ::madvise(storage->bytes, storage->size, MADV_DONTNEED);
        std::free(storage->bytes);
    } else if (!AllocationCache::try_store_block(storage->bytes, round_up(storage->size, kBlockSize))) {
        std::free(storage->bytes);
    }
    delete storage;
}

}  // namespace vdarray
