// Replacements, changes of address and expansion.
#include <gtest/gtest.h>

#include "log/drive_group.h"
#include "simulation/extra_nodes.h"
#include "simulation/topology_schedules.h"

namespace vdarray {
namespace {

void expect_no_violation(const DirectedSchedule& schedule, uint64_t seed_count = 3) {
    for (uint64_t seed = 1; seed <= seed_count; ++seed) {
        EXPECT_EQ(run_seed(seed, make_run_options(schedule)).violation, std::nullopt) << "seed " << seed;
    }
}

void expect_host(Scenario& scenario, const std::function<std::string(const ArrayStatus&)>& get_host,
                 const std::string& expected_host) {
    scenario.expect_within("address", 10s, [&] {
        const std::string host = get_host(scenario.get_status(0).value());
        return host == expected_host ? "" : fmt::format("the host is {:?}, not {}", host, expected_host);
    });
}

std::string get_first_drive_host(const ArrayStatus& status) {
    return status.drives[0].is_responding ? status.config->drives[0].host : "";
}

std::string get_follower_host(const ArrayStatus& status) {
    return status.controllers[1].state == ControllerState::kUp ? status.config->controllers[1].host : "";
}

TEST(TopologyTest, DuplicatesOutwaitARestartAndReplaceALostNode) {
    expect_no_violation({[](Script& script) {
        Scenario& scenario = script.scenario;
        const SimulatedNode& drive = start_extra_drive(scenario, 0, false).node;
        const SimulatedNode& controller = start_extra_controller(scenario, 1).node;
        const auto crash_originals = [&] {
            return std::array{script.injector.crash_drive(0, CrashMode::kKill),
                              script.injector.crash_controller(1, CrashMode::kKill)};
        };
        script.wait_for(4s);
        for (const Script::FaultId fault : crash_originals()) script.injector.heal_after(fault, 2500ms);
        script.wait_for(8s);
        expect_host(scenario, get_first_drive_host, "drive-00");
        expect_host(scenario, get_follower_host, "controller-1");
        crash_originals();
        expect_host(scenario, get_first_drive_host, drive.get_host());
        expect_host(scenario, get_follower_host, controller.get_host());
    }});
}

TEST(TopologyTest, NewLeaderServesAShardBeforeItMovesItsLog) {
    const auto steps = [](Script& script) {
        constexpr ShardId kShard = 2;
        Scenario& scenario = script.scenario;
        script.write(script.connect(0, kShard));
        scenario.start_expansion();
        ASSERT_TRUE(script.context.wait_until(
            [&] { return scenario.array.get_catalog()->topology.get_drive_group_count() == 2; }, 5s));
        script.set_log_latency(300ms);
        script.crash_controller(0);
        const auto expect_owner = [&](ShardId shard, Duration timeout) {
            scenario.expect_within("progress", timeout, [&] {
                return scenario.get_status(1).value().shards[shard].owner == 1 ? "" : fmt::format("shard {}", shard);
            });
        };
        expect_owner(0, kProgressTimeout);
        expect_owner(kShard, 300ms);
        script.set_log_latency(50us);
    };
    expect_no_violation({.steps = steps, .shard_count = 4, .drive_group_count = 2, .added_drive_group_count = 1});
}

TEST(TopologyTest, MemberThatReturnsDuringItsReplacementVotesAgain) {
    expect_no_violation({[](Script& script) {
        script.set_bucket_reachable(false);
        script.write_only_to({0, 1, 2, 3, 4});
        const Script::FaultId pause = script.injector.pause_drive(0, ClockMode::kRunning);
        const ExtraNode duplicate = start_extra_drive(script.scenario, 0, false);
        expect_host(script.scenario, get_first_drive_host, duplicate.node.get_host());
        script.wait_for(1s);
        script.injector.heal(duplicate.fault);
        script.injector.heal(pause);
        expect_host(script.scenario, get_first_drive_host, "drive-00");
        script.wait_for(1s);
        script.restart_drives({4, 5, 6});
        script.wait_for(3s);
        EXPECT_EQ(script.scenario.get_status(0).value().shards.at(0).problem, "");
    }});
}

TEST(TopologyTest, OneOfTwoControllersThatStartTogetherJoins) {
    const auto steps = [](Script& script) {
        const Script::FaultId crash = script.injector.crash_controller(1, CrashMode::kKill);
        script.wait_for(2s);
        start_extra_controller(script.scenario, 1);
        script.injector.heal(crash);
        script.wait_for(3s);
        const Epoch view = script.scenario.get_status(0).value().catalog_shard.epoch;
        script.wait_for(10s);
        const ArrayStatus status = script.scenario.get_status(0).value();
        EXPECT_EQ(status.controllers[1].state, ControllerState::kUp);
        EXPECT_EQ(status.catalog_shard.epoch, view);
    };
    expect_no_violation({steps}, 10);
}

// A starting controller uses the drive groups of its file until it has read the catalog.
TEST(TopologyTest, SurveyOfBucketBeaconsOutlivesAnAppendedDriveGroup) {
    DirectedSchedule schedule = make_appended_drives_schedule();
    schedule.steps = [](Script& script) {
        // Only drives with an array id are surveyed.
        DriveGroup group(script.context.client, script.context.config, 1, [] { return DriveHeartbeat{}; });
        script.wait_for(1s);
        const Root root{
            .array_id = script.scenario.array_id, .shard = kCatalogShard, .revision = Root::kRetiredRevision};
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot)
            EXPECT_TRUE(script.context.try_run_task(group.call(slot, StoreRoot{root}), 1s).value().ok());
        auto& denials = script.context.simulation.get_bucket().faults.denials;
        for (const SimulatedDrive& drive : script.scenario.array.drives)
            denials.push_back({.host = drive.get_host(), .is_silent = true});
        denials.erase(denials.begin(), denials.begin() + kDriveGroupSize);
        for (int restart_count = 0; restart_count < 5; ++restart_count) {
            script.injector.heal(script.crash_controller(0));
            script.wait_for(5s);
        }
        denials.clear();
    };
    expect_no_violation(schedule);
}

TEST(TopologyTest, MovedLogsLeaveNoRecordsBehind) {
    const auto steps = [](Script& script) {
        script.write_only_to(script.connect(0, 2), {0, 1, 2, 3, 4});
        const Script::FaultId crash = script.injector.crash_drive(0, CrashMode::kKill);
        script.scenario.start_expansion();
        script.context.wait_until([&] { return script.context.get_drive_group(2) == 1; }, 10s);
        script.injector.heal(crash);
        script.scenario.expect_recovery();
        // Drive 0 now receives every record, and its log wraps.
        for (const size_t drive : {5, 6}) script.injector.crash_drive(drive, CrashMode::kKill);
        RecordedConnection* connection = script.connect(0);
        for (int count = 0; count < 64; ++count) {
            script.write(connection);
            script.wait_for(100ms);
        }
        const DriveHeartbeat::Reply report = script.scenario.get_status(0).value().drives[0].report;
        EXPECT_LT(report.log_used_bytes, report.log_capacity_bytes / 2);
    };
    expect_no_violation(
        {.steps = steps, .shard_count = 4, .drive_group_count = 2, .added_drive_group_count = 1, .log_size = kMiB});
}

// The seed decides the step of the expansion, and which controller and drives fail.
TEST(TopologyTest, ExpansionSurvivesFailuresAtAnyStep) {
    const auto steps = [](Script& script) {
        Scenario& scenario = script.scenario;
        SimulationRandom& random = script.context.random;
        scenario.start_load();
        scenario.start_expansion();
        const auto get_version = [&] { return scenario.array.get_catalog()->version; };
        const uint64_t version = get_version() + random.generate_below(3);
        script.context.wait_until([&] { return get_version() >= version; }, 10s);
        const SimulatedDevice& device = scenario.array.drives[random.choose_from<size_t>({0, kDriveGroupSize})].device;
        const uint64_t write_count = device.get_write_count() + random.generate_below(12);
        script.context.wait_until([&] { return device.get_write_count() >= write_count; }, 1s);
        scenario.wait_for_events(random.generate_below(100));
        const ControllerIndex controller = random.generate_below(kControllerCount);
        if (random.generate_bool(0.5)) {
            script.crash_controller(controller);
        } else {
            script.injector.pause_controller(controller, ClockMode::kFrozen);
        }
        for (int count = 0; count < 2; ++count) {
            const size_t drive = random.generate_below(scenario.array.drives.size());
            script.injector.crash_drive(drive, CrashMode::kPowerLoss,
                                        random.choose_from({LogDamage::kBlank, LogDamage::kOld}));
        }
        scenario.expect_progress();
        script.injector.heal_all();
        scenario.expect_recovery();
        EXPECT_EQ(script.context.get_drive_group(3), 1);
    };
    expect_no_violation(
        {.steps = steps, .shard_count = 4, .drive_group_count = 2, .added_drive_group_count = 1, .has_hosts = true},
        60);
}

}  // namespace
}  // namespace vdarray
