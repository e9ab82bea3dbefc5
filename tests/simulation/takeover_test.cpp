#include <gmock/gmock.h>

#include "admin/health.h"
#include "drive/log_layout.h"
#include "simulation/bucket_access_schedules.h"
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

void fill_last_three_logs(Script& script, RecordedConnection* connection) {
    const auto get_log_fill = [&] {
        script.wait_for(50ms);
        const DriveHeartbeat::Reply report = script.scenario.get_status(0).value().drives[6].report;
        return static_cast<double>(report.log_used_bytes) / static_cast<double>(report.log_capacity_bytes);
    };
    for (const auto& [drives, fill] : {std::pair(Script::Drives{0, 1}, 0.44), {{2, 3}, 0.95}}) {
        const Script::FaultId fault = script.partition(0, drives);
        script.wait_for(1500ms);
        for (int count = 0; get_log_fill() < fill; ++count) {
            ASSERT_LT(count, 200) << get_log_fill();
            script.write(connection, 1);
        }
        script.injector.heal(fault);
        script.wait_for(1500ms);
    }
}

// Leaves drives 4 to 6 without any space for the owner, and a record for range 0 on drives 1 to 3 only.
void take_over_full_logs(Script& script, bool has_space_for_takeover) {
    RecordedConnection* connection = script.connect(0);
    script.set_bucket_reachable(false);
    ASSERT_NO_FATAL_FAILURE(fill_last_three_logs(script, connection));
    const auto sum_used_bytes = [&] {
        const ArrayStatus status = script.scenario.get_status(0).value();
        uint64_t size = 0;
        for (const size_t drive : {4, 5, 6}) size += status.drives[drive].report.log_used_bytes;
        return size;
    };
    for (uint64_t used_bytes = 0; used_bytes < sum_used_bytes();) {
        used_bytes = sum_used_bytes();
        const Script::FaultId fault = script.partition(0, {0});
        script.start_write(connection);
        script.wait_for(1500ms);
        script.injector.heal(fault);
        script.wait_for(1500ms);
    }
    const Epoch epoch = script.scenario.get_status(0).value().shards[0].epoch;
    for (size_t drive = 4; drive < kDriveGroupSize && !has_space_for_takeover; ++drive)
        ASSERT_TRUE(script.context.try_run_task(script.scenario.observer.fill_log(drive, epoch), 1s));
    script.injector.crash_drive(0, CrashMode::kPowerLoss, LogDamage::kBlank);
    script.start_write(connection);
    script.crash_controller(0);
    script.wait_for(3s);
}

// As many takeovers during one outage would.
void exhaust_log_reserve(Script& script) {
    ASSERT_NO_FATAL_FAILURE(take_over_full_logs(script, /*has_space_for_takeover=*/false));
    ASSERT_EQ(script.scenario.get_status(1).value().shards[0].outage.cause, OutageCause::kFullLogs);
}

TEST(FullLogTest, TakeoverRepairsTheTailInSpaceThatNoOwnerCanUse) {
    const auto steps = [](Script& script) {
        take_over_full_logs(script, /*has_space_for_takeover=*/true);
        script.read(script.connect(1), 0);
        EXPECT_TRUE(is_last_request_complete(script, 0));
    };
    expect_success({.steps = steps, .log_size = 8 * kMiB});
}

