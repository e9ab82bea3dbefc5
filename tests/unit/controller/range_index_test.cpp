#include "controller/data_path/range_index.h"

#include <gtest/gtest.h>

#include <ctime>
#include <random>

namespace vdarray {
namespace {

IoRequest make_request(uint64_t first_sector, uint64_t sector_count) {
    return {IoOperation::kZeroRange, 0, 1, first_sector * kSectorSize, sector_count * kSectorSize};
}

TEST(RangeIndexTest, AgreesWithALinearSearch) {
    std::mt19937 random(1);
    for (int round = 0; round < 300; ++round) {
        RangeIndex mutations;
        std::vector<IoRequest> requests(20);
        for (size_t index = 0; index < requests.size(); ++index) {
            requests[index] = make_request(random() % (10 + round * 5), 1 + random() % (3 + round));
            mutations.add_mutation(requests[index], index);
        }
        for (size_t index = 0; index < requests.size(); ++index) {
            const auto is_overlapping = [&request = requests[index]](const IoRequest& other) {
                return other.offset < request.offset + request.length && request.offset < other.offset + other.length;
            };
            ASSERT_EQ(mutations.find_earlier_overlap(requests[index], index).has_value(),
                      std::ranges::any_of(std::span(requests).first(index), is_overlapping));
            if (random() % 2 == 0) mutations.remove_mutation(std::exchange(requests[index], make_request(0, 0)), index);
        }
        for (size_t index = 0; index < requests.size(); ++index) mutations.remove_mutation(requests[index], index);
        ASSERT_FALSE(mutations.has_mutations(1));
    }
}

TEST(RangeIndexTest, ManyMutationsOfAnAdjacentRangeDoNotSlowTheSearch) {
    constexpr uint64_t kCount = 50'000;
    RangeIndex mutations;
    for (uint64_t number = 0; number < kCount; ++number) mutations.add_mutation(make_request(0, 3), number);
    const IoRequest request = make_request(3, 3);
    const std::clock_t start_time = std::clock();
    for (uint64_t number = 0; number < kCount; ++number)
        ASSERT_FALSE(mutations.find_earlier_overlap(request, kCount).has_value());
    EXPECT_LT(std::clock() - start_time, 2 * CLOCKS_PER_SEC);
}

}  // namespace
}  // namespace vdarray
