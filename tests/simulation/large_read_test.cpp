#include <gtest/gtest.h>

#include "simulation/rule_schedules.h"

namespace vdarray {
namespace {

TEST(LargeReadTest, NoWriteIsTornUnderRandomFaults) {
    for (uint64_t seed = 1; seed <= 10; ++seed) {
        EXPECT_EQ(run_seed(seed, make_large_read_options()).violation, std::nullopt) << "seed " << seed;
    }
}

}  // namespace
}  // namespace vdarray
