// Drive groups that restart on old copies of their log devices.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "admin/forced_takeover.h"
#include "admin/health.h"
#include "drive/log_layout.h"
#include "simulation/restore_checks.h"
#include "simulation/restore_schedules.h"

namespace vdarray {
namespace {

// Both have their logs on drive group 1.
constexpr ShardId kFirstShard = 2;
constexpr ShardId kSecondShard = 3;
constexpr Duration kFlushAge = 3s;
constexpr Duration kSettleTime = 8s;  // Covers a flush and its root copy.

class OldLogScript {
public:
    explicit OldLogScript(Script& script) : script(script) { script.wait_for(kSettleTime); }

    void save_devices(size_t first_drive, size_t count = kDriveGroupSize) {
        for (size_t drive = first_drive; drive < first_drive + count; ++drive) {
            spare_devices_[drive] = script.scenario.array.drives[drive].device.contents;
        }
    }

    Script::FaultId exchange_device(size_t drive) {
        const Script::FaultId fault = script.injector.crash_drive(drive, CrashMode::kKill);
        std::swap(script.scenario.array.drives[drive].device.contents, spare_devices_.at(drive));
        if (disk_ids == DiskIds::kNew) script.scenario.array.drives[drive].device.disk_id ^= 2;
        return fault;
    }

    // Exchanges the saved devices with those in use.
    void restart_on_spare_devices(const std::vector<ControllerIndex>& restarted_controllers) {
        script.scenario.live_data_monitor.stop_checks();
        for (const ControllerIndex controller : restarted_controllers) script.crash_controller(controller);
        for (const auto& [drive, contents] : spare_devices_) exchange_device(drive);
        script.injector.heal_all();
    }

    void restart_all_nodes() {
        script.cut_power();
        script.injector.heal_all();
    }

    RecordedConnection* connect_to_shard(ControllerIndex controller, ShardId shard) {
        const std::vector<VolumeWorkload*>& workloads = script.scenario.get_permanent_workloads();
        const auto get_shard = [](VolumeWorkload* workload) { return workload->get_record().volume.shard; };
        return script.connect(controller, std::ranges::find(workloads, shard, get_shard) - workloads.begin());
    }

    // A new connection changes the catalog. After save_devices, that root copy alone would reveal old devices.
    RecordedConnection* connect_and_wait_for_root_copy(ShardId shard) {
        RecordedConnection* connection = connect_to_shard(0, shard);
        script.wait_for(kSettleTime);
        return connection;
    }

    void write_to_shard(ShardId shard) { script.write(connect_to_shard(0, shard)); }

    void force_takeover() {
        const Result<ForceTakeover> command =
            plan_forced_takeover(script.scenario.get_status(0).value(), /*may_drop_later_writes=*/false);
        ASSERT_EQ(command.status(), Status());
        for (SimulatedController& controller : script.scenario.array.controllers) {
            controller.post([command](ControllerNode& node) { node.force_takeover(*command); });
        }
    }

    HealthReport get_health() {
        const ArrayStatus status = script.scenario.get_status(0).value();
        return assess_health(*status.config, status);
    }

    std::vector<std::string> list_data_objects() const {
        std::vector<std::string> keys;
        for (const auto& [key, data] : script.context.simulation.get_bucket().objects) {
            const std::optional<RootCopyKey> copy = parse_root_copy_key(key);
            if (parse_object_key(key) ||
                (copy && spare_devices_.contains(script.context.get_drive_group(copy->shard) * kDriveGroupSize)))
                keys.push_back(key);
        }
        return keys;
    }

    bool is_served(ShardId shard) {
        return std::ranges::any_of(std::array<ControllerIndex, 2>{0, 1}, [&](ControllerIndex controller) {
            const std::optional<ArrayStatus> status = script.scenario.get_status(controller);
            return status && shard < status->shards.size() && status->shards[shard].owner;
        });
    }

    // The history check judges the read.
    void expect_no_service() {
        script.start_read(connect_to_shard(0, kSecondShard));
        script.wait_for(kSettleTime);
        EXPECT_FALSE(is_served(kFirstShard));
        EXPECT_FALSE(is_served(kSecondShard));
        EXPECT_EQ(get_health().health, Health::kStalled);
        script.scenario.check_histories();
    }

    void expect_service_on_current_devices() {
        restart_on_spare_devices({0, 1});
        script.scenario.expect_recovery();
        script.scenario.read_back_volumes();
    }

