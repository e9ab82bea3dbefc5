#include "io/polling_policy.h"

#include <gtest/gtest.h>

namespace vdarray {
namespace {

class PollingPolicyTest : public testing::Test {
protected:
    void run_iterations(int count, Duration interval, bool has_event) {
        for (int index = 0; index < count; ++index) policy.finish_iteration(time += interval, has_event);
    }

    PollingPolicy policy{{.poll_duration = 1ms}};
    Instant time;
};

TEST_F(PollingPolicyTest, BurstPollsForPollDuration) {
    run_iterations(100, 10us, true);
    EXPECT_TRUE(policy.is_polling());
    run_iterations(1, 1ms, false);
    EXPECT_FALSE(policy.is_polling());
}

TEST_F(PollingPolicyTest, SustainedLoadPollsThroughAStallButNotFromOneHeartbeatToTheNext) {
    run_iterations(1000, 10us, true);
    run_iterations(20, 1ms, false);
    EXPECT_TRUE(policy.is_polling());
    run_iterations(40, 1ms, false);
    EXPECT_FALSE(policy.is_polling());
}

TEST_F(PollingPolicyTest, StaggeredHeartbeatsDoNotProlongASustainedLoad) {
    run_iterations(100'000, 10us, true);
    for (int peer = 0; peer < 35; ++peer) {
        run_iterations(7, 1ms, false);
        run_iterations(4, 10us, true);
    }
    run_iterations(1, 1ms, false);
    EXPECT_FALSE(policy.is_polling());
}

TEST_F(PollingPolicyTest, BusyTimeCountsOnlyIterationsWithEvents) {
    run_iterations(100, 10us, true);
    run_iterations(1, 10us, false);
    const Duration initial_busy_time = policy.get_busy_time();
    run_iterations(3, 10us, true);
    run_iterations(20, 10us, false);
    EXPECT_EQ(policy.get_busy_time() - initial_busy_time, 30us);
}

TEST_F(PollingPolicyTest, LongIterationsDoNotEndASustainedLoad) {
    run_iterations(100'000, 10us, true);
    run_iterations(30, 2ms, true);
    run_iterations(5, 1ms, false);
    EXPECT_TRUE(policy.is_polling());
}

}  // namespace
}  // namespace vdarray
