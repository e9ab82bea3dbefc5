#include <gtest/gtest.h>

#include "simulation/bucket_access_schedules.h"

namespace vdarray {
namespace {

// The parameters are the denied operation, or all of them, and whether its requests get no response.
class BucketAccessTest : public testing::TestWithParam<std::tuple<std::optional<ObjectOperation>, bool>> {
protected:
    const SimulatedBucket::Denial denial{.operation = std::get<0>(GetParam()), .is_silent = std::get<1>(GetParam())};
};

TEST_P(BucketAccessTest, PeerTakesOverFromAControllerWithoutAccess) {
    for (ControllerIndex controller = 0; controller < kControllerCount; ++controller) {
        EXPECT_EQ(run_seed(1, make_run_options(make_controller_denial_schedule(controller, denial))).violation,
                  std::nullopt)
            << +controller;
    }
}

TEST_P(BucketAccessTest, NoShardMovesIfEveryNodeLacksAccess) {
    EXPECT_EQ(run_seed(1, make_run_options(make_common_denial_schedule(denial))).violation, std::nullopt);
}

TEST_P(BucketAccessTest, FlushContinuesIfEveryDriveLacksAccess) {
    EXPECT_EQ(run_seed(1, make_run_options(make_drive_denial_schedule(denial))).violation, std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Denials, BucketAccessTest,
                         testing::Combine(testing::Values(std::nullopt, ObjectOperation::kGet, ObjectOperation::kPut,
                                                          ObjectOperation::kDelete, ObjectOperation::kList),
                                          testing::Bool()));

TEST(HandOverTest, FailbackBacksOffAfterRepeatedDenials) {
    EXPECT_EQ(run_seed(1, make_run_options(make_intermittent_denial_schedule())).violation, std::nullopt);
}

TEST(HandOverTest, RestorePointAgeSurvivesATakeoverAndAPowerCut) {
    EXPECT_EQ(run_seed(1, make_run_options(make_restore_point_schedule())).violation, std::nullopt);
}

TEST(HandOverTest, DrainedOrPartitionedPeerTakesOver) {
    for (const bool is_partitioned : {false, true}) {
        const auto steps = [is_partitioned](Script& script) {
            is_partitioned ? script.partition_controllers() : script.injector.drain_controller(1);
            expect_sole_owner(script, 0, 10s);
            auto& denials = script.context.simulation.get_bucket().faults.denials;
            denials = {{.host = "controller-0"}};
            expect_sole_owner(script, 1, 10s);
            script.wait_for(20s);
            expect_sole_owner(script, 1, 0s);
            denials.clear();
        };
        EXPECT_EQ(run_seed(1, make_run_options({.steps = steps, .shard_count = 2})).violation, std::nullopt)
            << is_partitioned;
    }
}

// With 4 drives left, drive group 1 still serves reads, but could not be taken over.
TEST(HandOverTest, ShardsOfAWorkingDriveGroupMoveWhileAnotherOneIsDown) {
    for (const size_t failed_count : {3, 7}) {
        const auto steps = [failed_count](Script& script) {
            for (size_t slot = 0; slot < failed_count; ++slot)
                script.injector.crash_drive(kDriveGroupSize + slot, CrashMode::kPowerLoss);
            script.wait_for(3s);
            for (const ControllerIndex controller : {0, 1}) {
                const Script::FaultId denial = script.injector.deny_controller_access(controller, {.is_silent = true});
                script.wait_for(8s);
                const ArrayStatus status = script.scenario.get_status(0).value();
                for (const ShardStatus& shard : status.shards) {
                    const bool can_move = script.context.get_drive_group(shard.shard) == 0;
                    EXPECT_EQ(shard.owner, can_move ? 1 - controller : shard.shard % 2) << "shard " << shard.shard;
                }
                script.injector.heal(denial);
            }
        };
        EXPECT_EQ(run_seed(1, make_run_options({.steps = steps, .shard_count = 4, .drive_group_count = 2})).violation,
                  std::nullopt);
    }
}

TEST(HandOverTest, PartitionedPeerTakesOverWhileADriveGroupIsDown) {
    const auto steps = [](Script& script) {
        script.partition_controllers();
        expect_sole_owner(script, 0, 10s);
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot)
            script.injector.crash_drive(kDriveGroupSize + slot, CrashMode::kPowerLoss);
        script.wait_for(3s);
        for (const ControllerIndex controller : {0, 1}) {
            const auto get_shard = [&] { return script.scenario.get_status(1 - controller).value().shards.at(0); };
            const Script::FaultId denial = script.injector.deny_controller_access(controller, {.is_silent = true});
            script.wait_for(8s);
            const ShardStatus shard = get_shard();
            EXPECT_EQ(shard.owner, 1 - controller);
            EXPECT_EQ(shard.problem, "");
            script.wait_for(20s);
            EXPECT_EQ(get_shard().epoch, shard.epoch);
            script.injector.heal(denial);
        }
    };
    EXPECT_EQ(run_seed(1, make_run_options({.steps = steps, .shard_count = 4, .drive_group_count = 2})).violation,
              std::nullopt);
}

// Controller 1 cannot flush, and so cannot admit drive 5. Controller 0 then reaches only 4 members.
TEST(HandOverTest, ControllerWithoutPeerLinkDoesNotYieldToTooFewMembers) {
    for (const size_t paused_count : {0, 3}) {
        const auto steps = [&](Script& script) {
            const auto get_shard = [&] { return script.scenario.get_status(1).value().shards.at(0); };
            script.scenario.start_load();
            script.wait_for(1s);
            const Script::FaultId crash = script.crash_controller(0);
            script.wait_for(3s);
            script.partition_controllers();
            script.partition(0, {0, 3});
            for (size_t slot = 0; slot < paused_count; ++slot)
                script.injector.pause_drive(kDriveGroupSize + slot, ClockMode::kRunning);
            script.injector.deny_controller_access(1, {.is_silent = true});
            script.injector.deny_drive_access(5, {.is_silent = true});
            script.restart_drives({5});
            script.injector.heal(crash);
            const Epoch epoch = get_shard().epoch;
            script.wait_for(20s);
            EXPECT_EQ(get_shard().owner, 1);
            EXPECT_EQ(get_shard().epoch, epoch) << "paused_count=" << paused_count;
        };
        const RunOptions options = make_run_options(
            {.steps = steps, .shard_count = 4, .drive_group_count = paused_count == 0 ? 1U : 2U, .has_hosts = true});
        EXPECT_EQ(run_seed(1, options).violation, std::nullopt);
    }
}

// Segments go to both drive groups, and the log of shard 0 is on drive group 0.
void expect_timely_flushes(const std::function<void(Script&)>& inject_faults) {
    const auto steps = [&](Script& script) {
        script.context.simulation.get_bucket().timeout = script.context.config.object_store.request_timeout;
        RecordedConnection* connection = script.connect(0);
        script.write(connection);
        script.wait_for(5s);
        inject_faults(script);
        for (int count = 0; count < 8; ++count) {
            script.write(connection);
            script.wait_for(60ms);
        }
        script.wait_for(8s);
        EXPECT_EQ(script.scenario.get_status(0).value().shards[0].usage.unflushed_bytes, 0);
    };
    const DirectedSchedule schedule{.steps = steps, .shard_count = 4, .drive_group_count = 2, .flush_age = 50ms};
    EXPECT_EQ(run_seed(1, make_run_options(schedule)).violation, std::nullopt);
}

TEST(FlushBypassTest, SilentDriveGroupIsBypassed) {
    expect_timely_flushes([](Script& script) { script.partition(0, {7, 8, 9, 10, 11, 12, 13}); });
}

TEST(FlushBypassTest, DrivesWithoutAccessAreBypassedWhileAnotherDriveGroupIsDown) {
    expect_timely_flushes([](Script& script) {
        for (const size_t drive : {7, 8, 9}) script.injector.crash_drive(drive, CrashMode::kPowerLoss);
        script.wait_for(5s);
        for (size_t drive = 0; drive < kDriveGroupSize; ++drive)
            script.injector.deny_drive_access(drive, {.is_silent = true});
    });
}

// Probes succeed, so only the requests of the owner reveal the fault.
TEST(HandOverTest, DenialOfAPrefixMovesTheShardsOnce) {
    for (const char* host : {"controller-0", ""}) {
        const auto steps = [host](Script& script) {
            SimulatedBucket& bucket = script.context.simulation.get_bucket();
            const std::string& key = bucket.objects.begin()->first;
            script.wait_for(5s);
            bucket.faults.denials = {{host, ObjectOperation::kPut, key.substr(0, key.find('/')) + "/roots/"}};
            script.write(script.connect(0));
            expect_sole_owner(script, 1, 10s);
            EXPECT_EQ(count_takeovers(script, [&] { script.wait_for(2min); }), 0);
            bucket.faults.denials.clear();
            script.scenario.expect_recovery();
        };
        EXPECT_EQ(run_seed(1, make_run_options({.steps = steps, .shard_count = 2, .flush_age = 200ms})).violation,
                  std::nullopt)
            << host;
    }
}

// As on a path that drops the packets of one shard's larger root copies, and those of the probe with a payload.
TEST(HandOverTest, SmallUploadsThatSucceedDoNotHideLargerOnesThatHang) {
    const auto steps = [](Script& script) {
        SimulatedBucket& bucket = script.context.simulation.get_bucket();
        const ArrayId array_id = script.scenario.array_id;
        script.wait_for(5s);
        for (const std::string& prefix :
             {get_shard_roots_prefix(array_id, kNoHold, 0), get_probe_key(array_id, 0) + "-payload"}) {
            bucket.faults.denials.push_back({"controller-0", ObjectOperation::kPut, prefix, /*is_silent=*/true});
        }
        RecordedConnection* connection = script.connect(0, 2);
        for (int count = 0; count < 100; ++count) {
            script.write(connection);
            if (count == 5) script.write(script.connect(0));
            script.wait_for(100ms);
        }
        expect_sole_owner(script, 1, 0s);
        bucket.faults.denials.clear();
        script.scenario.expect_recovery();
    };
    EXPECT_EQ(run_seed(1, make_run_options({.steps = steps, .shard_count = 4, .flush_age = 50ms})).violation,
              std::nullopt);
}

// As on a path that drops large packets.
TEST(HandOverTest, FailuresThatProbesDoNotReproduceMoveTheShardsOnce) {
    const auto steps = [](Script& script) {
        SimulatedBucket& bucket = script.context.simulation.get_bucket();
        const std::string& key = bucket.objects.begin()->first;
        bucket.faults.denials = {
            {"", ObjectOperation::kPut, key.substr(0, key.find('/')) + "/strips/", /*is_silent=*/true}};
        script.write(script.connect(0));
        expect_sole_owner(script, 1, 10s);
        EXPECT_EQ(count_takeovers(script, [&] { script.wait_for(2min); }), 0);
        bucket.faults.denials.clear();
        script.scenario.expect_recovery();
    };
    EXPECT_EQ(run_seed(1, make_run_options({.steps = steps, .shard_count = 2, .flush_age = 200ms})).violation,
              std::nullopt);
}

}  // namespace
}  // namespace vdarray
