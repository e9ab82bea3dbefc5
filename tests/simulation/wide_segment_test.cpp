#include <gtest/gtest.h>

#include "simulation/runner.h"
#include "simulation/snapshot_recovery.h"

namespace vdarray {
namespace {

TEST(WideSegmentSimulationTest, RandomSchedulesPass) {
    constexpr uint64_t kSeedCount = 40;
    for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
        EXPECT_EQ(run_seed(seed, add_wide_segments({})).violation, std::nullopt)
            << "replay: vdarray_simulator --log info --wide --seed " << seed;
    }
}

TEST(WideSegmentSimulationTest, SnapshotsSurviveEachRecovery) {
    for (uint64_t seed = 0; const auto& [name, options] : list_snapshot_recovery_options()) {
        EXPECT_EQ(run_seed(++seed, add_wide_segments(options)).violation, std::nullopt)
            << "replay: vdarray_simulator --log info --wide --snapshots " << name << " --seed " << seed;
    }
}

}  // namespace
}  // namespace vdarray