    Script& script;
    DiskIds disk_ids = DiskIds::kSame;  // Of the saved devices.

private:
    std::map<size_t, SimulatedDevice::Contents> spare_devices_;
};

void expect_no_violation(const std::function<void(OldLogScript&)>& steps, Duration flush_age = kFlushAge) {
    const auto run_steps = [&](Script& script) {
        OldLogScript old_logs(script);
        steps(old_logs);
    };
    const RunOptions options =
        make_run_options({.steps = run_steps, .shard_count = 4, .drive_group_count = 2, .flush_age = flush_age});
    for (uint64_t seed = 1; seed <= 3; ++seed)
        EXPECT_EQ(run_seed(seed, options).violation, std::nullopt) << "seed " << seed;
}

TEST(OldLogTest, OneFlushedShardRefusesEveryRevertedDriveGroupBeforeAnyChangeOfTheBucket) {
    for (const size_t first_drive : {kDriveGroupSize, size_t{0}}) {
        SCOPED_TRACE(fmt::format("first_drive={}", first_drive));
        expect_no_violation([&](OldLogScript& logs) {
            RecordedConnection* first_connection = logs.connect_to_shard(0, kFirstShard);
            RecordedConnection* second_connection = logs.connect_and_wait_for_root_copy(kSecondShard);
            logs.script.write(second_connection);
            logs.save_devices(first_drive, 2 * kDriveGroupSize - first_drive);
            logs.script.write(first_connection);
            logs.script.wait_for(kSettleTime);
            logs.script.write(second_connection);
            const std::vector<std::string> keys = logs.list_data_objects();
            logs.script.context.simulation.get_bucket().latency = {.minimum = 10ms, .maximum = 300ms};
            logs.restart_on_spare_devices({0, 1});
            logs.expect_no_service();
            EXPECT_FALSE(logs.get_health().can_force_takeover);
            logs.script.injector.heal(logs.script.crash_controller(0));
            logs.expect_no_service();
            EXPECT_EQ(logs.list_data_objects(), keys);
            logs.expect_service_on_current_devices();
        });
    }
}

TEST(OldLogTest, EitherRunningControllerRefusesTheDriveGroupDurably) {
    for (const std::vector<ControllerIndex>& restarted_controllers : {std::vector<ControllerIndex>{}, {0}}) {
        SCOPED_TRACE(fmt::format("restarted_controller_count={}", restarted_controllers.size()));
        const auto steps = [&](OldLogScript& logs) {
            logs.save_devices(kDriveGroupSize);
            logs.write_to_shard(kSecondShard);  // Only controller 1 knows of this write.
            logs.restart_on_spare_devices(restarted_controllers);
            logs.expect_no_service();
            logs.restart_all_nodes();
            logs.expect_no_service();
            logs.expect_service_on_current_devices();
        };
        expect_no_violation(steps, /*flush_age=*/1h);
    }
}

TEST(OldLogTest, AnotherDriveGroupRevealsUnflushedWrites) {
    const auto steps = [](OldLogScript& logs) {
        logs.save_devices(kDriveGroupSize);
        logs.write_to_shard(kSecondShard);
        logs.script.wait_for(3s);
        logs.script.cut_power();
        logs.restart_on_spare_devices({});
        logs.expect_no_service();
        logs.expect_service_on_current_devices();
    };
    expect_no_violation(steps, /*flush_age=*/1h);
}

// Neither a node nor the bucket has evidence of the acknowledged write.
TEST(OldLogTest, RecentCopiesAreRefusedWithoutAnyOtherEvidence) {
    for (const size_t copy_count : {3, 4, 5, 7}) {
        SCOPED_TRACE(fmt::format("copy_count={}", copy_count));
        const auto steps = [&](OldLogScript& logs) {
            logs.disk_ids = DiskIds::kNew;
            RecordedConnection* connection = logs.connect_to_shard(0, 0);
            logs.script.write(connection);  // The first write to a shard is followed by a root.
            logs.script.wait_for(3s);
            logs.save_devices(0, copy_count);
            logs.script.write_only_to(connection, {0, 1, 2, 3, 4});
            logs.script.cut_power();
            logs.restart_on_spare_devices({});
            logs.expect_no_service();
            logs.restart_all_nodes();
            logs.expect_no_service();
            EXPECT_THAT(logs.get_health().problems.at(0).action, testing::HasSubstr("force-takeover"));
            logs.expect_service_on_current_devices();
        };
        expect_no_violation(steps, /*flush_age=*/1h);
    }
}

// A limit of the fault model: the inputs equal those of a restart on current devices.
TEST(OldLogTest, RevertOfEveryNodeIsNotDetectedIfTheDiskIdsStay) {
    const auto steps = [](Script& script) {
        OldLogScript logs(script);
        logs.save_devices(0);
        logs.write_to_shard(0);
        logs.restart_on_spare_devices({0, 1});
        script.wait_for(kSettleTime);
        EXPECT_TRUE(logs.is_served(0));
        script.read(logs.connect_to_shard(0, 0));
        script.scenario.check_histories();
    };
    EXPECT_THAT(run_seed(1, make_run_options({.steps = steps})).violation,
                testing::Optional(testing::HasSubstr("lost write")));
}

TEST(OldLogTest, TwoCopiesCountAsFailedDrivesAndRejoin) {
    const auto steps = [](OldLogScript& logs) {
        logs.disk_ids = DiskIds::kNew;
        logs.save_devices(0, 2);
        logs.script.write_only_to(logs.connect_to_shard(0, 0), {0, 1, 2, 3, 4});
        logs.script.cut_power();
        logs.restart_on_spare_devices({});
        logs.script.scenario.expect_recovery();
        logs.script.cut_power();
        for (const size_t drive : {2, 3}) ++logs.script.scenario.array.drives[drive].device.disk_id;
    };
    expect_no_violation(steps, /*flush_age=*/1h);
}

TEST(OldLogTest, CopiedDriveGroupWaitsWhileTheGroupWithEvidenceLacksADrive) {
    const auto steps = [](OldLogScript& logs) {
        logs.disk_ids = DiskIds::kNew;
        RecordedConnection* connection = logs.connect_to_shard(0, kFirstShard);
        logs.script.wait_for(3s);
        logs.save_devices(0, 2 * kDriveGroupSize);
        logs.script.write(connection);
        logs.script.restart_drives({kDriveGroupSize + 1});  // Its admission flushes only drive group 1.
        logs.script.wait_for(kSettleTime);
        logs.restart_on_spare_devices({0, 1});
        logs.script.injector.crash_drive(kDriveGroupSize, CrashMode::kKill);
        logs.script.wait_for(kSettleTime);
        EXPECT_FALSE(logs.is_served(0));
        logs.script.injector.heal_all();
        logs.expect_service_on_current_devices();
    };
    expect_no_violation(steps, /*flush_age=*/1h);
}

TEST(OldLogTest, OneCommandAcceptsTheCopiesOfEveryDriveGroupDurably) {
    expect_no_violation([](OldLogScript& logs) {
        logs.disk_ids = DiskIds::kNew;
        logs.write_to_shard(kSecondShard);
        logs.script.cut_power();
        logs.save_devices(0, 2 * kDriveGroupSize);
        logs.restart_on_spare_devices({});
        logs.expect_no_service();
        logs.force_takeover();
        logs.script.scenario.expect_recovery();
        logs.restart_all_nodes();
    });
}

TEST(OldLogTest, RefusalLastsUntilAtMostTwoOldDevicesRemain) {
    const auto steps = [](OldLogScript& logs) {
        logs.save_devices(kDriveGroupSize);
        logs.write_to_shard(kSecondShard);
        logs.restart_on_spare_devices({});
        for (size_t slot = 0; slot < kFenceQuorum; ++slot) {
            logs.expect_no_service();
            logs.exchange_device(kDriveGroupSize + slot);
            logs.restart_all_nodes();
        }
        logs.script.scenario.expect_recovery();
    };
    expect_no_violation(steps, /*flush_age=*/1h);
}

TEST(OldLogTest, PartlyRevertedDriveGroupIsRefusedOnlyUntilItsCurrentDevicesReturn) {
    for (const bool has_later_change : {false, true}) {
        SCOPED_TRACE(fmt::format("has_later_change={}", has_later_change));
        const auto steps = [&](OldLogScript& logs) {
            Script& script = logs.script;
            RecordedConnection* connection = logs.connect_and_wait_for_root_copy(0);
            logs.save_devices(0, 4);
            script.write_only_to(connection, {0, 1, 2, 3, 4});
            script.wait_for(has_later_change ? 35s : 3s);  // The catalog changes every 30 s.
            script.cut_power();
            logs.restart_on_spare_devices({});
            logs.expect_no_service();
            logs.expect_service_on_current_devices();
        };
        expect_no_violation(steps, /*flush_age=*/1h);
    }
}

enum class ExtraRestart : uint8_t { kNone, kBeforeReversion, kAfterReversion };

// Leaves kFirstShard without an owner, and with a write that the saved devices of drives 7 to 10 lack.
void stop_first_shard_after_a_write(OldLogScript& logs) {
    constexpr ShardId kThirdShard = 6;  // Has the owner and the drive group of kFirstShard.
    Script& script = logs.script;
    RecordedConnection* first_connection = logs.connect_to_shard(0, kFirstShard);
    RecordedConnection* third_connection = logs.connect_to_shard(0, kThirdShard);
    for (RecordedConnection* connection : {first_connection, third_connection}) script.write(connection);
    script.wait_for(3s);
    logs.save_devices(kDriveGroupSize, 4);
    script.write_only_to(first_connection, {7, 8, 9, 10, 11});
    script.write_only_to(third_connection, {9, 10, 11, 12, 13});  // The stored sample, which 3 drives still satisfy.
    script.wait_for(3s);
    script.injector.crash_drive(13, CrashMode::kKill);
    script.crash_controller(0);
}

// kSecondShard admits the restarted drives, and appends until they are beyond their former positions.
void append_to_second_shard(OldLogScript& logs) {
    logs.script.wait_for(2s);
    RecordedConnection* connection = logs.connect_to_shard(1, kSecondShard);
    for (int count = 0; count < 10; ++count) logs.script.write(connection);
    logs.script.wait_for(2s);
}

void revert_drives_under_appends(OldLogScript& logs, ExtraRestart extra_restart) {
    Script& script = logs.script;
    stop_first_shard_after_a_write(logs);
    for (const Script::Drives& drives : {Script::Drives{7, 8}, {9, 10}}) {
        if (extra_restart == ExtraRestart::kBeforeReversion) {
            script.restart_drives(drives);
            append_to_second_shard(logs);
        }
        for (const size_t drive : drives) script.injector.heal(logs.exchange_device(drive));
        append_to_second_shard(logs);
        if (extra_restart == ExtraRestart::kAfterReversion) {
            script.restart_drives(drives);
            append_to_second_shard(logs);
        }
    }
    ASSERT_TRUE(logs.is_served(kSecondShard));
    ASSERT_FALSE(logs.is_served(kFirstShard));
}

void expect_refusal_after_appends(ExtraRestart extra_restart) {
    const auto steps = [&](Script& script) {
        OldLogScript logs(script);
        revert_drives_under_appends(logs, extra_restart);
        logs.restart_all_nodes();
        script.wait_for(3s);
        logs.expect_no_service();
        EXPECT_THAT(logs.get_health().problems.at(0).action, testing::HasSubstr("force-takeover"));
        logs.force_takeover();
        script.scenario.expect_recovery();
        logs.write_to_shard(kFirstShard);  // Replaces the lost write, which the history check would report.
        logs.restart_all_nodes();
    };
    EXPECT_EQ(run_seed(1, make_run_options({.steps = steps, .shard_count = 8, .drive_group_count = 2})).violation,
              std::nullopt);
}

TEST(OldLogTest, AppendsOfAnotherShardDoNotHideRevertedDevices) { expect_refusal_after_appends(ExtraRestart::kNone); }

TEST(OldLogTest, EarlierRestartDoesNotHideRevertedDevices) {
    expect_refusal_after_appends(ExtraRestart::kBeforeReversion);
}

TEST(OldLogTest, LaterRestartDoesNotHideRevertedDevices) {
    expect_refusal_after_appends(ExtraRestart::kAfterReversion);
}

// The shard should stay offline. See journal/appends-hid-reverted-log-devices.md.
TEST(OldLogTest, ExpectedFailureAppendsHideNoRevertedDevicesBeforeFinalization) {
    const auto steps = [](Script& script) {
        OldLogScript logs(script);
        revert_drives_under_appends(logs, ExtraRestart::kNone);
        logs.restart_all_nodes();
        script.wait_for(3s);
        script.read(logs.connect_to_shard(0, kFirstShard));
    };
    const RunOptions options = make_run_options({.steps = steps, .shard_count = 8, .drive_group_count = 2});
    EXPECT_THAT(run_seed(1, use_first_feature_version(options)).violation,
                testing::Optional(testing::StartsWith("linearizability")));
}

TEST(OldLogTest, CurrentDevicesAreAcceptedAfterMoreRestartsThanTheirHistoryHolds) {
    const auto steps = [](Script& script) {
        OldLogScript logs(script);
        stop_first_shard_after_a_write(logs);
        for (const Script::Drives& drives : {Script::Drives{7, 8}, {9, 10}}) {
            for (size_t count = 0; count < kMaxRecordedBootCount; ++count) {
                script.restart_drives(drives);
                append_to_second_shard(logs);
            }
        }
        ASSERT_FALSE(logs.is_served(kFirstShard));
        logs.restart_all_nodes();
    };
    EXPECT_EQ(run_seed(1, make_run_options({.steps = steps, .shard_count = 8, .drive_group_count = 2})).violation,
              std::nullopt);
}

// Leaves a write to shard 1, which controller 1 owns, that the saved devices of both drive groups lack.
void write_after_saving_all_devices(OldLogScript& logs) {
    RecordedConnection* connection = logs.connect_to_shard(0, 1);
    logs.script.write(connection);
    logs.script.wait_for(kSettleTime);
    logs.save_devices(0, 2 * kDriveGroupSize);
    logs.script.write(connection);
}

TEST(OldLogTest, VerdictWaitsForTheEvidenceOfADisconnectedPeer) {
    const auto steps = [](OldLogScript& logs) {
        write_after_saving_all_devices(logs);
        logs.restart_on_spare_devices({});
        logs.script.injector.heal_after(logs.script.partition_controllers(), 1s);
        const Config& config = logs.script.context.config;
        logs.script.context.network.reset_connections(config.controllers[0].host, config.controllers[1].host);
        logs.script.wait_for(kSettleTime);
        EXPECT_FALSE(logs.is_served(1));
        logs.expect_service_on_current_devices();
    };
    expect_no_violation(steps, /*flush_age=*/1h);
}

TEST(OldLogTest, RunningControllerHasTheEvidenceOfItsPausedOrRestartedPeer) {
    for (const bool is_paused : {true, false}) {
        SCOPED_TRACE(fmt::format("is_paused={}", is_paused));
        const auto steps = [&](OldLogScript& logs) {
            write_after_saving_all_devices(logs);
            logs.script.wait_for(300ms);
            if (!is_paused) logs.script.crash_controller(1);
            logs.restart_on_spare_devices({});
            if (is_paused) logs.script.injector.pause_controller(1, ClockMode::kRunning);
            logs.script.wait_for(kSettleTime);
            EXPECT_FALSE(logs.is_served(1));
            logs.expect_service_on_current_devices();
        };
        expect_no_violation(steps, /*flush_age=*/1h);
    }
}

// Returns the pause of controller 1, which has the only evidence of the write.
Script::FaultId revert_all_nodes_but_a_paused_controller(OldLogScript& logs) {
    write_after_saving_all_devices(logs);
    logs.restart_on_spare_devices({0});
    const Script::FaultId pause = logs.script.injector.pause_controller(1, ClockMode::kRunning);
    logs.script.wait_for(kSettleTime);
    return pause;
}

TEST(OldLogTest, OldDevicesAreNotServedWhileTheOnlyEvidenceIsPaused) {
    const auto steps = [](OldLogScript& logs) {
        logs.disk_ids = DiskIds::kNew;
        revert_all_nodes_but_a_paused_controller(logs);
        logs.script.read(logs.connect_to_shard(0, 1));
        logs.script.scenario.check_histories();
        logs.expect_service_on_current_devices();
    };
    expect_no_violation(steps, /*flush_age=*/1h);
}

TEST(OldLogTest, ResumedControllerRefusesALogThatLacksItsRecordUntilItIsForced) {
    const auto steps = [](OldLogScript& logs) {
        logs.script.injector.heal(revert_all_nodes_but_a_paused_controller(logs));
        logs.script.wait_for(2 * kSettleTime);
        EXPECT_FALSE(logs.is_served(1));
        EXPECT_EQ(logs.get_health().health, Health::kStalled);
        logs.force_takeover();
        logs.script.scenario.expect_recovery();
        logs.write_to_shard(1);  // Replaces the lost write, which the history check would report.
    };
    expect_no_violation(steps, /*flush_age=*/1h);
}

TEST(OldLogTest, ControllerThatMissedAForcedTakeoverServesItsShardsAgain) {
    for (const bool receives_late_command : {false, true}) {
        expect_no_violation([&](OldLogScript& logs) {
            logs.save_devices(kDriveGroupSize);
            logs.write_to_shard(kSecondShard);
            logs.script.wait_for(300ms);
            logs.restart_on_spare_devices({});
            const Script::FaultId pause = logs.script.injector.pause_controller(1, ClockMode::kRunning);
            logs.script.wait_for(kSettleTime);
            for (size_t index = 0; index < (receives_late_command ? 2U : 1U); ++index)
                logs.script.scenario.array.controllers[index].post([](ControllerNode& node) { node.force_takeover(); });
            logs.write_to_shard(kSecondShard);
            logs.script.wait_for(2 * kSettleTime);
            logs.script.injector.heal(pause);
            logs.script.scenario.expect_recovery();
        });
    }
}

TEST(OldLogTest, ControllerThatMissedAForcedTakeoverServesAfterTheLeaderRestarts) {
    expect_no_violation([](OldLogScript& logs) {
        Script& script = logs.script;
        logs.save_devices(kDriveGroupSize);
        for (int count = 0; count < 3; ++count) logs.write_to_shard(kSecondShard);
        script.wait_for(300ms);
        logs.restart_on_spare_devices({});
        const Script::FaultId pause = script.injector.pause_controller(1, ClockMode::kRunning);
        script.wait_for(kSettleTime);
        script.scenario.array.controllers[0].post([](ControllerNode& node) { node.force_takeover(); });
        logs.write_to_shard(kSecondShard);
        script.wait_for(2 * kSettleTime);
        script.injector.heal(script.crash_controller(0));
        script.wait_for(kSettleTime);
        script.injector.heal(pause);
        script.wait_for(30s);
        script.scenario.expect_recovery();
    });
}

TEST(OldLogTest, VerdictDoesNotWaitForAnUnansweredListing) {
    expect_no_violation([](OldLogScript& logs) {
        auto& denials = logs.script.context.simulation.get_bucket().faults.denials;
        logs.script.context.simulation.get_bucket().timeout = 15s;
        denials = {{.operation = ObjectOperation::kList, .is_silent = true}};
        logs.restart_all_nodes();
        logs.script.wait_for(2s);
        denials.clear();
        logs.script.wait_for(4s);
        EXPECT_TRUE(logs.is_served(kSecondShard));
    });
}

TEST(OldLogTest, StoredEvidenceIsTheLatestChangeOfAnyShard) {
    const auto steps = [](OldLogScript& logs) {
        Script& script = logs.script;
        script.crash_controller(1);
        script.wait_for(kSettleTime);
        // The first write to a shard is followed by a root, which would be the latest change.
        for (const ShardId shard : {kFirstShard, kSecondShard}) logs.write_to_shard(shard);
        script.wait_for(kSettleTime);
        logs.write_to_shard(kSecondShard);
        logs.save_devices(kDriveGroupSize);
        logs.write_to_shard(kFirstShard);
        script.wait_for(3s);
        script.cut_power();
        logs.restart_on_spare_devices({});
        logs.expect_no_service();
        logs.expect_service_on_current_devices();
    };
    expect_no_violation(steps, /*flush_age=*/1h);
}

TEST(OldLogTest, SuccessorConfirmsAForcedRestartWithoutTheOtherDriveGroup) {
    expect_no_violation([](OldLogScript& logs) {
        Script& script = logs.script;
        logs.save_devices(0);  // Selects the root copies for list_data_objects().
        script.set_bucket_reachable(false);
        logs.restart_all_nodes();
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot)
            script.injector.crash_drive(kDriveGroupSize + slot, CrashMode::kKill);
        script.wait_for(kSettleTime);
        logs.force_takeover();
        script.wait_for(20s);
        for (const ControllerIndex controller : {0, 1}) script.injector.heal(script.crash_controller(controller));
        script.wait_for(kSettleTime);
        const std::vector<std::string> keys = logs.list_data_objects();
        script.set_bucket_reachable(true);
        script.wait_for(kSettleTime);
        EXPECT_NE(logs.list_data_objects(), keys);
    });
}

TEST(OldLogTest, VerdictWaitsForAnotherDriveGroup) {
    const auto steps = [](OldLogScript& logs) {
        RecordedConnection* connection = logs.connect_and_wait_for_root_copy(0);
        logs.save_devices(0);
        logs.script.write(connection);
        logs.script.wait_for(3s);
        logs.script.cut_power();
        logs.restart_on_spare_devices({});
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot)
            logs.script.injector.crash_drive(kDriveGroupSize + slot, CrashMode::kKill);
        logs.script.wait_for(kSettleTime);
        EXPECT_TRUE(logs.get_health().can_force_takeover);
        logs.script.injector.heal_all();
        logs.expect_no_service();
        EXPECT_FALSE(logs.is_served(0));
        logs.expect_service_on_current_devices();
    };
    expect_no_violation(steps, /*flush_age=*/1h);
}

