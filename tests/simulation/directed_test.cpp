// Promises that random schedules do not check.
#include <gtest/gtest.h>

#include "simulation/restore_checks.h"
#include "simulation/script.h"
#include "simulation/storage_checks.h"

namespace vdarray {
namespace {

TEST(DirectedTest, TakeoverAndUnflushedReadsDoNotNeedTheObjectStore) {
    const auto steps = [](Script& script) {
        script.set_bucket_reachable(false);
        script.write(script.connect(0));
        script.crash_controller(0);
        for (const size_t drive : {0, 1}) script.injector.crash_drive(drive, CrashMode::kPowerLoss, LogDamage::kBlank);
        const Duration failure_time = script.context.get_time();
        RecordedConnection* connection = script.connect(1);
        script.read(connection);
        script.write(connection);
        EXPECT_TRUE(script.scenario.workloads.front().has_progress_since(failure_time));
    };
    EXPECT_EQ(run_seed(1, make_run_options({steps})).violation, std::nullopt);
}

// The drives freeze so late that they have not timed out when the successor sends its fence.
TEST(DirectedTest, TakeoverDoesNotWaitForFrozenDrives) {
    for (const size_t frozen_count : {1, 2}) {
        const auto steps = [frozen_count](Script& script) {
            RecordedConnection* connection = script.connect(1);
            script.write(connection);
            for (size_t drive = 0; drive < frozen_count; ++drive)
                script.injector.pause_drive(drive, ClockMode::kRunning);
            script.injector.crash_controller(0, CrashMode::kKill);
            const Duration failure_time = script.context.get_time();
            script.write(connection, 1);
            script.read(connection);
            EXPECT_TRUE(script.scenario.workloads.front().has_progress_since(failure_time - 1ns));
            EXPECT_LT((script.context.get_time() - failure_time) / 1ms,
                      script.context.config.array.failure_timeout / 2 / 1ms);
        };
        EXPECT_EQ(run_seed(1, make_run_options({steps})).violation, std::nullopt) << "frozen_count " << frozen_count;
    }
}

TEST(DirectedTest, OwnerThatIsCutOffFromItsDrivesYieldsWithinTwoSeconds) {
    const auto steps = [](Script& script) {
        RecordedConnection* connection = script.connect(1);
        script.write(connection);
        script.partition(0, {0, 1, 2, 3, 4, 5, 6});
        const Duration failure_time = script.context.get_time();
        script.write(connection);
        EXPECT_LT(script.context.get_time() - failure_time, 2s);
    };
    EXPECT_EQ(run_seed(1, make_run_options({steps})).violation, std::nullopt);
}

// The owner learns of a full log by a refused append. That record may be on some drives, where it pins log space until
// it commits, so it must not wait for a flush.
TEST(DirectedTest, RecordThatFindsTheLogsFullCommitsInTheReserve) {
    const auto steps = [](Script& script) {
        RecordedConnection* connection = script.connect(0);
        const History& history = script.scenario.workloads.front().get_record().history;
        script.set_bucket_reachable(false);
        do {
            script.write(connection);
        } while (history.get_operations().back().is_completed);
        size_t overfull_count = 0;
        for (size_t drive = 0; drive < kDriveGroupSize; ++drive) {
            const auto report = script.context.try_run_task(script.scenario.observer.query_report(drive), 1s)->value();
            overfull_count += report.log_used_bytes > report.log_capacity_bytes;
        }
        EXPECT_GT(overfull_count, 0);

        script.crash_controller(0);
        script.read(script.connect(1), 1);
        EXPECT_TRUE(history.get_operations().back().is_completed);
    };
    EXPECT_EQ(run_seed(1, make_run_options({.steps = steps, .log_size = kMiB})).violation, std::nullopt);
}

// The second write either joins the first in the write buffer, or arrives during or after the first one's checkpoint.
TEST(DirectedTest, WriteToAQuietArrayIsRestorableFromTheBucketAfterOneMinuteByDefault) {
    const Config defaults;
    for (const Duration interval : {Duration(1s), defaults.store.flush_age, defaults.store.flush_age + 1s}) {
        RunOptions options = make_run_options({[interval](Script& script) {
            script.write(script.connect(0), 0);
            script.wait_for(interval);
            script.write(script.connect(1), 1);
            const auto& writes = script.scenario.workloads.front().get_record().history.get_operations();
            EXPECT_EQ(std::ranges::count_if(writes, &History::Operation::is_completed), 2);
            script.wait_for(1min);
            expect_restore(script.scenario, /*is_flushed=*/true);
        }});
        options.edit_tunables = [&defaults, configure = options.edit_tunables](Tunables& tunables) {
            configure(tunables);
            tunables.config.store = defaults.store;
            tunables.config.log = defaults.log;
            tunables.config.drive = defaults.drive;
        };
        EXPECT_EQ(run_seed(1, options).violation, std::nullopt) << "interval " << interval / 1s << " s";
    }
}

uint64_t count_log_writes(const SimulatedArray& array) {
    uint64_t count = 0;
    for (const SimulatedDrive& drive : array.drives) count += drive.device.get_write_count();
    return count;
}

// Each run cuts the power one log device write later, until the takeover has answered the write that was in flight.
TEST(DirectedTest, PowerCutAtEveryStepOfTakeoverIsHarmless) {
    bool has_finished = false;
    uint64_t step_count = 0;
    const auto steps = [&](Script& script) {
        script.write(script.connect(0), 1);
        RecordedConnection* connection = script.connect(1);
        script.partition(0, {2, 3, 4, 5, 6}, LinkDirection::kOutbound);
        script.start_write(connection);
        script.injector.crash_controller(0, CrashMode::kKill);
        const uint64_t final_count = count_log_writes(script.scenario.array) + step_count;
        const History::Operation& write =
            script.scenario.workloads.front().get_record().history.get_operations().back();
        EXPECT_TRUE(script.context.wait_until(
            [&] { return write.is_completed || count_log_writes(script.scenario.array) >= final_count; }, 10s));
        has_finished = write.is_completed;
        script.cut_power();
    };
    for (; !has_finished && !HasFailure(); ++step_count) {
        EXPECT_EQ(run_seed(1, make_run_options({steps})).violation, std::nullopt) << "step_count " << step_count;
    }
    EXPECT_GT(step_count, 4 * kDriveGroupSize);
}

}  // namespace
}  // namespace vdarray
