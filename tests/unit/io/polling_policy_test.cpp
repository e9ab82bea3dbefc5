#include "io/polling_policy.h"

#include <gtest/gtest.h>

namespace vdarray {
namespace {

class PollingPolicyTest : public testing::Test {
protected:
    void run_iterations(int count, Duration interval, bool has_event) {
        for (int index = 0; index < count; ++index) policy.finish_iteration(time += interval, has_event);
    }

    std::atomic<int> loaded_thread_count = 0;
    PollingPolicy policy{{.poll_duration = 1ms, .loaded_thread_count = &loaded_thread_count}};
    Instant time;
};

TEST_F(PollingPolicyTest, BurstPollsForPollDuration) {
    run_iterations(100, 10us, true);
    EXPECT_TRUE(policy.is_polling());
    EXPECT_EQ(loaded_thread_count, 0);
    run_iterations(1, 1ms, false);
    EXPECT_FALSE(policy.is_polling());
}

TEST_F(PollingPolicyTest, SustainedLoadPollsThroughAStallButNotFromOneHeartbeatToTheNext) {
    run_iterations(1000, 10us, true);
    run_iterations(20, 1ms, false);
    EXPECT_TRUE(policy.is_polling());
    EXPECT_EQ(loaded_thread_count, 1);
    run_iterations(40, 1ms, false);
    EXPECT_FALSE(policy.is_polling());
    EXPECT_EQ(loaded_thread_count, 0);
}

}  // namespace
}  // namespace vdarray
