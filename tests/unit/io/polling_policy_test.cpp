#include "io/polling_policy.h"

#include <gtest/gtest.h>

#include <thread>

#include "io/busy_meter.h"
#include "io/cpu_affinity.h"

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
    std::thread([this] {
        BusyMeter::register_current_thread("test");
        time = std::chrono::steady_clock::now() - 1s;
        run_iterations(100, 10us, true);
        run_iterations(1, 10us, false);
        const auto get_busy_time = [] { return BusyMeter::get_thread_times().at("test").busy_time; };
        Duration initial_busy_time = get_busy_time();
        run_iterations(20, 10us, false);
        EXPECT_EQ(get_busy_time(), initial_busy_time);
        // The meter reads the real clock at the end of an idle poll.
        time = std::chrono::steady_clock::now();
        run_iterations(100, 10us, true);
        initial_busy_time = get_busy_time();
        run_iterations(2, 10us, true);
        run_iterations(20, 10us, false);
        EXPECT_EQ(get_busy_time() - initial_busy_time, 30us);
    }).join();
}

TEST_F(PollingPolicyTest, ThreadIsPinnedFromTheStartOfPollingUntilTheUnpinDelay) {
    const std::vector<int> initial_cpus = get_allowed_cpus();
    if (initial_cpus.size() < 2) GTEST_SKIP() << "needs 2 CPUs";
    const std::vector<int> polling_cpus{initial_cpus.back()};
    std::thread([&] {
        PollingPolicy moving_policy({.poll_duration = 1ms, .polling_cpus = polling_cpus});
        const auto get_cpus_after_events = [&](int count, Duration interval) {
            for (int index = 0; index < count; ++index) {
                moving_policy.finish_iteration(time += interval, false);
                moving_policy.finish_iteration(time, true);
            }
            return get_allowed_cpus();
        };
        EXPECT_EQ(get_cpus_after_events(100, 100ms), initial_cpus);
        EXPECT_EQ(get_cpus_after_events(100, 10us), polling_cpus);
        EXPECT_EQ(get_cpus_after_events(9, PollingPolicy::kUnpinDelay / 10), polling_cpus);
        EXPECT_EQ(get_cpus_after_events(2, PollingPolicy::kUnpinDelay / 10), initial_cpus);
    }).join();
}

TEST_F(PollingPolicyTest, LongIterationsDoNotEndASustainedLoad) {
    run_iterations(100'000, 10us, true);
    run_iterations(30, 2ms, true);
    run_iterations(5, 1ms, false);
    EXPECT_TRUE(policy.is_polling());
}

}  // namespace
}  // namespace vdarray
