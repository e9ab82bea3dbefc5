#include <gtest/gtest.h>

#include "simulation/takeover_schedules.h"

namespace vdarray {
namespace {

void expect_success(const DirectedSchedule& schedule) {
    RunOptions options = make_run_options(schedule);
    options.edit_tunables = [configure = options.edit_tunables](Tunables& tunables) {
        configure(tunables);
        tunables.config.drive.data_capacity = 64 * kMiB;  // Unflushed records count against it.
    };
    for (const uint64_t seed : {1, 2, 3}) {
        EXPECT_EQ(run_seed(seed, options).violation, std::nullopt) << "seed " << seed;
    }
}

// Leaves the rings of drives 4 to 6 without any free space, and a record for range 0 on drives 1 to 3 only.
void exhaust_log_reserve(Script& script) {
    RecordedConnection* connection = script.connect(0);
    script.set_bucket_reachable(false);
    const auto get_log_fill = [&] {
        script.wait_for(50ms);
        const DriveHeartbeat::Reply report = script.scenario.get_status(0).value().drives[6].report;
        return static_cast<double>(report.log_used_bytes) / static_cast<double>(report.log_capacity_bytes);
    };
    for (const auto& [drives, fill] : {std::pair(Script::Drives{0, 1}, 0.44), {{2, 3}, 0.97}}) {
        const Script::FaultId fault = script.partition(0, drives);
        script.wait_for(1500ms);
        for (int count = 0; get_log_fill() < fill; ++count) {
            ASSERT_LT(count, 200) << get_log_fill();
            script.write(connection, 1);
        }
        script.injector.heal(fault);
        script.wait_for(1500ms);
    }
    for (int count = 0; count < 70; ++count) {
        const Script::FaultId fault = script.partition(0, {0});
        script.start_write(connection);
        script.wait_for(1500ms);
        script.injector.heal(fault);
        script.wait_for(1500ms);
    }
    script.injector.crash_drive(0, CrashMode::kPowerLoss, LogDamage::kBlank);
    script.start_write(connection);
    script.crash_controller(0);
    script.wait_for(3s);
    ASSERT_EQ(script.scenario.get_status(1).value().shards[0].outage.cause, OutageCause::kFullLogs);
}

TEST(FullLogTest, TakeoverFlushesTheRecordsThatItCannotRepair) {
    const auto steps = [](Script& script) {
        exhaust_log_reserve(script);
        RecordedConnection* connection = script.connect(1);
        script.read(connection, 1);
        EXPECT_TRUE(is_last_request_complete(script, 0));
        script.read(connection, 0);
        EXPECT_FALSE(is_last_request_complete(script, 0)) << "the record is on fewer than 4 drives";
        script.set_bucket_reachable(true);
        script.write(connection);
        EXPECT_TRUE(is_last_request_complete(script, 0));
    };
    expect_success({.steps = steps, .log_size = 8 * kMiB});
}

TEST(FullLogTest, LossOfTheUnrepairedRecordsBlocksNoLaterTakeover) {
    const auto steps = [](Script& script) {
        exhaust_log_reserve(script);
        script.start_read(script.connect(1));
        script.cut_power({{1, LogDamage::kBlank}});
    };
    expect_success({.steps = steps, .log_size = 8 * kMiB});
}

TEST(DepositionTest, OldControllerAcknowledgesNothingOnAnUnfencedDriveGroup) {
    expect_success(make_two_rack_schedule());
}

}  // namespace
}  // namespace vdarray
