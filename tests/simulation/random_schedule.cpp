#include "simulation/random_schedule.h"

#include "admin/health.h"
#include "simulation/bucket_outage_check.h"
#include "simulation/drive_group_reversion.h"
#include "simulation/random_faults.h"
#include "simulation/random_upgrade.h"
#include "simulation/recovery_drill.h"
#include "simulation/restore_checks.h"
#include "simulation/storage_checks.h"

namespace vdarray {
namespace {

// Longer than the detection of a silent drive.
constexpr Duration kMaxOutageDuration = 3s;
// Longer than for an outage, because a single operation without responses resembles a saturated link at first.
constexpr Duration kDenialReportTimeout = 6s;
constexpr Duration kRootBackupTimeout = 3s;

void wait_for_fault_time(Scenario& scenario) {
    RunContext& context = scenario.context;
    // The takeover after a silent failure starts at about failure_timeout.
    const Duration failure_timeout = context.config.array.failure_timeout;
    context.wait_for(context.random.choose_from(
        {Duration(0), Duration(0), context.random.generate_log_duration(100us, failure_timeout),
         context.random.generate_duration(failure_timeout - 100ms, failure_timeout + 200ms)}));
    if (context.random.generate_bool(0.6)) scenario.start_burst();
    scenario.wait_for_events(context.random.generate_below(context.random.choose_from({30, 300, 2000})));
}

// Faults last long enough to be detected by timeout.
void inject_slow_faults(Scenario& scenario, RandomFaults& faults) {
    for (uint64_t count = scenario.context.random.generate_between(1, 5); count > 0; --count) {
        wait_for_fault_time(scenario);
        faults.inject_fault(kMaxOutageDuration + 1s, /*must_heal=*/false);
    }
}

// Short faults interrupt the recovery from earlier ones, so that records and roots reach arbitrary subsets of drives.
void inject_rapid_faults(Scenario& scenario, RandomFaults& faults) {
    SimulationRandom& random = scenario.context.random;
    const Duration max_duration = random.choose_from<Duration>({50ms, 400ms, 1500ms});
    for (uint64_t count = random.generate_between(5, 30); count > 0; --count) {
        if (random.generate_bool(0.3)) scenario.start_burst();
        scenario.wait_for_events(random.generate_below(random.choose_from({10, 100, 500, 1500})));
        faults.inject_fault(max_duration, /*must_heal=*/true);
    }
}

// The array then does not depend on the node at `host`.
bool is_replaced(const Config& config, const std::string& host) {
    return !host.empty() && std::ranges::count(config.controllers, host, &NodeConfig::host) +
                                    std::ranges::count(config.drives, host, &NodeConfig::host) ==
                                0;
}

// A drive probes an operation that it does not use only every 10 s.
void expect_reported_denials(Scenario& scenario) {
    RunContext& context = scenario.context;
    const auto& denials = context.simulation.get_bucket().faults.denials;
    if (denials.empty()) return;
    const size_t drive_count = scenario.array.get_catalog()->topology.drives.size();
    const auto drives_to_add = std::span(context.config.drives).subspan(drive_count);
    const auto has_denial = [&](const Config& config) {
        return std::ranges::any_of(denials, [&](const auto& denial) {
            if (std::ranges::count(drives_to_add, denial.host, &NodeConfig::host) > 0) return false;
            if (is_replaced(config, denial.host)) return false;
            return denial.host.starts_with("controller") ||
                   denial.operation.value_or(ObjectOperation::kGet) == ObjectOperation::kGet;
        });
    };
    if (!has_denial(context.config)) return;
    context.wait_for(kDenialReportTimeout);
    for (ControllerIndex controller = 0; controller < kControllerCount; ++controller) {
        const std::optional<ArrayStatus> status = scenario.get_status(controller);
        if (status && has_denial(*status->config) &&
            assess_health(*status->config, *status).health == Health::kHealthy) {
            context.abort_run("truthful status",
                              fmt::format("controller {} reports healthy during a denial", controller));
        }
    }
    scenario.expect_progress();
}

void start_bucket_outage(Scenario& scenario) {
    RunContext& context = scenario.context;
    auto& denials = context.simulation.get_bucket().faults.denials;
    const SimulatedBucket::Denial denial =
        denials.emplace_back(SimulatedBucket::Denial{.operation = ObjectOperation::kPut});
    const FaultInjector::FaultId outage = scenario.injector.add_bucket_outage(
        "every node: no uploads", [&denials, denial] { denials.erase(std::ranges::find(denials, denial)); });
    for (uint64_t count = context.random.generate_between(3, 8); count > 0; --count) {
        scenario.start_burst();
        context.wait_for(250ms);
    }
    scenario.injector.heal_after(outage, context.random.generate_log_duration(1ms, kMaxOutageDuration));
}

void run_round(Scenario& scenario, RandomFaults& faults) {
    RunContext& context = scenario.context;
    SimulationRandom& random = context.random;
    if (context.tunables.has_bucket_outages) start_bucket_outage(scenario);
    (random.generate_bool(0.5) ? inject_slow_faults : inject_rapid_faults)(scenario, faults);
    wait_for_fault_time(scenario);
    scenario.injector.heal_transient_faults();
    // After a long outage, the latency of a throttled write can exceed a shorter timeout.
    if (scenario.injector.has_bucket_outage() && context.tunables.workload.request_timeout > 1s &&
        scenario.budget.is_progress_required() && !scenario.budget.has_excess_drive_failures()) {
        expect_progress_without_bucket(scenario);
    }
    scenario.injector.heal_bucket_outages();
    if (scenario.budget.is_progress_required()) {
        faults.get_bucket_damage().keep_segments_readable(/*excludes_failed_drives=*/true);
        scenario.expect_progress(scenario.injector.get_last_change_time());
        expect_reported_denials(scenario);
    } else {
        context.wait_for(random.generate_duration(0ns, kMaxOutageDuration));
    }
    const double heal_probability = random.choose_from({0.5, 1.0, 1.0});
    for (const FaultInjector::FaultId id : scenario.injector.list_faults()) {
        if (random.generate_bool(heal_probability))
            scenario.injector.heal_after(id, random.generate_log_duration(10us, 200ms));
    }
    if (random.generate_bool(0.5)) context.wait_for(random.generate_duration(0ns, 1s));
}

}  // namespace

void run_fault_rounds(Scenario& scenario, RandomFaults& faults, const std::function<void()>& prepare_round) {
    RunContext& context = scenario.context;
    for (uint64_t count = context.random.generate_between(1, 5); count > 0; --count) {
        if (context.tunables.added_drive_group_count > 0 && context.random.generate_below(count) == 0) {
            scenario.start_expansion();
        }
        if (prepare_round) prepare_round();
        run_round(scenario, faults);
    }
    scenario.injector.heal_all();
}

void run_final_checks(Scenario& scenario, RandomFaults& faults) {
    RunContext& context = scenario.context;
    scenario.expect_progress();
    context.wait_for(std::max(0ns, context.simulation.get_bucket().last_hang_end_time - context.get_time()));
    faults.get_bucket_damage().expect_repair();
    scenario.expect_recovery();
    if (context.config.store.flush_age <= 10s && context.random.generate_bool(0.08))
        revert_drive_group(scenario, faults);
    if (context.random.generate_bool(0.1)) {
        faults.get_bucket_damage().wait_for_uncommitted_segments();
        wait_for_fault_time(scenario);
        scenario.stop_load();
        return expect_restore(scenario, /*is_flushed=*/false);
    }
    scenario.read_back_volumes();
    if (context.random.generate_bool(0.7)) return;
    scenario.expect_stable_ownership();
    expect_clean_storage(scenario);
    if (context.random.generate_bool(0.5)) return expect_space_after_deletion(scenario);
    context.wait_for(kRootBackupTimeout);
    expect_restore(scenario, /*is_flushed=*/true);
}

void run_random_schedule(Scenario& scenario) {
    RunContext& context = scenario.context;
    scenario.start_load();
    RandomFaults faults(scenario);
    std::optional<RecoveryDrill> drill;
    if (context.tunables.fault_scope != FaultScope::kDataLoss && context.tunables.has_drill) {
        drill.emplace(scenario, /*uses_hold=*/context.random.generate_bool(0.7));
    }
    std::optional<RandomUpgrade> upgrade;
    if (context.random.generate_bool(0.3)) upgrade.emplace(scenario);
    run_fault_rounds(scenario, faults, [&] {
        if (upgrade) upgrade->run_steps();
    });
    if (upgrade && !scenario.budget.is_data_loss_possible()) upgrade->expect_completion();
    upgrade.reset();
    if (drill && !scenario.budget.is_data_loss_possible()) drill->expect_completion();
    drill.reset();
    if (!scenario.budget.is_data_loss_possible()) return run_final_checks(scenario, faults);

    // Whatever the array still serves has to be right.
    scenario.start_burst();
    context.wait_for(2 * kMaxOutageDuration);
    scenario.stop_load();
    expect_restore(scenario, /*is_flushed=*/false);
}

}  // namespace vdarray