TEST(OldLogTest, ForkIsRefusedHoweverSoonItStarts) {
    for (const bool restarts_original : {false, true}) {
        const auto steps = [&](Script& script) {
            start_a_fork_after(script, [&] {
                if (!restarts_original) return;
                script.cut_power();
                script.injector.heal_all();
            });
        };
        EXPECT_EQ(run_seed(1, make_run_options({.steps = steps, .flush_age = 100ms})).violation, std::nullopt)
            << "restarts_original=" << restarts_original;
    }
}

// To its fork, a paused array looks stopped.
TEST(OldLogTest, ForkOfAPausedArrayIsRefused) {
    const auto steps = [](Script& script) {
        const auto pause_controllers = [&] {
            for (ControllerIndex index = 0; index < kControllerCount; ++index) {
                script.injector.heal_after(script.injector.pause_controller(index, ClockMode::kRunning), 45s);
            }
        };
        start_a_fork_after(script, pause_controllers, /*renames_endpoint=*/false, DiskIds::kNew);
    };
    EXPECT_EQ(run_seed(1, make_run_options({.steps = steps, .flush_age = 100ms})).violation, std::nullopt);
}

TEST(OldLogTest, ResumedArrayAndItsForkDeleteNoStripOfEachOther) {
    const auto steps = [](Script& script) {
        resume_a_paused_array_beside_its_fork(script, /*has_fork_takeover=*/false);
    };
    const RunOptions options = make_run_options({.steps = steps, .flush_age = 100ms});
    for (uint64_t seed = 1; seed <= 3; ++seed)
        EXPECT_EQ(run_seed(seed, options).violation, std::nullopt) << "seed " << seed;
}

