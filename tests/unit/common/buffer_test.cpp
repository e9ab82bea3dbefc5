#include "common/buffer.h"

#include <gtest/gtest.h>

#include <vector>

namespace vdarray {
namespace {

TEST(BufferTest, BlockSizedAndLargerAllocationsAreAligned) {
    std::vector<Buffer> buffers;
    for (size_t size = kBlockSize; size < 40 * kMiB; size += size / 10) {
        for (int count = 0; count < 3; ++count) {
            EXPECT_EQ(reinterpret_cast<uintptr_t>(buffers.emplace_back(Buffer::allocate(size)).data()) % kBlockSize, 0);
        }
    }
}

TEST(BufferTest, SliceKeepsTheAllocationAlive) {
    Buffer buffer = Buffer::allocate_zeroed(100);
    buffer.data()[10] = 7;
    const Buffer slice = buffer.get_slice(10, 1);
    EXPECT_TRUE(slice.is_shared());
    buffer = {};
    EXPECT_FALSE(slice.is_shared());
    EXPECT_EQ(slice.data()[0], 7);
}

}  // namespace
}  // namespace vdarray
