#include "io/async.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include "support/simulation.h"

namespace vdarray {
namespace {

struct Progress {
    bool has_started = false;
    bool has_finished = false;
    bool is_destroyed = false;
};

Task<int> return_after(Duration delay, int value) {
    co_await sleep_for(delay);
    co_return value;
}

template <typename Awaitable>
Task<> track_progress(Awaitable awaitable, Progress& progress) {
    const absl::Cleanup mark_destroyed = [&] { progress.is_destroyed = true; };
    progress.has_started = true;
    co_await std::move(awaitable);
    progress.has_finished = true;
}

Task<int> return_one() { co_return 1; }

Task<int> sum_ready_tasks(int count) {
    int sum = 0;
    while (count-- > 0) sum += co_await return_one();
    co_return sum;
}

class AsyncTest : public testing::Test {
protected:
    Simulation simulation;
    SimulatedProcess& process = simulation.add_process("node", 2);
    Executor& executor = process.get_runtime(0).executor;
    Progress progress;
    TaskScope scope{executor};
    TaskScope remote_scope{process.get_runtime(1).executor};
};

TEST_F(AsyncTest, TaskStartsWhenSpawnedAndIsDestroyedWhenItFinishes) {
    Task<> task = track_progress(sleep_for(1s), progress);
    EXPECT_FALSE(progress.has_started);
    scope.spawn(std::move(task));
    EXPECT_TRUE(progress.has_started);
    EXPECT_TRUE(simulation.run_until([&] { return scope.get_task_count() == 0; }));
    EXPECT_TRUE(progress.has_finished && progress.is_destroyed);
    EXPECT_EQ(simulation.get_elapsed_time(), 1s);
}

TEST_F(AsyncTest, ReadyTasksDoNotGrowTheStack) {
    EXPECT_EQ(simulation.run_task(sum_ready_tasks(1'000'000)), 1'000'000);
}

TEST_F(AsyncTest, CancellationDestroysNestedFrames) {
    Progress inner_progress;
    scope.spawn(track_progress(track_progress(sleep_for(1s), inner_progress), progress));
    scope.cancel_all();
    simulation.run_for(2s);
    EXPECT_TRUE(progress.is_destroyed && inner_progress.is_destroyed);
    EXPECT_FALSE(progress.has_finished || inner_progress.has_finished);
}

TEST_F(AsyncTest, WaiterResumesFromTheExecutorAndTheFirstValueWins) {
    const Promise<int> promise;
    Future<int> result = start_task(scope, promise.get_future());
    promise.set_value(1);
    promise.set_value(2);
    EXPECT_FALSE(result.is_ready());
    EXPECT_EQ(simulation.run_task(executor, std::move(result)), 1);
}

TEST_F(AsyncTest, TaskCancelledAfterSetValueDoesNotResume) {
    const Promise<> promise;
    scope.spawn(track_progress(promise.get_future(), progress));
    promise.set_value();
    scope.cancel_all();
    simulation.run_for(1s);
    EXPECT_FALSE(progress.has_finished);
    EXPECT_TRUE(promise.is_abandoned());
}

TEST_F(AsyncTest, TimeoutCancelsTheAwaitedTask) {
    EXPECT_EQ(simulation.run_task(await_with_timeout(return_after(1s, 7), 2s)), 7);
    EXPECT_EQ(simulation.run_task(await_with_timeout(return_one(), 2s)), 1);
    EXPECT_EQ(simulation.run_task(await_with_timeout(track_progress(sleep_for(3s), progress), 2s)), std::nullopt);
    EXPECT_TRUE(progress.is_destroyed && !progress.has_finished);
}

TEST_F(AsyncTest, AwaitAllRunsConcurrentlyAndKeepsTheOrder) {
    std::vector<Task<int>> tasks;
    for (const int value : {3, 1, 2}) tasks.push_back(return_after(value * 1s, value));
    EXPECT_THAT(simulation.run_task(await_all(std::move(tasks))), testing::ElementsAre(3, 1, 2));
    EXPECT_EQ(simulation.get_elapsed_time(), 3s);
}

TEST_F(AsyncTest, ConditionWakesOnlyEarlierWaiters) {
    Condition condition;
    const Future<> earlier = condition.wait();
    condition.notify_all();
    EXPECT_TRUE(earlier.is_ready());
    simulation.run_task(condition.wait_for(1s));
    EXPECT_EQ(simulation.get_elapsed_time(), 1s);
}

TEST_F(AsyncTest, RunOnCallsTheFunctionOnTheTarget) {
    const auto get_thread_name = [&] { return simulation.get_scheduler().get_current_executor()->get_name(); };
    EXPECT_EQ(simulation.run_task(executor, run_on(remote_scope.get_executor(), get_thread_name)), "node/1");
}

TEST_F(AsyncTest, RunTaskOnReturnsTheResultAndReleasesTheRemoteTask) {
    EXPECT_EQ(simulation.run_task(executor, run_task_on(remote_scope, [] { return return_after(1s, 7); })), 7);
    EXPECT_EQ(simulation.run_task(executor, run_task_on(remote_scope, return_one)), 1);
    EXPECT_EQ(remote_scope.get_task_count(), 0U);
}

TEST_F(AsyncTest, CancellingTheCallerOfRunTaskOnCancelsTheRemoteTask) {
    for (const Duration delay : {0ms, 500ms}) {
        Progress remote_progress;
        const auto make_remote_task = [&] { return track_progress(sleep_for(1s), remote_progress); };
        scope.spawn(track_progress(run_task_on(remote_scope, make_remote_task), progress));
        simulation.run_for(delay);
        scope.cancel_all();
        simulation.run_for(2s);
        EXPECT_TRUE(remote_progress.is_destroyed && !remote_progress.has_finished);
        EXPECT_EQ(remote_scope.get_task_count(), 0U);
    }
}

}  // namespace
}  // namespace vdarray