TEST(FullLogTest, TakeoverFlushesTheRecordsThatItCannotRepair) {
    const auto steps = [](Script& script) {
        exhaust_log_reserve(script);
        RecordedConnection* connection = script.connect(1);
        script.read(connection, 1);
        EXPECT_TRUE(is_last_request_complete(script, 0));
        script.read(connection, 0);
        EXPECT_FALSE(is_last_request_complete(script, 0)) << "the record is on fewer than 4 drives";
        for (int count = 0; count < 40; ++count) script.start_read(connection, 0);
        script.read(connection, 1);
        EXPECT_TRUE(is_last_request_complete(script, 0)) << "behind 2.5 MiB of deferred reads";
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

void expect_write(Script& script, ControllerIndex controller, size_t volume_index) {
    RecordedConnection* connection = script.connect(controller, volume_index);
    ASSERT_NE(connection, nullptr);
    script.submit_write(connection);
    EXPECT_TRUE(script.context.wait_until([&] { return is_last_request_complete(script, volume_index); }, 8s))
        << "controller " << +controller << ", volume " << volume_index;
}

void expect_stable_service(Script& script) {
    const auto write_all_volumes = [&] {
        for (size_t index = 0; index < script.context.config.array.shard_count; ++index) {
            for (const ControllerIndex controller : {0, 1}) expect_write(script, controller, index);
        }
    };
    write_all_volumes();
    const auto keep_writing = [&] {
        for (int count = 0; count < 15; ++count) {
            write_all_volumes();
            script.wait_for(1s);
        }
    };
    EXPECT_EQ(count_takeovers(script, keep_writing), 0);
}

TEST(ProgressTest, EachControllerServesTheDriveGroupThatItReaches) {
    for (const ControllerIndex controller : {0, 1}) {
        for (const Script::Drives& drives : {Script::Drives{0, 1, 2}, {0, 1, 2, 3, 4, 5, 6}}) {
            const auto steps = [&](Script& script) {
                script.partition(controller, drives);
                script.partition(1 - controller, {7, 8, 9});
                script.wait_for(4s);
                expect_stable_service(script);
            };
            expect_success({.steps = steps, .shard_count = 4, .drive_group_count = 2});
        }
    }
}

// Expected failure: neither controller reaches 5 drives, and neither relays log traffic for the other.
TEST(ProgressTest, ExpectedFailureWritesContinueWhenEachControllerLacksThreeOtherDrivesOfOneDriveGroup) {
    const auto steps = [](Script& script) {
        script.partition(0, {0, 1, 2});
        script.partition(1, {3, 4, 5});
        script.wait_for(10s);
        script.write(script.connect(0));
        EXPECT_FALSE(is_last_request_complete(script, 0));
    };
    expect_success({steps});
}

TEST(FailureBudgetTest, NoWriteIsAcknowledgedBeforeAThirdFailureIsDetected) {
    expect_success({write_with_three_hung_log_devices});
}

TEST(FailureBudgetTest, ReplyToAnEarlierAppendDoesNotShowAWorkingDevice) {
    expect_success({hang_three_log_devices_with_replies_in_flight});
}

TEST(FailureBudgetTest, FailedDriveWithAFullLogDoesNotCountAsWorking) {
    const auto steps = [](Script& script) {
        RecordedConnection* connection = script.connect(0);
        script.set_bucket_reachable(false);
        fill_last_three_logs(script, connection);
        for (int count = 0; count < 30; ++count) script.write(connection);
        ASSERT_TRUE(is_last_request_complete(script, 0));
        for (const size_t drive : {4, 5, 6}) {
            script.injector.pause_drive(drive, ClockMode::kRunning);
            script.start_write(connection);
            EXPECT_EQ(is_last_request_complete(script, 0), drive != 6) << "drive " << drive;
        }
    };
    expect_success({.steps = steps, .log_size = 8 * kMiB});
}

TEST(FailureBudgetTest, HungLogDeviceThatIsFullDoesNotCountAsWorking) {
    const auto steps = [](Script& script) {
        RecordedConnection* connection = script.connect(0);
        script.set_bucket_reachable(false);
        fill_last_three_logs(script, connection);
        for (int count = 0; count < 30; ++count) script.write(connection);
        ASSERT_TRUE(is_last_request_complete(script, 0));
        for (const size_t drive : {4, 5, 6}) {
            script.scenario.array.drives[drive].device.latency = {.minimum = 5s, .maximum = 5s};
            script.start_write(connection);
            EXPECT_EQ(is_last_request_complete(script, 0), drive != 6) << "drive " << drive;
        }
        script.set_log_latency(50us);
        EXPECT_TRUE(script.context.wait_until([&] { return is_last_request_complete(script, 0); }, 6s));
    };
    expect_success({.steps = steps, .log_size = 8 * kMiB});
}

TEST(LostRecordTest, RecordDestroyedUnderRunningDrivesIsReportedUntilItReturnsOrIsDropped) {
    for (const bool is_last_record : {false, true}) {
        for (const bool is_forced : {false, true}) {
            SCOPED_TRACE(fmt::format("is_last_record={} is_forced={}", is_last_record, is_forced));
            const auto steps = [&](Script& script) {
                Scenario& scenario = script.scenario;
                for (int count = is_last_record ? 1 : 3; count > 0; --count) script.write(script.connect(0));
                // Drives outside the write quorum can still be writing the record.
                const auto is_writing = [](const SimulatedDrive& drive) { return drive.device.has_pending_writes(); };
                ASSERT_TRUE(script.context.wait_until(
                    [&] { return std::ranges::none_of(scenario.array.drives, is_writing); }, 1s));
                constexpr uint64_t kBlockIndex = kLogRingOffset / kBlockSize;
                std::vector<std::pair<SimulatedDevice*, Buffer>> intact_blocks;
                for (SimulatedDrive& drive : scenario.array.drives) {
                    if (!drive.device.contents.contains(kBlockIndex)) continue;
                    intact_blocks.emplace_back(&drive.device, drive.device.contents.at(kBlockIndex));
                    drive.device.flip_bit(kLogRingOffset + 200);
                }
                const Script::FaultId crash = script.crash_controller(0);
                script.wait_for(6s);
                const ArrayStatus status = scenario.get_status(1).value();
                EXPECT_THAT(status.shards[0].problem, testing::HasSubstr("record 1 has fewer than 2"));
                EXPECT_TRUE(assess_health(*status.config, status).can_force_takeover);
                if (is_forced) {
                    scenario.array.controllers[1].post([](ControllerNode& node) { node.force_takeover(); });
                    script.write(script.connect(1));  // Replaces the lost writes, which the history check would report.
                } else {
                    for (const auto& [device, block] : intact_blocks) device->contents[kBlockIndex] = block;
                }
                script.injector.heal(crash);
                scenario.expect_recovery();
            };
            expect_success({steps});
        }
    }
}

// Controller 1 learns of the commit after 40 ms, and gets the answers to its last check of the view after 60 ms.
void expect_reply_after_short_pause(Duration pause_start, Duration pause_duration, bool is_reply_expected) {
    const auto steps = [=](Script& script) {
        RecordedConnection* connection = script.connect(1, 1);
        script.write(connection);
        const auto set_delays = [&](Duration delay) {
            script.set_log_latency(delay);
            for (const auto& drive : script.context.config.drives) {
                script.context.network.set_extra_delay(drive.host, "controller-1", delay);
            }
        };
        set_delays(20ms);
        script.submit_write(connection);
        script.wait_for(pause_start);
        script.injector.heal_after(script.injector.pause_controller(1, ClockMode::kRunning), pause_duration);
        if (is_reply_expected) script.set_log_latency(50us);  // The takeover must fit in the pause.
        script.context.network.reset_connections("controller-0", "controller-1");
        // The worker resumes before the control thread.
        script.wait_for(pause_duration - 10ms);
        script.scenario.array.controllers[1].get_process().get_thread(1).executor.resume();
        script.wait_for(1s);
        EXPECT_EQ(is_last_request_complete(script, 1), is_reply_expected);
        set_delays(50us);
    };
    expect_success({.steps = steps, .shard_count = 2});
}

TEST(DepositionTest, ShortPauseBeforeTheCommitAcknowledgesNothing) {
    expect_reply_after_short_pause(30ms, 90ms, false);
}

TEST(DepositionTest, ShortPauseDuringTheLastCheckAcknowledgesNothing) {
    expect_reply_after_short_pause(50ms, 90ms, false);
}

// Expected failure: see journal/acknowledgment-after-a-short-pause.md.
TEST(DepositionTest, ExpectedFailurePauseWithinOneRoundTripAcknowledgesNothing) {
    expect_reply_after_short_pause(45ms, 28ms, true);
}

// Expected failure, likewise. The answers to the last check of the view are in flight during the pause.
TEST(DepositionTest, ExpectedFailurePauseOfUnder10MillisecondsAcknowledgesNothing) {
    const auto steps = [](Script& script) {
        RecordedConnection* connection = script.connect(1, 1);
        script.write(connection);
        script.set_log_latency(50us);
        for (const auto& drive : script.context.config.drives)
            script.context.network.set_extra_delay(drive.host, "controller-1", 2ms);
        script.submit_write(connection);
        script.wait_for(1500us);
        script.injector.heal_after(script.injector.pause_controller(1, ClockMode::kRunning), 9ms);
        script.context.network.reset_connections("controller-0", "controller-1");
        script.wait_for(7ms);
        const auto replies = script.context.try_run_task(script.scenario.observer.query_shard(1), 1ms).value();
        const auto is_fenced = [](const QueryShard::Reply& reply) { return reply.promise.epoch.get_controller() == 0; };
        ASSERT_GE(std::ranges::count_if(replies, is_fenced), kFenceQuorum);
        // The worker resumes before the control thread.
        script.scenario.array.controllers[1].get_process().get_thread(1).executor.resume();
        ASSERT_FALSE(is_last_request_complete(script, 1));
        script.wait_for(1s);
        EXPECT_TRUE(is_last_request_complete(script, 1))
            << "the bug is fixed: expect false, and remove the known issue";
    };
    expect_success({.steps = steps, .shard_count = 2});
}

TEST(DepositionTest, ControllerThatHadNoFaultKeepsItsClients) {
    const auto steps = [](Script& script) {
        RecordedConnection* connection = script.connect(1);
        script.injector.heal_after(script.injector.pause_controller(0, ClockMode::kRunning), 700ms);
        script.wait_for(700ms);
        script.context.network.reset_connections("controller-0", "controller-1");
        script.wait_for(2s);
        script.write(connection);
        EXPECT_TRUE(is_last_request_complete(script, 0));
        EXPECT_TRUE(script.scenario.get_status(1).value().controllers[1].is_leader);
    };
    expect_success({steps});
}

// An expected failure: every drive is reachable from a controller, but neither controller has a fence quorum.
TEST(ProgressTest, WritesStallWhileEachControllerLacksThreeDrivesOfOneGroup) {
    const auto steps = [](Script& script) {
        RecordedConnection* connection = script.connect(0);
        ASSERT_NE(connection, nullptr);
        script.partition(0, {0, 1, 2});
        script.partition(1, {3, 4, 5});
        script.wait_for(4s);
        script.submit_write(connection);
        script.wait_for(30s);
        EXPECT_FALSE(is_last_request_complete(script, 0));
        EXPECT_EQ(assess_health(script.context.config, script.scenario.get_status(0).value()).health, Health::kStalled);
    };
    expect_success({.steps = steps});
}

TEST(ProgressTest, CrossedPartitionDoesNotLeaveTheLogsFull) {
    const auto steps = [](Script& script) {
        for (const size_t index : {0, 1, 0, 1}) expect_write(script, 0, index);
        script.partition(0, {0, 1});
        script.partition(1, {2, 3});
        for (size_t count = 0; count < 100 && !testing::Test::HasFailure(); ++count) expect_write(script, 0, count % 2);
        expect_stable_service(script);
    };
    expect_success({.steps = steps, .shard_count = 2, .log_size = kMiB});
}

TEST(ProgressTest, HungLogDevicesAreAStallAndMoveNoShard) {
    const auto steps = [](Script& script) {
        RecordedConnection* connection = script.connect(0);
        script.set_log_latency(25s);
        script.start_write(connection);
        script.wait_for(2200ms);
        const HealthReport report = assess_health(script.context.config, script.scenario.get_status(1).value());
        ASSERT_EQ(report.health, Health::kStalled);
        EXPECT_THAT(report.problems.at(0).description, testing::HasSubstr("log writes are unanswered by drive-00"));
        script.wait_for(3s);
        for (int count = 0; count < 30; ++count) {
            script.wait_for(500ms);
            const ArrayStatus status = script.scenario.get_status(0).value();
            EXPECT_EQ(status.shards[0].owner, 0);
            EXPECT_TRUE(std::ranges::all_of(status.controllers, is_serving, &ControllerStatus::state));
        }
        script.set_log_latency(50us);
        script.wait_for(25s);
    };
    expect_success({.steps = steps, .shard_count = 2});
}

TEST(ProgressTest, DrivesThatAwaitAnExpansionDoNotDecideTheElection) {
    const auto steps = [](Script& script) {
        script.write(script.connect(0));
        // Controller 1 keeps its catalog, so only controller 0 watches the second drive group.
        const Script::FaultId crash = script.crash_controller(0);
        const Script::FaultId isolation = script.partition(1, {0, 1, 2, 3, 4, 5, 6});
        script.restart_drives({0, 1, 2, 3, 4, 5, 6});
        script.partition(0, {0});
        script.injector.heal(crash);
        script.wait_for(3s);
        script.injector.heal(isolation);
        script.scenario.read_back_volumes();
    };
    expect_success({.steps = steps, .shard_count = 2, .drive_group_count = 2, .added_drive_group_count = 1});
}

TEST(ProgressTest, TakeoverThatNeedsAllDrivesGoesToTheControllerThatReachesThem) {
    for (const bool has_peer_link : {true, false}) {
        const auto steps = [has_peer_link](Script& script) {
            if (!has_peer_link) script.partition_controllers();
            script.partition(0, {7});
            script.partition(1, {0});
            script.wait_for(3s);
            script.restart_drives({7, 8, 9, 10, 11, 12, 13});
            script.wait_for(7s);
            expect_stable_service(script);
        };
        expect_success({.steps = steps, .shard_count = 4, .drive_group_count = 2});
    }
}

TEST(ProgressTest, TakeoverFinishesOnLogDevicesThatAreSlowerThanItsTimeout) {
    expect_success({[](Script& script) {
        script.write(script.connect(0));
        script.set_log_latency(3s);
        script.crash_controller(0);
        script.scenario.expect_within("progress", 90s, [&] {
            return script.scenario.get_status(1).value().shards[0].owner == 1 ? "" : "the shard is offline";
        });
        script.set_log_latency(50us);
    }});
}

TEST(ProgressTest, FailingPeerLinkStartsEverFewerViews) {
    const auto steps = [](Script& script) {
        const auto get_view = [&] { return script.scenario.get_status(0).value().catalog_shard.epoch.get_counter(); };
        const uint32_t initial_view = get_view();
        for (int count = 0; count < 40; ++count) {
            script.context.network.reset_connections("controller-0", "controller-1");
            script.wait_for(1s);
        }
        EXPECT_LE(get_view() - initial_view, 5);
        script.scenario.expect_recovery();
    };
    expect_success({.steps = steps, .shard_count = 2});
}

TEST(ProgressTest, FlushOfABacklogCausesNoTakeover) {
    const auto steps = [](Script& script) {
        RecordedConnection* connection = script.connect(0);
        script.set_bucket_reachable(false);
        const uint64_t volume_size = connection->get_volume().size_bytes;
        for (uint64_t size = kMaxRecordPayload; size <= 64 * kMiB; size += kMaxRecordPayload) {
            const auto reply = connection->submit({BlockOperation::kWrite, volume_size - size, kMaxRecordPayload});
            ASSERT_TRUE(script.context.wait_until([&] { return reply.is_ready(); }, 1s));
        }
        const auto flush_backlog = [&] {
            script.context.network.set_interface_faults("controller-0", {.bandwidth = 25'000'000});
            script.set_bucket_reachable(true);
            script.wait_for(15s);
        };
        EXPECT_EQ(count_takeovers(script, flush_backlog), 0);
        EXPECT_EQ(script.scenario.get_status(0).value().shards[0].usage.unflushed_bytes, 0);
        script.context.network.set_interface_faults("controller-0", {});
    };
    RunOptions options = make_run_options({.steps = steps, .flush_age = 1s, .log_size = 64 * kMiB});
    options.edit_tunables = [configure = options.edit_tunables](Tunables& tunables) {
        configure(tunables);
        tunables.workload.active_size = tunables.config.drive.data_capacity = 64 * kMiB;
        tunables.config.store.strip_size = 256 * kKiB;
        tunables.config.controller.write_buffer_size = 256 * kMiB;
    };
    EXPECT_EQ(run_seed(1, options).violation, std::nullopt);
}

TEST(ProgressTest, WorkerThatIsLateBecauseOfItsOwnWorkCausesNoTakeover) {
    const auto steps = [](Script& script) {
        SimulatedExecutor& worker = script.scenario.array.controllers[1].get_process().get_thread(1).executor;
        const auto keep_worker_busy = [&] {
            for (int count = 0; count < 50; ++count) {
                worker.pause();
                script.wait_for(190ms);
                worker.cpu_time += 190ms;
                worker.resume();
                script.wait_for(10ms);
            }
        };
        EXPECT_EQ(count_takeovers(script, keep_worker_busy), 0);
    };
    expect_success({.steps = steps, .shard_count = 2});
}

}  // namespace
}  // namespace vdarray