TEST(OldLogTest, ForkDeletesNoStripOfTheResumedArrayAfterATakeover) {
    const auto steps = [](Script& script) {
        resume_a_paused_array_beside_its_fork(script, /*has_fork_takeover=*/true);
    };
    EXPECT_EQ(run_seed(1, make_run_options({.steps = steps, .flush_age = 100ms})).violation, std::nullopt);
}

TEST(OldLogTest, ForkOfARunningArrayIsRefusedByItsBeacons) {
    const auto steps = [](Script& script) {
        start_a_fork_after(script, [&] { script.wait_for(6s); }, /*renames_endpoint=*/true, DiskIds::kSame);
    };
    EXPECT_EQ(run_seed(1, make_run_options({.steps = steps, .flush_age = 100ms})).violation, std::nullopt);
}

TEST(OldLogTest, ForkThatStartsBeforeTheNextBeaconsIsRefused) {
    const auto steps = [](Script& script) {
        start_a_fork_after(script, [] {}, /*renames_endpoint=*/true, DiskIds::kNew);
    };
    EXPECT_EQ(run_seed(1, make_run_options({.steps = steps, .flush_age = 100ms})).violation, std::nullopt);
}

TEST(OldLogTest, ForcedTakeoverAcceptsDevicesThatLackNoFlushedData) {
    expect_no_violation([](OldLogScript& logs) {
        logs.save_devices(kDriveGroupSize);
        for (int count = 0; count < 3; ++count) {
            logs.script.injector.heal(logs.script.crash_controller(1));
            logs.script.wait_for(kSettleTime);
        }
        logs.restart_on_spare_devices({0, 1});
        logs.expect_no_service();
        logs.force_takeover();
        logs.script.scenario.expect_recovery();
        logs.restart_all_nodes();
        logs.script.scenario.expect_recovery();
        logs.write_to_shard(kSecondShard);
        logs.script.wait_for(kSettleTime);
        expect_restore(logs.script.scenario, /*is_flushed=*/true);
    });
}

