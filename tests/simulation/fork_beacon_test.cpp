// What the bucket beacons show of forks, and of duplicate controllers.
#include <gmock/gmock.h>

#include "admin/health.h"
#include "simulation/extra_nodes.h"
#include "simulation/recovery_drill.h"
#include "simulation/restore_schedules.h"

namespace vdarray {
namespace {

using testing::HasSubstr;
using testing::Not;

std::optional<std::string> find_violation(const std::function<void(Script&)>& steps, uint64_t seed = 1) {
    return run_seed(seed, make_run_options({.steps = steps, .flush_age = 100ms})).violation;
}

// Returns the advice for every problem that mentions a fork.
std::string get_fork_advice(Scenario& scenario) {
    const std::optional<ArrayStatus> status = scenario.get_status(0);
    std::string advice;
    EXPECT_TRUE(status);
    if (!status) return advice;
    for (const Problem& problem : assess_health(*status->config, *status).problems) {
        if (problem.description.find("fork") != std::string::npos) advice += problem.action;
    }
    return advice;
}

// The fork's controllers write beacons, because the original looks stopped. Returns the advice once both have run.
std::string run_fork_during_a_pause(Script& script, bool has_every_drive) {
    script.wait_for(5s);
    const Config config = make_drill_config(script.context.config);
    SimulatedArray fork(script.context, config);
    copy_log_devices(script.scenario.array, fork);
    for (ControllerIndex index = 0; index < kControllerCount; ++index)
        script.injector.heal_after(script.injector.pause_controller(index, ClockMode::kFrozen), 45s);
    script.scenario.live_data_monitor.stop_checks();
    start_fork(script, fork);
    if (!has_every_drive) fork.drives[0].crash(CrashMode::kKill);
    script.wait_for(90s);  // The original lists its root copies every 30 s.
    const std::string advice = get_fork_advice(script.scenario);
    fork.crash_all(CrashMode::kKill);
    script.wait_for(35s);
    return advice;
}

TEST(ForkBeaconTest, StatusAdvisesNoDeletionForAForkThatNeverServed) {
    const auto steps = [](Script& script) {
        const std::string advice = run_fork_during_a_pause(script, /*has_every_drive=*/false);
        EXPECT_THAT(advice, HasSubstr("Stop the fork"));
        EXPECT_THAT(advice, Not(HasSubstr("roots/")));
        script.scenario.expect_recovery();
    };
    EXPECT_EQ(find_violation(steps), std::nullopt);
}

TEST(ForkBeaconTest, DeletionOfTheAdvisedPrefixesRemovesTheRootCopiesOfAFork) {
    const auto steps = [](Script& script) {
        const std::string advice = run_fork_during_a_pause(script, /*has_every_drive=*/true);
        const size_t deleted_count =
            std::erase_if(script.context.simulation.get_bucket().objects, [&](const auto& object) {
                if (parse_restore_point_key(object.first)) return advice.find(object.first) != std::string::npos;
                const std::optional<RootCopyKey> key = parse_root_copy_key(object.first);
                return key &&
                       advice.find(get_shard_roots_prefix(key->array_id, kNoHold, key->shard)) != std::string::npos;
            });
        EXPECT_GT(deleted_count, 0);
        script.scenario.expect_recovery();
    };
    EXPECT_EQ(find_violation(steps), std::nullopt);
}

TEST(ForkBeaconTest, DuplicateControllerIsNotReportedAsAFork) {
    const auto steps = [](Script& script) {
        script.wait_for(5s);
        for (int count = 0; count < 2; ++count) {
            const Script::FaultId pause = script.injector.pause_controller(0, ClockMode::kRunning);
            const ExtraNode duplicate = start_extra_controller(script.scenario, 0);
            script.wait_for(5s);
            script.injector.heal(duplicate.fault);
            script.injector.heal(pause);
            script.wait_for(5s);
        }
        EXPECT_EQ(get_fork_advice(script.scenario), "");
    };
    for (uint64_t seed = 1; seed <= 3; ++seed) EXPECT_EQ(find_violation(steps, seed), std::nullopt) << "seed " << seed;
}

TEST(ForkBeaconTest, DuplicateControllerOnOtherCatalogDrivesIsNotReportedAsAFork) {
    const auto steps = [](Script& script) {
        script.wait_for(5s);
        script.partition(1, {0, 1, 2, 3});
        const ExtraNode duplicate = start_extra_controller(script.scenario, 1);
        for (const size_t drive : {4, 5, 6})
            script.context.network.partition_hosts(duplicate.node.get_host(), script.context.config.drives[drive].host);
        script.wait_for(15s);
        EXPECT_EQ(get_fork_advice(script.scenario), "");
        script.injector.heal(duplicate.fault);
    };
    const RunOptions options = make_run_options({.steps = steps, .shard_count = 2, .drive_group_count = 2});
    EXPECT_EQ(run_seed(1, options).violation, std::nullopt);
}

TEST(ForkBeaconTest, ForkOfAStoppedArrayIsRefused) {
    bool is_fork_accepted = false;
    const auto steps = [&](Script& script) {
        const Config config = make_drill_config(script.context.config);
        SimulatedArray fork(script.context, config);
        script.wait_for(5s);
        script.cut_power();
        copy_log_devices(script.scenario.array, fork, DiskIds::kNew);
        script.wait_for(1s);
        script.context.simulation.get_bucket().on_request = [](std::string_view method, const std::string& key) {
            EXPECT_TRUE(method != "PUT" && method != "DELETE") << method << " " << key;
        };
        start_fork(script, fork);
        script.wait_for(50s);
        const auto read_catalog = [](ControllerNode& node) { return node.read_catalog(); };
        is_fork_accepted = script.context.try_run_task(fork.controllers[0].call(read_catalog), 30s)
                               .value()
                               .value_or(absl::UnavailableError("timeout"))
                               .ok();
        fork.crash_all(CrashMode::kKill);
        script.context.simulation.get_bucket().on_request = nullptr;
    };
    EXPECT_EQ(find_violation(steps), std::nullopt);
    EXPECT_FALSE(is_fork_accepted);
}

// Another endpoint name skips the wait for a change of the catalog, so only the beacons can refuse the fork.
std::optional<std::string> start_fork_after_delay(Duration upload_delay, Duration start_delay) {
    return find_violation([=](Script& script) {
        Duration& beacon_upload_delay = script.context.simulation.get_bucket().beacon_upload_delay;
        script.wait_for(16s);  // The copy then just follows a change of the catalog.
        beacon_upload_delay = upload_delay;
        start_a_fork_after(script, [&] { script.wait_for(start_delay); }, /*renames_endpoint=*/true, DiskIds::kSame);
        beacon_upload_delay = 0s;
    });
}

TEST(ForkBeaconTest, ForkIsRefusedAfterOneBeaconOfTheOriginal) {
    EXPECT_EQ(start_fork_after_delay(/*upload_delay=*/0s, /*start_delay=*/2200ms), std::nullopt);
}

TEST(ForkBeaconTest, ForkIsRefusedAlthoughBeaconUploadsAreSlow) {
    for (const Duration start_delay : {11s, 13s, 15s, 17s})
        EXPECT_EQ(start_fork_after_delay(/*upload_delay=*/4s, start_delay), std::nullopt) << start_delay / 1s;
}

// The last beacon before the watch reports a fast upload, and the next one arrives after the watch.
TEST(ForkBeaconTest, ForkIsRefusedDuringTheFirstSlowBeaconUpload) {
    const auto steps = [](Script& script) {
        const auto delay_uploads = [&] {
            script.wait_for(4s);
            script.context.simulation.get_bucket().beacon_upload_delay = 10s;
            script.injector.heal_after(
                script.injector.add_tolerated_fault(
                    "slow beacon uploads", [&] { script.context.simulation.get_bucket().beacon_upload_delay = 0s; }),
                60s);
            script.wait_for(2s);
        };
        script.wait_for(16s);  // The copy then just follows a change of the catalog.
        start_a_fork_after(script, delay_uploads, /*renames_endpoint=*/true, DiskIds::kNew);
    };
    EXPECT_EQ(find_violation(steps), std::nullopt);
}

}  // namespace
}  // namespace vdarray
