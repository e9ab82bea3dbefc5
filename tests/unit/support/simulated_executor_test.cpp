#include <gmock/gmock.h>

#include "support/simulation.h"

namespace vdarray {
namespace {

class SimulatedExecutorTest : public testing::Test {
protected:
    Simulation simulation;
    SimulatedProcess& process = simulation.add_process("node", 2);
    SimulatedExecutor& executor = process.get_thread(0).executor;
    Timer timer{executor};
    std::vector<int> calls;
};

TEST_F(SimulatedExecutorTest, DeferredCallbackRunsBeforeTheNextEvent) {
    executor.post([&] {
        executor.defer([&] { calls.push_back(2); });
        calls.push_back(1);
    });
    executor.post([&] { calls.push_back(3); });
    simulation.run_for(1ms);
    EXPECT_THAT(calls, testing::ElementsAre(1, 2, 3));
}

TEST_F(SimulatedExecutorTest, PostsKeepTheirOrderAcrossAPause) {
    for (int index = 0; index < 100; ++index) executor.post([&, index] { calls.push_back(index); });
    executor.pause();
    simulation.run_for(5us);
    executor.resume();
    simulation.run_for(1ms);
    EXPECT_EQ(calls.size(), 100U);
    EXPECT_TRUE(std::ranges::is_sorted(calls));
}

TEST_F(SimulatedExecutorTest, PausedThreadDoesNotStopItsSibling) {
    executor.pause();
    executor.post([&] { calls.push_back(0); });
    process.get_thread(1).executor.post([&] { calls.push_back(1); });
    simulation.run_for(1s);
    EXPECT_THAT(calls, testing::ElementsAre(1));
}

TEST_F(SimulatedExecutorTest, TimerFiresOnResumeIfTheClockKeptRunning) {
    timer.start(1s, [] {});
    process.pause(ClockMode::kRunning);
    simulation.run_for(5s);
    process.resume();
    EXPECT_TRUE(simulation.run_until([&] { return !timer.is_pending(); }, 0s));
}

TEST_F(SimulatedExecutorTest, FrozenClockHidesThePause) {
    const Instant start_time = executor.get_time();
    timer.start(1s, [] {});
    process.pause(ClockMode::kFrozen);
    simulation.run_for(5s);
    process.resume();
    EXPECT_TRUE(simulation.run_until([&] { return !timer.is_pending(); }));
    EXPECT_EQ(simulation.get_elapsed_time(), 6s);
    EXPECT_EQ(executor.get_time() - start_time, 1s);
}

TEST_F(SimulatedExecutorTest, CrashedProcessRunsNothing) {
    executor.defer([&] { calls.push_back(1); });
    timer.start(1s, [&] { calls.push_back(2); });
    process.crash();
    simulation.run_for(5s);
    EXPECT_TRUE(calls.empty());
}

TEST_F(SimulatedExecutorTest, RunTaskThrowsAfterItsTimeout) {
    EXPECT_THROW(simulation.run_task(sleep_for(2s), 1s), std::runtime_error);
}

}  // namespace
}  // namespace vdarray
