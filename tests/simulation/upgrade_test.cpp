// The finalization of an upgrade under faults, and the releases that an array refuses.
#include <gmock/gmock.h>

#include "simulation/random_upgrade.h"
#include "simulation/restore_checks.h"
#include "simulation/script.h"

namespace vdarray {
namespace {

using testing::HasSubstr;
using testing::Optional;

const Release& kOldRelease = get_program_release();
const Release& kNewRelease = get_next_release();

std::optional<std::string> run_steps(std::function<void(Script&)> steps) {
    return run_seed(1, make_run_options({.steps = std::move(steps), .shard_count = 2, .flush_age = 100ms})).violation;
}

void restart_controller(Script& script, ControllerIndex index, const Release& release) {
    script.scenario.array.controllers[index].installed_release = &release;
    script.injector.heal(script.crash_controller(index));
    script.wait_for(1s);
}

void restart_drive(Script& script, size_t index, const Release& release, LogDamage damage = LogDamage::kNone) {
    script.scenario.array.drives[index].installed_release = &release;
    script.restart_drives({index}, damage);
    script.wait_for(500ms);
}

void upgrade_drives(Script& script) {
    script.write(script.connect(0));
    for (size_t index = 0; index < kDriveGroupSize; ++index) restart_drive(script, index, kNewRelease);
}

void upgrade_nodes(Script& script) {
    upgrade_drives(script);
    for (ControllerIndex index = 0; index < kControllerCount; ++index) restart_controller(script, index, kNewRelease);
    script.scenario.expect_recovery();
}

Status run_finalization(Script& script, ControllerIndex controller = 0, bool is_forced = false) {
    auto task = request_finalization(script.scenario, controller, is_forced);
    return script.context.try_run_task(std::move(task), kProgressTimeout).value().value().status();
}

FeatureVersion get_feature_version(Script& script) { return script.scenario.array.get_catalog()->feature_version; }

// Restarts every node, and the controllers with the old release. Returns the number of drives that refuse them.
size_t count_finalized_drives(Script& script) {
    script.cut_power();
    for (SimulatedNode& node : script.scenario.array.controllers) node.installed_release = &kOldRelease;
    script.injector.heal_all();
    script.wait_for(2s);
    const size_t drive_count =
        std::ranges::count_if(script.scenario.get_status(0).value().drives, &DriveStatus::is_refused);
    for (ControllerIndex index = 0; index < kControllerCount; ++index) restart_controller(script, index, kNewRelease);
    return drive_count;
}

class InterruptedFinalization : public testing::TestWithParam<ControllerIndex> {
protected:
    // Calls `inject_fault` at many times during a finalization. It returns whether the array was finalized.
    static void sweep_finalization(const std::function<bool(Script&)>& inject_fault) {
        std::set<bool> outcomes;
        for (Duration delay{}; delay < 500ms && !HasFailure(); delay += 35ms) {
            const auto steps = [&](Script& script) {
                upgrade_nodes(script);
                script.context.try_run_task(request_finalization(script.scenario, GetParam()), delay);
                outcomes.insert(inject_fault(script));
            };
            EXPECT_EQ(run_steps(steps), std::nullopt) << "delay_ms " << delay / 1ms;
        }
        EXPECT_EQ(outcomes.size(), 2);
    }
};

TEST_P(InterruptedFinalization, CompletesUnaidedOrChangesNothing) {
    sweep_finalization([](Script& script) {
        script.cut_power();
        script.injector.heal_all();
        script.scenario.expect_recovery();
        script.wait_for(1s);
        const bool is_finalized = get_feature_version(script) == kNewRelease.max_feature_version;
        EXPECT_EQ(count_finalized_drives(script), is_finalized ? kDriveGroupSize : 0);
        return is_finalized;
    });
}

TEST_P(InterruptedFinalization, ExcludesOldControllersBeforeTheCatalogChanges) {
    sweep_finalization([](Script& script) {
        const bool is_finalized = get_feature_version(script) == kNewRelease.max_feature_version;
        EXPECT_GE(count_finalized_drives(script), is_finalized ? kFenceQuorum : 0);
        return is_finalized;
    });
}

TEST_P(InterruptedFinalization, IsCompletedByTheOtherController) {
    sweep_finalization([](Script& script) {
        script.crash_controller(GetParam());
        script.wait_for(3s);
        const bool is_finalized = get_feature_version(script) == kNewRelease.max_feature_version;
        EXPECT_EQ(count_finalized_drives(script), is_finalized ? kDriveGroupSize : 0);
        return is_finalized;
    });
}

INSTANTIATE_TEST_SUITE_P(Upgrade, InterruptedFinalization, testing::Values(0, 1));

TEST(Upgrade, FinalizationNeedsEveryNodeUnlessForcedPastASilentOne) {
    const auto steps = [](Script& script) {
        upgrade_drives(script);
        restart_controller(script, 0, kNewRelease);
        script.scenario.expect_recovery();
        EXPECT_THAT(run_finalization(script, 0, /*is_forced=*/true).ToString(), HasSubstr("yet: controller-1"));
        const Script::FaultId pause = script.injector.pause_controller(1, ClockMode::kFrozen);
        script.wait_for(3s);
        EXPECT_THAT(run_finalization(script).ToString(), HasSubstr("unknown: controller-1"));
        EXPECT_EQ(get_feature_version(script), kOldRelease.max_feature_version);

        EXPECT_EQ(run_finalization(script, 0, /*is_forced=*/true), Status());
        script.injector.heal(pause);
        script.wait_for(3s);
        const ArrayStatus status = script.scenario.get_status(1).value();
        EXPECT_EQ(status.controllers[1].state, ControllerState::kStandby);
        for (const DriveStatus& drive : status.drives) EXPECT_THAT(drive.problem, HasSubstr("cannot be reversed"));
        restart_controller(script, 1, kNewRelease);
    };
    EXPECT_EQ(run_steps(steps), std::nullopt);
}

TEST(Upgrade, BlankDriveOfTheOldReleaseIsRefusedAfterFinalization) {
    const auto steps = [](Script& script) {
        upgrade_nodes(script);
        EXPECT_EQ(run_finalization(script), Status());
        restart_drive(script, 3, kOldRelease, LogDamage::kBlank);
        EXPECT_THAT(script.scenario.get_status(0).value().drives[3].problem, HasSubstr("cannot be reversed"));
        restart_drive(script, 3, kNewRelease);
        script.scenario.expect_recovery();
        script.wait_for(1s);
        EXPECT_EQ(count_finalized_drives(script), kDriveGroupSize);
    };
    EXPECT_EQ(run_steps(steps), std::nullopt);
}

TEST(Upgrade, ReleaseThatSkipsAFinalizationIsRefused) {
    const FeatureVersion version = kNewRelease.max_feature_version;
    const Release later_release{"later", version, static_cast<FeatureVersion>(version + 1)};
    const auto steps = [&](Script& script) {
        upgrade_nodes(script);
        restart_controller(script, 1, later_release);
        EXPECT_THAT(script.scenario.get_status(0).value().refusals.at(0).cause, HasSubstr("finalize` first"));
        restart_drive(script, 3, later_release);
    };
    EXPECT_THAT(run_steps(steps), Optional(testing::ContainsRegex("fatal error.*finalize` first")));
}

TEST(Upgrade, RestoreNeedsAReleaseWithTheFeatureVersionOfTheBackup) {
    const auto restore_with_release = [](const Release& release) {
        return run_steps([&](Script& script) {
            upgrade_nodes(script);
            EXPECT_EQ(run_finalization(script), Status());
            script.wait_for(10s);
            script.context.client.release = &release;
            expect_restore(script.scenario, /*is_flushed=*/true);
        });
    };
    EXPECT_EQ(restore_with_release(kNewRelease), std::nullopt);
    EXPECT_THAT(restore_with_release(kOldRelease), Optional(HasSubstr("run this command with a newer release")));
}

}  // namespace
}  // namespace vdarray
