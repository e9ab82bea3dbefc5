#include "io/heap.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

namespace vdarray {
namespace {

size_t count_resident_bytes(MutableByteSpan range) {
    const size_t page_size = ::sysconf(_SC_PAGESIZE);
    std::vector<uint8_t> page_flags(range.size() / page_size);
    EXPECT_EQ(::mincore(range.data(), range.size(), page_flags.data()), 0);
    return page_size * std::ranges::count_if(page_flags, [](uint8_t flags) { return (flags & 1) != 0; });
}

TEST(HeapTest, ReservationTouchesNoPage) {
    const MutableByteSpan heap = reserve_heap(64 * kMiB).value();
    EXPECT_EQ(count_resident_bytes(heap), 0);
}

TEST(HeapTest, PopulationKeepsTheContentsOfPagesInUse) {
    constexpr size_t kSize = 16 * kMiB;
    void* mapping = ::mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    ASSERT_NE(mapping, MAP_FAILED);
    const MutableByteSpan heap(static_cast<uint8_t*>(mapping), kSize);
    heap[3 * kMiB] = 7;
    EXPECT_EQ(populate_heap(heap), Status());
    EXPECT_EQ(count_resident_bytes(heap), kSize);
    EXPECT_EQ(heap[3 * kMiB], 7);
    ::munmap(mapping, kSize);
}

}  // namespace
}  // namespace vdarray
