// Spares that replace drives.
#include <gtest/gtest.h>

#include "controller/spare_plan.h"
#include "simulation/extra_nodes.h"
#include "simulation/spare_schedules.h"

namespace vdarray {
namespace {

void expect_no_violation(std::function<void(Script&)> steps, size_t spare_count, size_t drive_group_count = 1,
                         bool is_wide = false) {
    const auto run_under_load = [&](Script& script) {
        script.scenario.start_load();
        steps(script);
    };
    const DirectedSchedule schedule{.steps = run_under_load,
                                    .shard_count = 4,
                                    .drive_group_count = drive_group_count,
                                    .flush_age = 1s,
                                    .has_hosts = true};
    const RunOptions options = make_spare_options(schedule, spare_count);
    EXPECT_EQ(run_seed(1, is_wide ? add_wide_segments(options) : options).violation, std::nullopt);
}

void expect_spare_state(Scenario& scenario, const std::string& name, SpareState expected_state) {
    scenario.expect_within("spare", 15s, [&]() -> std::string {
        const ArrayStatus status = scenario.get_status(0).value();
        for (const SpareStatus& spare : status.spares) {
            if (spare.node.name == name && spare.state == expected_state) return "";
        }
        return fmt::format("{} does not have state {}", name, static_cast<int>(expected_state));
    });
}

void expect_no_replacement(Script& script) {
    script.wait_for(4 * kSimulatedSpareTimeout);
    EXPECT_TRUE(script.scenario.array.get_catalog()->topology.slot_generations.empty());
}

std::vector<Script::FaultId> replace_drives(Script& script, const Script::Drives& drives) {
    std::vector<Script::FaultId> faults;
    for (const size_t index : drives) faults.push_back(script.injector.crash_drive(index, CrashMode::kPowerLoss));
    for (const size_t index : drives) expect_slot_generation(script.scenario, index, 1);
    script.scenario.expect_recovery();
    return faults;
}

void restart_array(Script& script, const std::map<size_t, LogDamage>& damage = {}) {
    for (const Script::FaultId fault : script.cut_power(damage)) script.injector.heal(fault);
    script.scenario.expect_progress();
    script.scenario.expect_recovery();
}

void wait_until_assigned(Script& script, size_t index, const std::string& name) {
    EXPECT_TRUE(script.context.wait_until([&] { return script.scenario.array.drives[index].get_host() == name; }, 10s));
}

// The worker handles a heartbeat reply of the evicted drive after the assignment, and before it learns of the address.
TEST(SpareTest, EvictedDriveIsNotReadmittedWhenItsSlotIsAssigned) {
    const auto steps = [](Script& script) {
        RunContext& context = script.context;
        SimulatedArray& array = script.scenario.array;
        context.network.set_extra_delay(array.drives[0].get_host(), "controller-0", 150ms);
        array.drives[0].directory.error = absl::InternalError("injected local disk error");
        script.write(script.connect(0));  // Its flush reveals the error.
        ASSERT_TRUE(context.wait_until([&] { return !array.get_catalog()->topology.evicted_drives.empty(); }, 30s));
        context.simulation.get_bucket().latency = {.minimum = 100ms, .maximum = 100ms};
        script.wait_for(300ms);  // The leader has seen the vacancy, and tests the spare's bucket access.
        ASSERT_FALSE(array.get_catalog()->topology.evicted_drives.empty());
        const Script::FaultId pause = script.injector.pause_controller_thread(0, 1);
        wait_until_assigned(script, 0, "spare-00");
        script.injector.crash_drive(0, CrashMode::kPowerLoss);
        script.injector.heal(pause);
        script.wait_for(200ms);
        script.cut_power({{1, LogDamage::kBlank}, {2, LogDamage::kBlank}});
    };
    EXPECT_EQ(run_seed(1, make_spare_options({.steps = steps, .flush_age = 100ms}, 1)).violation, std::nullopt);
}

TEST(SpareTest, OutlivesEveryOriginalDrive) {
    const auto steps = [](Script& script) {
        for (size_t index = 0; index < 2 * kDriveGroupSize; index += 2) {
            replace_drives(script, {index, index + 1});
            script.injector.heal(script.crash_controller(index / 2 % kControllerCount));
            script.scenario.expect_recovery();
        }
        restart_array(script);
        // The originals return with their old logs, before the spares that have their slots.
        const std::vector<Script::FaultId> original_faults = script.injector.list_faults();
        const std::vector<Script::FaultId> faults = script.cut_power();
        for (const Script::FaultId fault : original_faults) script.injector.heal(fault);
        for (const Script::FaultId fault : std::span(faults).last(kControllerCount)) script.injector.heal(fault);
        script.wait_for(5s);
        script.injector.heal_all();
        script.scenario.expect_recovery();
        for (const DriveNodeConfig& drive : script.context.config.drives)
            expect_spare_state(script.scenario, drive.name, SpareState::kAvailable);
    };
    expect_no_violation(steps, 2 * kDriveGroupSize, /*drive_group_count=*/2);
}

TEST(SpareTest, SparesThatLoseTheirLogsInAPowerCutGetTheirSlotsBack) {
    const auto steps = [](Script& script) {
        script.injector.heal(replace_drives(script, {0}).front());
        replace_drives(script, {1});
        EXPECT_EQ(script.scenario.array.drives[1].get_host(), "drive-00");
        restart_array(script, {{0, LogDamage::kBlank}, {1, LogDamage::kBlank}});
    };
    expect_no_violation(steps, 1);
}

TEST(SpareTest, FindsASpareThatOnlyThreeCatalogRootsName) {
    const auto steps = [](Script& script) {
        const Script::FaultId other = script.injector.crash_drive(1, CrashMode::kKill);
        script.injector.crash_drive(0, CrashMode::kKill);
        wait_until_assigned(script, 0, "spare-00");
        const std::vector<Script::FaultId> faults = script.cut_power({{2, LogDamage::kBlank}, {3, LogDamage::kBlank}});
        script.injector.heal(other);
        for (const Script::FaultId fault : faults) script.injector.heal(fault);
        script.scenario.expect_recovery();
    };
    expect_no_violation(steps, 1);
}

TEST(SpareTest, TakeoverAfterAPowerCutDoesNotAdmitAReplacedDrive) {
    const auto steps = [](Script& script) {
        for (const size_t index : {0, 1}) script.injector.crash_drive(index, CrashMode::kKill);
        wait_until_assigned(script, 0, "spare-00");
        script.cut_power({{2, LogDamage::kBlank}, {3, LogDamage::kBlank}});
        script.injector.heal_all();
        script.scenario.expect_recovery();
    };
    expect_no_violation(steps, 2);
}

TEST(SpareTest, TakeoverDoesNotAdmitAReplacedDriveIfTheNewestCatalogAnswersLast) {
    const auto steps = [](Script& script) {
        SimulatedDevice& slow_device = script.scenario.array.drives[6].device;
        std::vector<Script::FaultId> original_faults;
        for (const size_t index : {0, 1})
            original_faults.push_back(script.injector.crash_drive(index, CrashMode::kKill));
        slow_device.latency = {.minimum = 30ms, .maximum = 30ms};
        wait_until_assigned(script, 0, "spare-00");
        const SimulatedDevice::Contents contents_before_assignment = slow_device.contents;
        const std::vector<Script::FaultId> faults = script.cut_power({{2, LogDamage::kBlank}, {3, LogDamage::kBlank}});
        slow_device.contents = contents_before_assignment;
        for (const Script::FaultId fault : original_faults) script.injector.heal(fault);
        for (size_t index = 0; index < faults.size(); ++index) {
            if (index != 4 && index != 5) script.injector.heal(faults[index]);
        }
        script.wait_for(2s);
        script.injector.heal_all();
        script.scenario.expect_recovery();
    };
    expect_no_violation(steps, 2);
}

TEST(SpareTest, TakeoverDoesNotAdmitAReplacedDriveIfTheControllersKnowNoSpare) {
    const auto steps = [](Script& script) {
        for (const size_t index : {0, 1}) script.injector.crash_drive(index, CrashMode::kKill);
        wait_until_assigned(script, 1, "spare-01");
        const std::vector<Script::FaultId> faults = script.cut_power({{2, LogDamage::kBlank}, {3, LogDamage::kBlank}});
        for (SimulatedController& controller : script.scenario.array.controllers)
            controller.own_config.emplace(script.context.config).spares.clear();
        for (const Script::FaultId fault : script.injector.list_faults()) {
            if (fault != faults[0] && fault != faults[1]) script.injector.heal(fault);
        }
        script.wait_for(3s);
        script.injector.heal_all();
        script.scenario.expect_recovery();
    };
    expect_no_violation(steps, 2);
}

TEST(SpareTest, ReplacesASpareThatFailsWhileItJoins) {
    for (const Duration delay : {0ms, 200ms, 400ms, 600ms}) {
        const auto steps = [delay](Script& script) {
            script.injector.crash_drive(0, CrashMode::kKill);
            wait_until_assigned(script, 0, "spare-00");
            script.wait_for(delay);
            script.injector.crash_drive(0, CrashMode::kPowerLoss);
            script.injector.heal(script.crash_controller(0));
            expect_slot_generation(script.scenario, 0, 2);
            script.cut_power();
            script.injector.heal_all();
            script.scenario.expect_recovery();
            for (const char* name : {"drive-00", "spare-00"})
                expect_spare_state(script.scenario, name, SpareState::kAvailable);
        };
        expect_no_violation(steps, 2);
    }
}

TEST(SpareTest, FormerDriveStaysASpareWhileTheCatalogIsOffline) {
    const auto steps = [](Script& script) {
        script.injector.heal(replace_drives(script, {0}).front());
        expect_spare_state(script.scenario, "drive-00", SpareState::kAvailable);
        const SimulatedDrive& former_drive = script.scenario.array.drive_nodes[0];
        const SimulatedProcess* process = &former_drive.get_process();
        const std::vector<Script::FaultId> faults = script.cut_power();
        for (const Script::FaultId fault : std::span(faults).last(kControllerCount)) script.injector.heal(fault);
        script.wait_for(3s);
        EXPECT_EQ(&former_drive.get_process(), process);
        script.injector.heal_all();
        script.scenario.expect_recovery();
    };
    expect_no_violation(steps, 1);
}

TEST(SpareTest, ControllerWithAnOutdatedCatalogDoesNotTakeASpare) {
    const auto steps = [](Script& script) {
        std::vector<std::string> hosts = {"controller-0", "spare-00"};
        for (size_t index = 1; index < kDriveGroupSize; ++index)
            hosts.push_back(script.context.config.drives[index].host);
        const Script::FaultId original = script.injector.crash_drive(0, CrashMode::kKill);
        script.injector.partition_controller(1, hosts, LinkDirection::kBoth);
        expect_slot_generation(script.scenario, 0, 1);
        script.injector.heal(original);
        expect_spare_state(script.scenario, "drive-00", SpareState::kAvailable);
        const SimulatedDrive& former_drive = script.scenario.array.drive_nodes[0];
        const SimulatedProcess* process = &former_drive.get_process();
        script.wait_for(3s);
        EXPECT_EQ(&former_drive.get_process(), process);
    };
    expect_no_violation(steps, 1);
}

TEST(SpareTest, ReplacesTwoDrivesWithHungLogDevicesInEachDriveGroup) {
    const auto steps = [](Script& script) {
        const Script::Drives indexes = {1, 2, 8, 9};
        for (const size_t index : indexes)
            script.scenario.array.drives[index].device.latency = {.minimum = 1h, .maximum = 1h};
        for (const size_t index : indexes) expect_slot_generation(script.scenario, index, 1);
        for (const size_t index : indexes) script.scenario.array.drive_nodes[index].crash(CrashMode::kKill);
        script.scenario.expect_recovery();
    };
    expect_no_violation(steps, 4, /*drive_group_count=*/2, /*is_wide=*/true);
}

// While fewer than 12 local disks are complete, a responding drive may hold the last copies of strips.
TEST(SpareTest, ReplacesFourDrivesWithFailedLocalDisksOnceTwoAreStopped) {
    const auto steps = [](Script& script) {
        const Script::Drives indexes = {1, 2, 8, 9};
        for (const size_t index : indexes)
            script.scenario.array.drives[index].directory.error = absl::InternalError("injected local disk error");
        expect_no_replacement(script);
        for (const size_t index : {1, 8}) script.injector.crash_drive(index, CrashMode::kKill);
        for (const size_t index : indexes) expect_slot_generation(script.scenario, index, 1);
        script.scenario.expect_recovery();
    };
    expect_no_violation(steps, 4, /*drive_group_count=*/2, /*is_wide=*/true);
}

// The spares should replace them. See journal/spares.md.
TEST(SpareTest, ExpectedFailureReplacesThreeRunningDrivesWithFailedLocalDisks) {
    const auto steps = [](Script& script) {
        for (const size_t index : {1, 2, 8})
            script.scenario.array.drives[index].directory.error = absl::InternalError("injected local disk error");
        script.wait_for(20s);
        expect_no_replacement(script);
    };
    expect_no_violation(steps, 3, /*drive_group_count=*/2, /*is_wide=*/true);
}

// The slot should go to spare-01. See the same file.
TEST(SpareTest, ExpectedFailureSkipsASpareWhoseLocalDiskHasNoRoomForAStrip) {
    const auto steps = [](Script& script) {
        script.scenario.array.drive_nodes[kDriveGroupSize].directory.capacity = 2 * kBlockSize;
        script.wait_for(10s);
        script.injector.crash_drive(4, CrashMode::kPowerLoss);
        wait_until_assigned(script, 4, "spare-00");
    };
    expect_no_violation(steps, 2);
}

// The catalog should have an owner in both cases. See journal/simulator-failures-after-spares.md.
TEST(SpareTest, ExpectedFailureCatalogServesAfterAPowerCutDuringAReplacementWithAnEmptiedBucket) {
    for (const bool is_bucket_emptied : {false, true}) {
        const auto steps = [&](Script& script) {
            script.injector.crash_drive(0, CrashMode::kKill);
            wait_until_assigned(script, 0, "spare-00");
            if (is_bucket_emptied) script.context.simulation.get_bucket().objects.clear();
            for (const Script::FaultId fault : script.cut_power({{2, LogDamage::kBlank}, {3, LogDamage::kBlank}}))
                script.injector.heal(fault);
            script.wait_for(30s);
            EXPECT_EQ(script.scenario.get_status(0).value().catalog_shard.owner.has_value(), !is_bucket_emptied);
        };
        EXPECT_EQ(run_seed(1, make_spare_options({.steps = steps, .flush_age = 1s}, 2)).violation, std::nullopt);
    }
}

TEST(SpareTest, ReplacedDriveKeepsItsLogUntilTheArrayIsRedundant) {
    const auto steps = [](Script& script) {
        const Script::FaultId original = replace_drives(script, {0}).front();
        const Script::FaultId other = script.injector.crash_drive(1, CrashMode::kKill);
        script.injector.heal(original);
        script.wait_for(4 * kSimulatedSpareTimeout);
        expect_spare_state(script.scenario, "drive-00", SpareState::kReplaced);
        script.injector.heal(other);
        expect_spare_state(script.scenario, "drive-00", SpareState::kAvailable);
        EXPECT_TRUE(script.scenario.array.drive_nodes[0].directory.files.empty());
    };
    expect_no_violation(steps, 1);
}

TEST(SpareTest, ReplacesNothingBeyondTheFailureBudget) {
    const auto steps = [](Script& script) {
        for (const size_t index : {7, 8, 9}) script.injector.pause_drive(index, ClockMode::kRunning);
        expect_no_replacement(script);
        script.injector.heal_all();
        expect_no_replacement(script);
    };
    expect_no_violation(steps, 3, /*drive_group_count=*/2);
}

TEST(SpareTest, KeepsADriveThatOneControllerReaches) {
    const auto steps = [](Script& script) {
        script.injector.partition_drive(3, {"controller-0"}, LinkDirection::kBoth);
        expect_no_replacement(script);
    };
    expect_no_violation(steps, 1);
}

TEST(SpareTest, DriveThatReturnsDuringItsEvictionKeepsItsSlot) {
    const auto steps = [](Script& script) {
        auto& denials = script.context.simulation.get_bucket().faults.denials;
        denials.push_back({.operation = ObjectOperation::kPut, .prefix = get_strips_prefix(script.scenario.array_id)});
        script.injector.pause_drive(3, ClockMode::kRunning);
        expect_no_replacement(script);
        EXPECT_EQ(script.scenario.array.get_catalog()->topology.evicted_drives, std::vector<uint16_t>{3});
        script.injector.heal_all();
        script.wait_for(2s);
        denials.clear();
        script.scenario.expect_recovery();
        expect_no_replacement(script);
    };
    expect_no_violation(steps, 1);
}

TEST(SpareTest, ReplacesADriveWithAFailedLocalDiskAndDoesNotReuseIt) {
    const auto steps = [](Script& script) {
        script.scenario.array.drives[2].directory.error = absl::InternalError("injected local disk error");
        expect_slot_generation(script.scenario, 2, 1);
        script.scenario.expect_recovery();
        expect_spare_state(script.scenario, "drive-02", SpareState::kFaulty);
        EXPECT_EQ(count_available_spares(script.scenario.get_status(0).value()), 0);
    };
    expect_no_violation(steps, 1);
}

TEST(SpareTest, ReplacesADriveThatExitsAfterEachRestart) {
    const auto steps = [](Script& script) {
        const auto is_replaced = [&] { return script.scenario.array.drives[3].get_host() == "spare-00"; };
        for (int restart_count = 0; restart_count < 10; ++restart_count) {
            const Script::FaultId fault = script.injector.crash_drive(3, CrashMode::kKill);
            if (script.context.wait_until(is_replaced, kSimulatedSpareTimeout / 2)) break;
            script.injector.heal(fault);
            if (script.context.wait_until(is_replaced, kSimulatedSpareTimeout / 2)) break;
        }
        EXPECT_TRUE(is_replaced());
        script.scenario.expect_recovery();
    };
    expect_no_violation(steps, 1);
}

TEST(SpareTest, KeepsADriveThatWorksForTheTimeoutBetweenItsFailures) {
    const auto steps = [](Script& script) {
        for (int restart_count = 0; restart_count < 4; ++restart_count) {
            const Script::FaultId fault = script.injector.crash_drive(3, CrashMode::kKill);
            script.wait_for(kSimulatedSpareTimeout / 2);
            script.injector.heal(fault);
            expect_no_replacement(script);
        }
    };
    expect_no_violation(steps, 1);
}

TEST(SpareTest, ReplacedDriveOverwritesItsLogBeforeItIsAvailable) {
    const auto steps = [](Script& script) {
        script.write(script.connect(0));
        script.wait_for(1s);
        const Script::FaultId original = replace_drives(script, {0}).front();
        SimulatedDevice& device = script.scenario.array.drive_nodes[0].device;
        const SimulatedDevice::Contents former_contents = device.contents;
        ASSERT_NE(former_contents.lower_bound(kLogRingOffset / kBlockSize), former_contents.end());
        script.injector.heal(original);
        expect_spare_state(script.scenario, "drive-00", SpareState::kAvailable);
        size_t remaining_block_count = 0;
        for (const auto& [index, block] : former_contents) {
            const bool is_zero = std::ranges::all_of(block, [](auto byte) { return byte == decltype(byte){}; });
            remaining_block_count += index >= kLogRingOffset / kBlockSize && !is_zero &&
                                     device.contents.contains(index) &&
                                     std::ranges::equal(block, device.contents.at(index));
        }
        EXPECT_EQ(remaining_block_count, 0);
    };
    expect_no_violation(steps, 1);
}

// Replaces `controller` with a process at another address, and returns that process.
SimulatedController& move_controller(Script& script, ControllerIndex controller) {
    script.crash_controller(controller);
    return dynamic_cast<SimulatedController&>(start_extra_controller(script.scenario, controller).node);
}

void expect_status(Script& script, SimulatedController& controller, const std::string& description,
                   const std::function<bool(const ArrayStatus&)>& predicate) {
    script.scenario.expect_within("moved controller", 30s, [&]() -> std::string {
        const auto get_status = [](ControllerNode& node) { return node.get_status(); };
        const std::optional<ArrayStatus> status = script.context.try_run_task(controller.call(get_status), 2s).value();
        return status && predicate(*status) ? "" : "expected " + description;
    });
}

bool has_available_spare(const ArrayStatus& status) { return count_available_spares(status) == 1; }
bool has_catalog_owner(const ArrayStatus& status) { return status.catalog_shard.owner.has_value(); }

void expect_no_violation_without_load(std::function<void(Script&)> steps, size_t spare_count) {
    const RunOptions options = make_spare_options({.steps = std::move(steps), .flush_age = 1s}, spare_count);
    EXPECT_EQ(run_seed(1, options).violation, std::nullopt);
}

TEST(SpareTest, SparesAndTheirSlotsFollowAControllerToItsNewAddress) {
    const auto steps = [](Script& script) {
        replace_drives(script, {0, 1});
        replace_drives(script, {2});
        SimulatedController& controller = move_controller(script, 1);
        expect_status(script, controller, "an available spare", has_available_spare);
        script.wait_for(2s);
        script.crash_controller(0);
        controller.crash(CrashMode::kKill);
        controller.start();
        expect_status(script, controller, "a leader", has_catalog_owner);
    };
    expect_no_violation_without_load(steps, 4);
}

TEST(SpareTest, SpareFindsAMovedControllerInItsChangedFile) {
    const auto steps = [](Script& script) {
        SimulatedDrive& spare = script.scenario.array.drive_nodes.back();
        spare.crash(CrashMode::kKill);
        spare.own_config = script.context.config;
        spare.start();
        script.crash_controller(0);
        SimulatedController& controller = move_controller(script, 1);
        spare.own_config->controllers = controller.own_config->controllers;
        expect_status(script, controller, "an available spare", has_available_spare);
    };
    expect_no_violation_without_load(steps, 1);
}

TEST(SpareTest, ReplacesADriveWithAHungLogDevice) {
    const auto steps = [](Script& script) {
        SimulatedDrive& drive = script.scenario.array.drives[2];
        drive.device.latency = {.minimum = 1h, .maximum = 1h};
        expect_slot_generation(script.scenario, 2, 1);
        drive.crash(CrashMode::kKill);
        script.scenario.expect_recovery();
    };
    expect_no_violation(steps, 1);
}

TEST(SpareTest, SkipsASpareThatCannotReadTheBucket) {
    const auto steps = [](Script& script) {
        script.context.simulation.get_bucket().faults.denials.push_back({.host = "spare-00"});
        replace_drives(script, {4});
        EXPECT_EQ(script.scenario.array.drives[4].get_host(), "spare-01");
        expect_spare_state(script.scenario, "spare-00", SpareState::kFaulty);
    };
    expect_no_violation(steps, 2);
}

class RandomSpareTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomSpareTest, PassesEveryCheck) {
    EXPECT_EQ(run_seed(GetParam(), make_random_spare_options()).violation, std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSpareTest, testing::Range<uint64_t>(1, 21));

TEST(SpareTest, ReplacesDrivesDuringARollingUpgrade) {
    const RunOptions options = add_wide_segments(make_random_spare_options(/*has_upgrade=*/true));
    for (const uint64_t seed : {1, 2}) EXPECT_EQ(run_seed(seed, options).violation, std::nullopt);
}

}  // namespace
}  // namespace vdarray
