#include "drive/slots/slot_table.h"

#include <gtest/gtest.h>

namespace vdarray {
namespace {

TEST(SlotTableTest, RecoversAMillionStrips) {
    constexpr uint64_t kStripCount = 1'000'000;
    constexpr uint32_t kSize = 8 * kMiB + kBlockSize;
    constexpr uint64_t kStripsPerRegion = get_data_area(0).size / kSize;
    const auto make_key = [](uint64_t number) {
        return StripKey{1, 2, static_cast<ShardId>(number % 16), {Epoch{1}, number}};
    };
    const auto make_extent = [](uint64_t number) {
        const uint64_t index = number * 7919 % kStripCount;  // A permutation, as slots are reused in no order.
        return Extent{get_data_area(index / kStripsPerRegion).offset + index % kStripsPerRegion * kSize, kSize};
    };
    SlotTable original;
    for (uint64_t number = 0; number < kStripCount; ++number) {
        original.add_entries({make_key(number), kSize}, std::array{make_extent(number)});
    }

    const std::clock_t start_time = std::clock();
    SlotTable table;
    for (size_t index = 0; index < original.get_block_count(); ++index) {
        ASSERT_EQ(table.load_blocks(index, original.encode_block(index)), Status());
    }
    ExtentSet free_space;
    for (size_t index = 0; index <= kStripCount / kStripsPerRegion; ++index)
        free_space.add_extent(get_data_area(index));
    table.recover_strips(free_space);
    RecordProperty("recovery_cpu_ms", static_cast<int>((std::clock() - start_time) * 1000 / CLOCKS_PER_SEC));

    for (uint64_t number = 0; number < kStripCount; number += 997) {
        ASSERT_EQ(table.find_slots(make_key(number)).at(0).get_extent(), make_extent(number));
        ASSERT_FALSE(free_space.contains_extent(make_extent(number)));
    }
}

}  // namespace
}  // namespace vdarray
