#include "log/fair_share.h"

#include <gtest/gtest.h>

#include <vector>

namespace vdarray {
namespace {

std::optional<size_t> get_share(std::vector<size_t> demands, size_t budget) {
    return compute_fair_share(demands, budget);
}

TEST(FairShareTest, SetsNoLimitIfTheDemandsFit) {
    EXPECT_EQ(get_share({}, 100), std::nullopt);
    EXPECT_EQ(get_share({90, 0, 10}, 100), std::nullopt);
}

TEST(FairShareTest, DividesWhatSmallDemandsLeave) {
    EXPECT_EQ(get_share({500, 0, 4, 6}, 100), 90);
    EXPECT_EQ(get_share({500, 10, 60}, 100), 45);
    EXPECT_EQ(get_share({50, 50, 50, 50}, 100), 25);
}

}  // namespace
}  // namespace vdarray
