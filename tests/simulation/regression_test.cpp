// Directed schedules for the defects in journal/: simulator-findings.md, spin-model.md, takeover-timing.md and
// bucket-damage.md.
#include <gtest/gtest.h>

#include "format/object_keys.h"
#include "log/takeover.h"
#include "simulation/restore_schedules.h"
#include "simulation/script.h"
#include "simulation/storage_checks.h"

namespace vdarray {
namespace {

void expect_no_violation(const DirectedSchedule& schedule) {
    for (uint64_t seed = 1; seed <= 5; ++seed) {
        EXPECT_EQ(run_seed(seed, make_run_options(schedule)).violation, std::nullopt) << "seed " << seed;
    }
}

TEST(RegressionTest, LeaderYieldsIfOnlyItsPeerReachesEnoughMembers) {
    expect_no_violation({[](Script& script) {
        script.write(script.connect(0));
        script.partition_controllers();
        script.partition(0, {5, 6});
        script.wait_for(1500ms);
        script.restart_drives({0, 1}, LogDamage::kBlank);
        script.scenario.read_back_volumes();
    }});
}

TEST(RegressionTest, CatalogReadDoesNotWaitForTheRoleThatEnded) {
    expect_no_violation({[](Script& script) {
        script.write(script.connect(0));
        script.injector.crash_controller(1, CrashMode::kKill);
        const auto read_catalog = [](ControllerNode& node) { return node.read_catalog(); };
        const auto result =
            script.context.try_run_task(script.scenario.array.controllers[0].call(read_catalog, 500ms), 1s);
        EXPECT_TRUE(result && *result && (*result)->ok());
    }});
}

TEST(RegressionTest, FollowerYieldsAShardThatOnlyItsPeerCanRecover) {
    expect_no_violation({.steps =
                             [](Script& script) {
                                 script.write(script.connect(1, 1));
                                 script.partition(1, {5, 6});
                                 script.restart_drives({0, 1}, LogDamage::kBlank);
                                 script.scenario.read_back_volumes();
                             },
                         .shard_count = 2});
}

TEST(RegressionTest, SlotWhoseReplacementWentAwayStillCountsAsVacant) {
    expect_no_violation({[](Script& script) {
        script.write(script.connect(0));
        script.set_bucket_reachable(false);
        script.restart_drives({3});
        script.wait_for(500ms);
        script.restart_drives({4});
        script.injector.crash_drive(3, CrashMode::kKill);
        script.set_bucket_reachable(true);
        script.wait_for(5s);
        script.cut_power({{0, LogDamage::kBlank}, {1, LogDamage::kBlank}});
    }});
}

TEST(RegressionTest, TwoVacantSlotsAndTwoLostLogsAreRecoverable) {
    expect_no_violation({[](Script& script) {
        for (const size_t drive : {3, 4}) {
            script.write(script.connect(0));
            script.set_bucket_reachable(false);
            script.restart_drives({drive});
            script.wait_for(500ms);
            script.injector.crash_drive(drive, CrashMode::kKill);
            script.set_bucket_reachable(true);
            script.wait_for(5s);
        }
        script.write(script.connect(0), 1);
        script.cut_power({{0, LogDamage::kBlank}, {1, LogDamage::kBlank}});
    }});
}

// The second fence and the verdict on the drive group each prevent the loss.
TEST(RegressionTest, FenceReplyOfAReplacedDriveDoesNotCountTowardAllSlots) {
    expect_no_violation({[](Script& script) {
        RecordedConnection* connection = script.connect(0);
        script.wait_for(3s);
        // Controller 0 keeps serving the shard while its control thread is paused.
        script.injector.pause_controller_thread(0, 0);
        const std::vector<Script::FaultId> faults = script.pause_next_takeover({2, 3, 4, 5, 6});
        script.restart_drives({0, 1}, LogDamage::kBlank);
        script.wait_for(1s);

        for (const size_t drive : {2, 3}) script.injector.save_log_device(drive);
        script.write_only_to(connection, {0, 1, 2, 3, 4});
        // The record is committed, but the view has ended.
        EXPECT_FALSE(script.scenario.workloads.front().get_record().history.get_operations().back().is_completed);
        script.crash_controller(0);
        script.restart_drives({2, 3}, LogDamage::kOld);
        script.wait_for(1s);
        for (const Script::FaultId fault : faults) script.injector.heal(fault);
        script.read(script.connect(1));
        const auto replies = script.context.try_run_task(script.scenario.observer.query_shard(0), 1s).value();
        EXPECT_EQ(replies.at(0).root.value().commit_sequence, 1);
    }});
}

// The verdict accepts any drives here, so only the second fence discards the reply.
TEST(RegressionTest, SecondFenceDiscardsTheReplyOfAReplacedDrive) {
    expect_no_violation({[](Script& script) {
        script.write_only_to({0, 1, 2, 3, 4});
        const std::vector<Script::FaultId> crashes = script.cut_power();
        for (size_t drive = 0; drive < 6; ++drive) script.injector.heal(crashes[drive]);
        DriveGroup drives(script.context.client, script.context.config, 0, [] { return DriveHeartbeat{}; });
        script.wait_for(500ms);

        const auto accept_restart = [](RestartQuery) -> Task<RestartVerdict> { co_return RestartVerdict{}; };
        Takeover takeover(script.context.config, {}, 0, accept_restart);
        const ShardPromise promise =
            script.context.try_run_task(script.scenario.observer.query_shard(0), 1s).value().at(0).promise;
        takeover.record_promise(promise);
        TaskScope tasks(script.context.client.executor);
        Result<RecoveredShard> shard;
        tasks.spawn(forward_result(takeover.try_to_acquire(drives, script.scenario.array_id, promise.view),
                                   [&](Result<RecoveredShard> result) { shard = std::move(result); }));
        script.wait_for(100ms);
        script.restart_drives({0}, LogDamage::kBlank);
        script.wait_for(500ms);
        script.injector.heal(crashes[6]);
        ASSERT_TRUE(script.context.wait_until([&] { return shard.ok(); }, 2s)) << shard.status();
        EXPECT_EQ(shard->holders.get_slots(1), 0b0011110);
    }});
}

TEST(RegressionTest, ControllerDeposedByAResetDuringAShortPauseAcknowledgesNothing) {
    expect_no_violation({.steps =
                             [](Script& script) {
                                 RecordedConnection* connection = script.connect(1, 1);
                                 script.set_log_latency(100ms);
                                 script.start_write(connection);
                                 script.set_log_latency(50us);
                                 const Script::FaultId pause = script.injector.pause_controller(1, ClockMode::kRunning);
                                 const auto& controllers = script.context.config.controllers;
                                 script.context.network.reset_connections(controllers[0].host, controllers[1].host);
                                 script.wait_for(400ms);
                                 connection->mark_fenced("it was deposed");
                                 connection->forbid_acknowledgments();
                                 script.injector.heal(pause);
                                 script.wait_for(1s);
                             },
                         .shard_count = 2});
}

// The fence and the root take two device writes each, which together exceed the timeout of one step.
TEST(RegressionTest, TakeoverFinishesOnSlowLogDevices) {
    expect_no_violation({[](Script& script) {
        script.write(script.connect(0));
        script.set_log_latency(700ms);
        script.injector.crash_controller(0, CrashMode::kKill);
        script.scenario.read_back_volumes();
    }});
}

// The drive answers heartbeats, but no QueryShard after the catalog's fence. A controller that writes no beacon is
// never verified, and so cannot flush.
TEST(RegressionTest, RestartedControllerVerifiesItsBucketDespiteAHungLogDevice) {
    expect_no_violation({[](Script& script) {
        const auto read_beacon = [&] {
            const Buffer& object =
                script.context.simulation.get_bucket().objects.at(get_beacon_key(script.scenario.array_id, 0));
            return std::vector(object.data(), object.data() + object.size());
        };
        script.write(script.connect(0));
        script.wait_for(2s);
        script.scenario.array.drives[3].device.latency = {.minimum = 20s, .maximum = 20s};
        const Script::FaultId crash = script.injector.crash_controller(0, CrashMode::kKill);
        script.wait_for(2s);
        const auto old_beacon = read_beacon();
        script.partition_controllers();  // The restarted controller must read the catalog from the drives.
        script.injector.heal(crash);
        script.wait_for(1500ms);
        EXPECT_NE(read_beacon(), old_beacon);
        script.set_log_latency(50us);
        script.wait_for(20s);
    }});
}

// The small log admits one of these writes at a time.
TEST(RegressionTest, BacklogOfAClosedConnectionDoesNotDelayItsSuccessor) {
    expect_no_violation({.steps =
                             [](Script& script) {
                                 RecordedConnection* abandoned = script.connect(0);
                                 RecordedConnection* successor = script.connect(0);
                                 script.set_log_latency(400ms);
                                 script.start_write(abandoned);
                                 for (int count = 0; count < 30; ++count) script.submit_write(abandoned);
                                 script.wait_for(100ms);
                                 abandoned->disconnect();
                                 const Duration start_time = script.context.get_time();
                                 script.write(successor);
                                 EXPECT_LT(script.context.get_time() - start_time, 1s);
                                 script.set_log_latency(50us);
                             },
                         .log_size = 512 * kKiB});
}

TEST(RegressionTest, LeaderKeepsItsViewAfterAStallAtStartUp) {
    expect_no_violation({[](Script& script) {
        const std::vector<Script::FaultId> faults = script.cut_power();
        // Controller 0 starts first, and its takeover waits for drive 6.
        script.injector.heal(faults[kDriveGroupSize]);
        script.partition(0, {6});
        script.wait_for(300ms);
        for (size_t drive = 0; drive < kDriveGroupSize; ++drive) script.injector.heal(faults[drive]);
        script.wait_for(500ms);
        script.injector.heal(faults[kDriveGroupSize + 1]);
        script.wait_for(500ms);
        script.injector.heal_all();
        script.scenario.expect_stable_ownership();
    }});
}

TEST(RegressionTest, DrivesThatAwaitAnExpansionDoNotDecideTheElection) {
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
    expect_no_violation({.steps = steps, .shard_count = 2, .drive_group_count = 2, .added_drive_group_count = 1});
}

TEST(RegressionTest, ForkOfAStoppedArrayIsRefusedSoonAfterTheOriginalRestarts) {
    const auto steps = [](Script& script) {
        start_a_fork_after(script, [&] {
            script.cut_power();
            script.injector.heal_all();
            script.wait_for(7s);
        });
    };
    expect_no_violation({.steps = steps, .flush_age = 100ms});
}

TEST(RegressionTest, RestoreRepeatsADeletionThatOnlyTheCatalogCopyHas) {
    RunOptions options = make_run_options({.flush_age = 100ms});
    options.schedule = [](Scenario& scenario) {
        Script script(scenario);
        for (const size_t range_index : {0, 1}) script.write(script.connect(0), range_index);
        script.wait_for(10s);
        ASSERT_GE(script.scenario.get_status(0).value().shards.at(0).usage.stored_bytes, kMaxRecordPayload);
        expect_space_after_deletion_and_restore(script.scenario);
    };
    for (uint64_t seed = 1; seed <= 5; ++seed)
        EXPECT_EQ(run_seed(seed, options).violation, std::nullopt) << "seed " << seed;
}

}  // namespace
}  // namespace vdarray
