#include "common/allocation_cache.h"

#include <gtest/gtest.h>

#include "common/buffer.h"

namespace vdarray {
namespace {

#ifdef VDARRAY_MIMALLOC

TEST(AllocationCache, ReturnsTheBlockThatWasFreedLast) {
    AllocationCache cache;
    for (const size_t size : {1UL, 100UL, 4088UL, 4 * kKiB, 4 * kKiB + 4, 256 * kKiB}) {
        Buffer first = Buffer::allocate_zeroed(size);
        Buffer second = Buffer::allocate_zeroed(size);
        const uint8_t* expected = first.data();
        second = {};
        first = {};
        EXPECT_EQ(Buffer::allocate(size).data(), expected) << size;
    }
}

TEST(AllocationCache, DoesNotKeepABufferThatTheKernelMayStillRead) {
    AllocationCache cache;
    Buffer::allocate(64 * kKiB).forbid_reuse();
    EXPECT_EQ(AllocationCache::take_block(64 * kKiB), nullptr);
}

TEST(AllocationCache, KeepsAtMostOneMebibyteOfEachSize) {
    AllocationCache cache;
    std::vector<Buffer> buffers(100);
    for (Buffer& buffer : buffers) buffer = Buffer::allocate(64 * kKiB);
    buffers.clear();
    size_t block_count = 0;
    for (; void* block = AllocationCache::take_block(64 * kKiB); ++block_count) std::free(block);
    EXPECT_EQ(block_count, 16);
}

#endif

TEST(AllocationCache, BuffersStayAlignedAfterObjectsOfTheirSizeWereFreed) {
    AllocationCache cache;
    for (size_t size = kBlockSize - 16; size <= kBlockSize + 16; ++size) ::operator delete(::operator new(size), size);
    EXPECT_EQ(AllocationCache::take_block(kBlockSize), nullptr);
    EXPECT_EQ(reinterpret_cast<uintptr_t>(Buffer::allocate(kBlockSize).data()) % kBlockSize, 0);
}

}  // namespace
}  // namespace vdarray
