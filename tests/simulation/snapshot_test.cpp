#include <gtest/gtest.h>

#include "simulation/snapshot_schedules.h"

namespace vdarray {
namespace {

void expect_seeds_pass(const RunOptions& options, uint64_t seed_count) {
    for (uint64_t seed = 1; seed <= seed_count; ++seed) {
        EXPECT_EQ(run_seed(seed, options).violation, std::nullopt) << "seed " << seed;
    }
}

// Replay: vdarray_simulator --schedule FindNewerVersionInBase --log info --seed N
TEST(SnapshotFaultTest, SnapshotsStayConsistentAndUnchangedUnderRandomFaults) {
    expect_seeds_pass(make_random_snapshot_options(), 30);
}

TEST(SnapshotFaultTest, BarrierSucceedsOverSlowLink) {
    for (const Duration delay : {3ms, 15ms})
        expect_seeds_pass(make_run_options(make_delayed_barrier_schedule(delay)), 2);
}

TEST(SnapshotFaultTest, WritesAfterLossOfMarkerReachClonesAndNoSnapshot) {
    expect_seeds_pass(make_run_options(make_lost_marker_schedule()), 4);
}

TEST(SnapshotFaultTest, WritesResumeWhenLeaderPausesDuringBarrier) {
    Duration max_write_delay{};
    expect_seeds_pass(make_run_options(make_interrupted_barrier_schedule(max_write_delay)), 30);
    EXPECT_GT(max_write_delay, 5ms) << "no seed pauses the leader while writes are held";
    EXPECT_LT(max_write_delay, 20ms);
}

}  // namespace
}  // namespace vdarray
