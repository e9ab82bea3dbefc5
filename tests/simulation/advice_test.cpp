// P7: an operator who reads only the text of `status`, and does what it says, gets the array back.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <absl/strings/match.h>

#include <random>

#include "admin/health.h"
#include "simulation/script.h"

namespace vdarray {
namespace {

enum class DriveFault { kNone, kExited, kPaused, kDestroyed, kRestarted };
enum class ControllerFault { kNone, kLeaderExits, kBothRestart };
enum class Preference { kStartDrives, kForceTakeover };

// Covers the detection of a failure and two attempts at takeover.
constexpr Duration kSettleTime = 6s;

struct FaultState {
    std::vector<DriveFault> drives;
    ControllerFault controllers = ControllerFault::kNone;
    size_t first_drive = 0;
    Preference preference = Preference::kStartDrives;
};

class SimulatedOperator {
public:
    SimulatedOperator(Script& script, FaultState state) : script_(script), state_(std::move(state)) {}

    void inject_faults() {
        for (uint32_t shard = 0; shard < script_.context.config.array.shard_count; ++shard) {
            script_.write(script_.connect(0, shard));
        }
        FaultInjector& injector = script_.injector;
        for (size_t index = state_.first_drive; index < state_.first_drive + kDriveGroupSize; ++index) {
            const DriveFault fault = get_fault(index);
            if (fault == DriveFault::kRestarted) script_.restart_drives({index});
            if (fault == DriveFault::kPaused) drive_faults_[index] = injector.pause_drive(index, ClockMode::kRunning);
            if (fault != DriveFault::kExited && fault != DriveFault::kDestroyed) continue;
            drive_faults_[index] = injector.crash_drive(
                index, CrashMode::kKill, fault == DriveFault::kExited ? LogDamage::kNone : LogDamage::kBlank);
        }
        if (state_.controllers == ControllerFault::kLeaderExits) controller_fault_ = script_.crash_controller(0);
        if (state_.controllers == ControllerFault::kBothRestart) {
            for (const auto fault : {script_.crash_controller(0), script_.crash_controller(1)}) injector.heal(fault);
        }
    }

    // Takes one action at a time, so that every intermediate state is checked.
    void follow_advice() {
        read_status();
        while (report_.health == Health::kStalled && !has_action("Every VM and log device is lost")) {
            const std::string advice = describe_report();
            SCOPED_TRACE(advice);
            ASSERT_NO_FATAL_FAILURE(take_action_against_stall());
        }
        if (report_.health == Health::kStalled) {
            EXPECT_GE(std::ranges::count(state_.drives, DriveFault::kDestroyed), 3) << describe_report();
            return;
        }
        while (!drive_faults_.empty()) {
            const std::string& name = get_drive_name(drive_faults_.begin()->first);
            EXPECT_TRUE(has_action(fmt::format("`vdarray drive replace {}`", name))) << describe_report();
            start_next_drive();
        }
        if (controller_fault_) {
            EXPECT_TRUE(has_action("Start controller-0")) << describe_report();
            script_.injector.heal(*controller_fault_);
        }
        script_.scenario.expect_recovery();
        script_.scenario.read_back_volumes();
    }

private:
    void take_action_against_stall() {
        EXPECT_FALSE(has_action("drive replace"));
        EXPECT_FALSE(has_action("reach the object store"));
        EXPECT_EQ(has_action("force-takeover"), report_.can_force_takeover);
        if (state_.preference == Preference::kForceTakeover && report_.can_force_takeover) {
            for (SimulatedController& controller : script_.scenario.array.controllers) {
                controller.post([](ControllerNode& node) { node.force_takeover(); });
            }
            read_status();
            ASSERT_NE(report_.health, Health::kStalled) << describe_report();
            return;
        }
        ASSERT_FALSE(drive_faults_.empty());
        std::vector<std::string> names;
        names.reserve(drive_faults_.size());
        for (const auto& [index, fault] : drive_faults_) names.push_back(get_drive_name(index));
        EXPECT_TRUE(has_description(fmt::format("waiting for {}", fmt::join(names, ", "))));
        EXPECT_TRUE(has_action(fmt::format("Start {}, or make them", fmt::join(names, ", "))));
        const bool promises_five = has_description("5 of 7") && !has_description("all 7");
        EXPECT_TRUE(promises_five || has_description("all 7"));
        start_next_drive();
        EXPECT_FALSE(promises_five && drive_faults_.size() <= 2 && report_.health == Health::kStalled)
            << describe_report();
    }

