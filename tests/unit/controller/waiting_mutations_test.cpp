#include "controller/data_path/scheduler/waiting_mutations.h"

#include <gtest/gtest.h>

#include <ctime>
#include <random>

namespace vdarray {
namespace {

Flow::Entry make_entry(uint64_t first_sector, uint64_t sector_count, uint64_t arrival_number) {
    IoRequest request{IoOperation::kZeroRange, 0, 1, first_sector * kSectorSize, sector_count * kSectorSize};
    return {std::make_shared<RoutedRequest>(std::move(request), nullptr, Instant()), arrival_number};
}

TEST(WaitingMutationsTest, AgreesWithALinearSearch) {
    std::mt19937 random(1);
    for (int round = 0; round < 300; ++round) {
        WaitingMutations mutations;
        std::vector<Flow::Entry> entries(20);
        for (size_t index = 0; index < entries.size(); ++index) {
            entries[index] = make_entry(random() % (10 + round * 5), 1 + random() % (3 + round), index);
            mutations.add_mutation(entries[index]);
        }
        for (const Flow::Entry& entry : entries) {
            const auto is_overlapping = [&request = entry.request->io](const Flow::Entry& earlier) {
                const IoRequest& other = earlier.request->io;
                return other.offset < request.offset + request.length && request.offset < other.offset + other.length;
            };
            ASSERT_EQ(mutations.find_earlier_overlap(entry).has_value(),
                      std::ranges::any_of(std::span(entries).first(entry.arrival_number), is_overlapping));
        }
    }
}

TEST(WaitingMutationsTest, ManyMutationsOfAnAdjacentRangeDoNotSlowTheSearch) {
    constexpr uint64_t kCount = 50'000;
    WaitingMutations mutations;
    for (uint64_t number = 0; number < kCount; ++number) mutations.add_mutation(make_entry(0, 3, number));
    const Flow::Entry entry = make_entry(3, 3, kCount);
    const std::clock_t start_time = std::clock();
    for (uint64_t number = 0; number < kCount; ++number)
        ASSERT_FALSE(mutations.find_earlier_overlap(entry).has_value());
    EXPECT_LT(std::clock() - start_time, 2 * CLOCKS_PER_SEC);
}

}  // namespace
}  // namespace vdarray
