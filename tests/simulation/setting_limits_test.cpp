#include "simulation/setting_limits.h"

#include <gtest/gtest.h>

namespace vdarray {
namespace {

TEST(SettingLimitsTest, RandomSchedulesPass) {
    uint64_t seed = 0;
    for (const SettingLimit& limit : list_setting_limits()) {
        if (limit.is_slow) continue;
        EXPECT_EQ(run_seed(++seed, make_limit_options(limit)).violation, std::nullopt)
            << "replay: vdarray_simulator --log info --limit " << limit.name << " --seed " << seed;
    }
}

}  // namespace
}  // namespace vdarray