TEST(OldLogTest, PowerCutDuringABucketOutageWaitsForTheBucket) {
    expect_no_violation([](OldLogScript& logs) {
        logs.write_to_shard(kSecondShard);
        logs.script.set_bucket_reachable(false);
        logs.restart_all_nodes();
        logs.script.wait_for(60s);
        logs.expect_no_service();
        logs.script.set_bucket_reachable(true);
        logs.script.wait_for(4s);
        EXPECT_TRUE(logs.is_served(kSecondShard));
    });
}

TEST(OldLogTest, BlankDriveIsNoMemberWhileItsShardsAreOffline) {
    for (const bool restarts_controllers : {true, false}) {
        expect_no_violation([&](OldLogScript& logs) {
            Script& script = logs.script;
            script.set_bucket_reachable(false);
            if (restarts_controllers) logs.restart_all_nodes();
            script.injector.crash_drive(7, CrashMode::kKill, LogDamage::kBlank);
            for (const size_t drive : {8, 9, 10, 11}) script.injector.crash_drive(drive, CrashMode::kKill);
            script.injector.heal_all();
            script.wait_for(kSettleTime);
            ASSERT_FALSE(logs.is_served(kFirstShard));
            EXPECT_FALSE(logs.get_health().drives[7].is_member);
            EXPECT_EQ(logs.get_health().drives[13].is_member, !restarts_controllers);
        });
    }
}