    void start_next_drive() {
        script_.injector.heal(drive_faults_.extract(drive_faults_.begin()).mapped());
        read_status();
    }

    // Like the command, prefers a controller that serves.
    void read_status() {
        script_.wait_for(kSettleTime);
        for (ControllerIndex index = 0; index < kControllerCount; ++index) {
            const std::optional<ArrayStatus> status = script_.scenario.get_status(index);
            if (!status) continue;
            report_ = assess_health(*status->config, *status);
            if (is_serving(status->controllers[index].state)) return;
        }
    }

    bool has_text(std::string Problem::* field, const std::string& text) const {
        return std::ranges::any_of(report_.problems,
                                   [&](const Problem& problem) { return absl::StrContains(problem.*field, text); });
    }
    bool has_action(const std::string& text) const { return has_text(&Problem::action, text); }
    bool has_description(const std::string& text) const { return has_text(&Problem::description, text); }
    DriveFault get_fault(size_t index) const { return state_.drives[index - state_.first_drive]; }
    const std::string& get_drive_name(size_t index) const { return script_.context.config.drives[index].name; }

    std::string describe_report() const {
        std::string text;
        for (const Problem& problem : report_.problems)
            text += fmt::format("\n{} -> {}", problem.description, problem.action);
        return text;
    }

    Script& script_;
    FaultState state_;
    std::map<size_t, Script::FaultId> drive_faults_;
    std::optional<Script::FaultId> controller_fault_;
    HealthReport report_;
};

// Appends every multiset of kDriveGroupSize faults that starts with `prefix`.
void append_fault_combinations(const std::vector<DriveFault>& prefix, std::vector<std::vector<DriveFault>>& output) {
    if (prefix.size() == kDriveGroupSize) return output.push_back(prefix);
    const int first_fault = prefix.empty() ? 0 : static_cast<int>(prefix.back());
    for (int fault = first_fault; fault <= static_cast<int>(DriveFault::kRestarted); ++fault) {
        std::vector<DriveFault> extended = prefix;
        extended.push_back(static_cast<DriveFault>(fault));
        append_fault_combinations(extended, output);
    }
}

class AdviceTest : public testing::TestWithParam<ControllerFault> {};

TEST_P(AdviceTest, FollowingStatusEndsEveryOutageOfADriveGroup) {
    std::vector<std::vector<DriveFault>> combinations;
    append_fault_combinations({}, combinations);
    ASSERT_EQ(combinations.size(), 330);
    std::mt19937 random(static_cast<int>(GetParam()));
    for (size_t seed = 0; seed < combinations.size() && !HasFailure(); ++seed) {
        const size_t drive_group = random() % 4 == 0 ? 1 : 0;
        FaultState state{combinations[seed], GetParam(), drive_group * kDriveGroupSize,
                         static_cast<Preference>(random() % 2)};
        std::ranges::shuffle(state.drives, random);
        std::string faults;
        for (const DriveFault fault : state.drives) faults += "-EPDR"[static_cast<int>(fault)];
        SCOPED_TRACE(fmt::format("seed={} faults={} drive_group={}", seed, faults, drive_group));
        const auto steps = [&state](Script& script) {
            SimulatedOperator simulated_operator(script, state);
            simulated_operator.inject_faults();
            simulated_operator.follow_advice();
        };
        const DirectedSchedule schedule{
            .steps = steps, .shard_count = drive_group == 0 ? 2U : 4U, .drive_group_count = drive_group + 1};
        EXPECT_EQ(run_seed(seed, make_run_options(schedule)).violation, std::nullopt);
    }
}

INSTANTIATE_TEST_SUITE_P(ControllerFaults, AdviceTest,
                         testing::Values(ControllerFault::kNone, ControllerFault::kLeaderExits,
                                         ControllerFault::kBothRestart));

}  // namespace
}  // namespace vdarray
