#include "simulation/spare_schedules.h"

#include "simulation/random_faults.h"
#include "simulation/random_upgrade.h"

namespace vdarray {
namespace {

using FaultId = FaultInjector::FaultId;

// Longer than the time for which a spare counts as faulty after a failed bucket check.
constexpr Duration kReplacementTimeout = 90s;

void add_spares(Config& config, size_t spare_count) {
    config.drive.spare_timeout = kSimulatedSpareTimeout;
    for (size_t index = 0; index < spare_count; ++index) {
        DriveNodeConfig& node = config.spares.emplace_back();
        node.name = node.host = fmt::format("spare-{:02}", index);
    }
}

Task<> follow_slot_changes(Scenario& scenario) {
    while (true) {
        co_await sleep_for(1ms);
        const CatalogSnapshot catalog = scenario.array.get_catalog();
        for (const size_t index : catalog->topology.evicted_drives) {
            scenario.budget.begin_drive_fault(index);
            scenario.budget.record_drive_restart(index);
            scenario.budget.end_drive_fault(index);
        }
        for (size_t index = 0; index < catalog->topology.drives.size(); ++index) {
            const DriveNodeConfig& holder = catalog->topology.drives[index];
            if (holder.host == scenario.array.drives[index].get_host()) continue;
            scenario.injector.assign_slot(
                index, *std::ranges::find(scenario.array.drive_nodes, holder.host, &SimulatedNode::get_host));
            scenario.observer.connect_to_drive(index, holder);
            scenario.live_data_monitor.watch_local_disk(index);
        }
    }
}

RunOptions add_slot_tracking(RunOptions options) {
    options.schedule = [schedule = options.schedule](Scenario& scenario) {
        TaskScope tracker(scenario.context.client.executor);
        tracker.spawn(follow_slot_changes(scenario));
        schedule(scenario);
    };
    return options;
}

FaultId fail_drive(Scenario& scenario, size_t index) {
    FaultInjector& injector = scenario.injector;
    SimulationRandom& random = scenario.context.random;
    switch (random.generate_below(4)) {
        case 0:
            return injector.crash_drive(index, CrashMode::kPowerLoss,
                                        random.choose_from({LogDamage::kNone, LogDamage::kBlank}));
        case 1:
            return injector.pause_drive(index, random.choose_from({ClockMode::kRunning, ClockMode::kFrozen}));
        case 2:
            return injector.partition_drive(index, {"controller-0", "controller-1"}, LinkDirection::kBoth);
        default:
            return injector.fail_log_writes(index);
    }
}

// The drives return at a random step of their replacement, or during the next round.
void fail_drives_until_replacement(Scenario& scenario, RandomFaults& faults) {
    RunContext& context = scenario.context;
    SimulationRandom& random = context.random;
    const CatalogSnapshot initial = scenario.array.get_catalog();
    const size_t index = random.generate_below(initial->topology.drives.size());
    std::vector<FaultId> ids = {fail_drive(scenario, index)};
    if (random.generate_bool(0.5)) ids.push_back(fail_drive(scenario, (index + 1) % initial->topology.drives.size()));
    const bool awaits_assignment = random.generate_bool(0.7);
    const auto has_reached_step = [&] {
        const CatalogSnapshot catalog = scenario.array.get_catalog();
        return awaits_assignment ? catalog->topology.slot_generations != initial->topology.slot_generations
                                 : !catalog->topology.evicted_drives.empty();
    };
    if (!context.wait_until(has_reached_step, kReplacementTimeout))
        context.abort_run("replacement",
                          fmt::format("no spare replaces drive {}; {}", index, scenario.describe_health_problem()));
    scenario.start_burst();
    scenario.wait_for_events(random.generate_below(random.choose_from({30, 1000, 10000})));
    if (random.generate_bool(0.6)) {
        for (const FaultId id : ids) scenario.injector.heal_after(id, random.generate_log_duration(10us, 1s));
    }
    faults.inject_fault(2s, /*must_heal=*/true);
}

void run_random_spare_schedule(bool has_upgrade, Scenario& scenario) {
    scenario.start_load();
    RandomFaults faults(scenario);
    scenario.expect_recovery();
    std::optional<RandomUpgrade> upgrade;
    if (has_upgrade) upgrade.emplace(scenario);
    for (uint64_t count = scenario.context.random.generate_between(1, 3); count > 0; --count) {
        if (upgrade) {
            upgrade->run_steps();
            scenario.expect_recovery();
        }
        fail_drives_until_replacement(scenario, faults);
        run_fault_rounds(scenario, faults);
        scenario.expect_progress();
        scenario.context.wait_for(
            std::max(0ns, scenario.context.simulation.get_bucket().last_hang_end_time - scenario.context.get_time()));
        faults.get_bucket_damage().expect_repair();
        scenario.expect_recovery();
    }
    if (upgrade) upgrade->expect_completion();
    scenario.read_back_volumes();
}

}  // namespace

RunOptions make_spare_options(const DirectedSchedule& schedule, size_t spare_count) {
    RunOptions options = add_slot_tracking(make_run_options(schedule));
    options.edit_tunables = [edit_tunables = options.edit_tunables, spare_count](Tunables& tunables) {
        edit_tunables(tunables);
        add_spares(tunables.config, spare_count);
    };
    return options;
}

RunOptions make_random_spare_options(bool has_upgrade) {
    const auto edit_tunables = [](Tunables& tunables) {
        add_spares(tunables.config, 3);
        if (tunables.fault_scope == FaultScope::kDataLoss) tunables.fault_scope = FaultScope::kWithinBudget;
    };
    return add_slot_tracking({std::bind_front(run_random_spare_schedule, has_upgrade), edit_tunables});
}

void expect_slot_generation(Scenario& scenario, size_t index, uint32_t expected_generation) {
    scenario.expect_within("replacement", kReplacementTimeout, [&] {
        const uint32_t generation = scenario.array.get_catalog()->topology.get_slot_generation(index);
        return generation == expected_generation
                   ? ""
                   : fmt::format("slot {} has generation {}, not {}", index, generation, expected_generation);
    });
}

void return_a_replaced_drive_while_its_successor_is_down(Script& script) {
    script.write(script.connect(0));
    const FaultId pause = script.injector.pause_drive(0, ClockMode::kFrozen);
    expect_slot_generation(script.scenario, 0, 1);
    script.scenario.expect_recovery();
    script.write(script.connect(0));
    script.injector.crash_drive(0, CrashMode::kKill);
    script.injector.heal(pause);
    script.wait_for(4 * kSimulatedSpareTimeout);
    if (script.scenario.array.get_catalog()->topology.drives[0].name != "spare-00")
        script.context.abort_run("slot generation",
                                 "the replaced drive has displaced its successor, which has the current log");
}

// The write is sent before the owner acts on the eviction, and reaches only drives 0 to 3 at first.
void delay_the_reply_of_an_evicted_drive(Script& script) {
    SimulatedArray& array = script.scenario.array;
    RecordedConnection* connection = script.connect(0);
    array.drives[0].directory.error = absl::InternalError("injected local disk error");
    script.write(connection, 1);  // Its flush reveals the error.
    if (!script.context.wait_until([&] { return !array.get_catalog()->topology.evicted_drives.empty(); },
                                   kReplacementTimeout))
        script.context.abort_run("schedule", "drive 0 is not evicted");
    auto& denials = script.context.simulation.get_bucket().faults.denials;
    denials.push_back({.operation = ObjectOperation::kPut, .prefix = get_strips_prefix(script.scenario.array_id)});
    const Script::Drives other_drives = {4, 5, 6};
    const FaultId partition = script.partition(0, other_drives, LinkDirection::kOutbound);
    array.drives[0].device.latency = {.minimum = 300ms, .maximum = 300ms};
    script.start_write(connection);
    script.wait_for(300ms);
    for (const size_t index : other_drives)
        script.context.network.reset_connections(array.controllers[0].get_host(), array.drives[index].get_host());
    script.injector.heal(partition);
    script.wait_for(1s);
    script.crash_controller(0);
    script.restart_drives({1, 2}, LogDamage::kBlank);
    script.wait_for(2s);
    denials.clear();
    script.injector.heal_all();
    script.scenario.read_back_volumes();
}

void lose_two_logs_while_an_evicted_drive_holds_a_record(Script& script) {
    auto& denials = script.context.simulation.get_bucket().faults.denials;
    denials.push_back({.operation = ObjectOperation::kPut, .prefix = get_strips_prefix(script.scenario.array_id)});
    script.write_only_to({0, 1, 2, 3, 4});
    const FaultId pause = script.injector.pause_drive(0, ClockMode::kFrozen);
    script.wait_for(4 * kSimulatedSpareTimeout);
    script.cut_power({{1, LogDamage::kBlank}, {2, LogDamage::kBlank}});
    script.injector.heal(pause);
    denials.clear();
}

}  // namespace vdarray