TEST(OldLogTest, OnlyTheFirstTakeoverOfABucketOutageMustBeForced) {
    expect_no_violation([](OldLogScript& logs) {
        Script& script = logs.script;
        const auto expect_service_after = [&](Duration delay) {
            script.wait_for(delay);
            const Duration start_time = script.context.get_time();
            script.write(logs.connect_to_shard(1, kFirstShard));
            EXPECT_LT((script.context.get_time() - start_time) / 1ms, 100);
        };
        logs.write_to_shard(kFirstShard);
        script.set_bucket_reachable(false);
        logs.restart_all_nodes();
        logs.expect_no_service();
        logs.force_takeover();
        expect_service_after(6s);
        script.wait_for(20s);
        script.injector.crash_controller(0, CrashMode::kKill);
        expect_service_after(500ms);
        script.set_bucket_reachable(true);
        script.injector.heal_all();
        script.scenario.expect_recovery();
        script.wait_for(kSettleTime);
        expect_restore(script.scenario, /*is_flushed=*/true);
    });
}

TEST(OldLogTest, ForcedOldDevicesAreRefusedOnceTheBucketReturns) {
    expect_no_violation([](OldLogScript& logs) {
        logs.save_devices(kDriveGroupSize);
        logs.write_to_shard(kFirstShard);
        logs.script.wait_for(kSettleTime);
        const std::vector<std::string> keys = logs.list_data_objects();
        logs.script.set_bucket_reachable(false);
        logs.restart_on_spare_devices({0, 1});
        logs.expect_no_service();
        logs.force_takeover();
        logs.script.wait_for(20s);
        EXPECT_TRUE(logs.is_served(kSecondShard));
        logs.script.set_bucket_reachable(true);
        logs.script.wait_for(kSettleTime);
        logs.expect_no_service();
        EXPECT_EQ(logs.list_data_objects(), keys);
        logs.script.cut_power();  // The other drives must forget the live sets of the forced epochs.
        logs.expect_service_on_current_devices();
    });
}

TEST(OldLogTest, OldDeviceUsesTheFailureBudgetUntilItsMissingRecordsAreFlushed) {
    expect_no_violation([](OldLogScript& logs) {
        Script& script = logs.script;
        logs.save_devices(0, 2);
        script.write_only_to({0, 1, 2, 3, 4});
        script.write(script.connect(0), 1);  // Shows that the first record committed, so takeover does not repair it.
        script.set_bucket_reachable(false);
        script.cut_power();
        logs.restart_on_spare_devices({});
        script.wait_for(kSettleTime);
        logs.force_takeover();
        script.wait_for(kSettleTime);
        ASSERT_TRUE(logs.is_served(0));
        EXPECT_EQ(logs.get_health().tolerable_drive_failures, 0);
        EXPECT_FALSE(logs.get_health().drives[0].is_member);
        EXPECT_FALSE(logs.get_health().drives[2].can_stop);
        EXPECT_TRUE(logs.get_health().drives[2].is_member);
        script.set_bucket_reachable(true);
        script.scenario.expect_recovery();
        EXPECT_EQ(logs.get_health().tolerable_drive_failures, 2);
    });
}

}  // namespace
}  // namespace vdarray
