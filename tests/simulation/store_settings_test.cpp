#include <gmock/gmock.h>

#include "simulation/runner.h"

namespace vdarray {
namespace {

// Bits 0 to 2 of a seed select the lower or upper limit of each setting. --gtest_random_seed selects other seeds.
TEST(StoreSettingsTest, RandomSchedulesPassAtTheLimitsOfEachSetting) {
    constexpr uint64_t kSeedCount = 24;
    const uint64_t first_seed = 1 + kSeedCount * GTEST_FLAG_GET(random_seed);
    for (uint64_t seed = first_seed; seed < first_seed + kSeedCount; ++seed) {
        const auto select_limits = [seed](Tunables& tunables) {
            Config& config = tunables.config;
            const uint64_t strip_size = (seed & 1) != 0 ? 64 * kMiB : 64 * kKiB;
            config.drive.data_capacity *= divide_rounding_up(strip_size, config.store.strip_size);
            config.store.strip_size = strip_size;
            config.store.collection_step_size = (seed & 2) != 0 ? 1024 * kGiB : 4 * kKiB;
            config.store.flush_age = (seed & 4) != 0 ? Duration(24h) : 10ms;
        };
        const std::string violation = run_seed(seed, {.edit_tunables = select_limits}).violation.value_or("");
        // That check waits for only 120 s, which is below the upper limit of store.flush_age.
        if ((seed & 4) != 0 &&
            testing::Value(violation, testing::ContainsRegex("^clean storage: .* has unflushed data")))
            continue;
        EXPECT_EQ(violation, "") << "seed=" << seed;
    }
}

}  // namespace
}  // namespace vdarray
