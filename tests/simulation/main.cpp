// Replays one seed, or runs a campaign of seeds.
#include <CLI/CLI.hpp>
#include <thread>

#include "simulation/campaign.h"
#include "simulation/log_stream_options.h"
#include "simulation/rule_schedules.h"
#include "simulation/setting_limits.h"
#include "simulation/snapshot_recovery.h"
#include "simulation/spare_schedules.h"

int main(int argument_count, char** arguments) {
    using namespace vdarray;
    CLI::App app("Runs the whole array in a deterministic simulation with random faults.");
    CampaignOptions campaign{.job_count = std::thread::hardware_concurrency()};
    RunOptions options;
    std::string log_level = "off";
    app.add_option("--seed", campaign.first_seed, "The seed to replay, or the first seed of a campaign");
    const CLI::Option* count = app.add_option("--count", campaign.seed_count, "Run a campaign of this many seeds");
    app.add_option("--jobs", campaign.job_count, "Processes of a campaign")->check(CLI::PositiveNumber);
    app.add_option("--max-failures", campaign.max_failure_count, "End a campaign after this many failures")
        ->check(CLI::PositiveNumber);
    app.add_option("--log", log_level, "warn: faults; info: node events; debug: client requests; trace: objects")
        ->check(CLI::IsMember({"off", "warn", "info", "debug", "trace"}));
    std::map<std::string, RuleSchedule> schedules;
    for (const RuleSchedule& schedule : list_rule_schedules()) schedules.emplace(schedule.name, schedule);
    app.add_option_function<std::string>(
           "--schedule", [&](const std::string& name) { options = schedules.at(name).options; },
           "Use the schedule of this rule's mutation test")
        ->check(CLI::IsMember(schedules));
    std::map<std::string, SettingLimit> limits;
    for (const SettingLimit& limit : list_setting_limits()) limits.emplace(limit.name, limit);
    app.add_option_function<std::string>(
           "--limit", [&](const std::string& name) { options = make_limit_options(limits.at(name)); },
           "Set a configuration key to this end of its range")
        ->check(CLI::IsMember(limits));
    const std::map<std::string, RunOptions> recoveries = list_snapshot_recovery_options();
    app.add_option_function<std::string>(
           "--snapshots", [&](const std::string& name) { options = recoveries.at(name); },
           "Add snapshot operations and a key rotation, and end with this recovery")
        ->check(CLI::IsMember(recoveries));
    app.add_flag_callback(
        "--spares", [&] { options = make_random_spare_options(); }, "Add spares, and drive failures that use them");
    app.add_flag_callback(
        "--spares-with-upgrade", [&] { options = make_random_spare_options(/*has_upgrade=*/true); },
        "As --spares, during a rolling upgrade");
    bool has_outages = false;
    app.add_flag("--outages", has_outages, "Add long outages of the bucket");
    bool is_wide = false;
    app.add_flag("--wide", is_wide, "Write segments of 12 data and 2 parity strips");
    uint32_t append_thread_count = 0;
    app.add_option("--append-threads", append_thread_count,
                   "Double the workers, and merge their batches on this many threads")
        ->check(CLI::Range(size_t{1}, kDriveGroupSize));
#ifdef VDARRAY_RULE_MUTATIONS
    app.add_option_function<std::string>(
           "--disable-rule", [&](const std::string& name) { disabled_rule = schedules.at(name).rule; },
           "Remove this safety rule")
        ->check(CLI::IsMember(schedules));
#endif
    CLI11_PARSE(app, argument_count, arguments);
    if (has_outages) {
        options.edit_tunables = [edit_tunables = options.edit_tunables](Tunables& tunables) {
            if (edit_tunables) edit_tunables(tunables);
            add_bucket_outages(tunables);
        };
    }
    if (is_wide) options = add_wide_segments(options);
    if (append_thread_count > 0) options = add_append_threads(options, append_thread_count);
    options.log_level = spdlog::level::from_str(log_level);
    if (!count->empty()) return run_campaign(campaign, options) ? EXIT_SUCCESS : EXIT_FAILURE;

    const RunResult result = run_seed(campaign.first_seed, options);
    fmt::print("seed {}: {}; trace hash {:016x}, {} requests, {} events, {} simulated ms\n", campaign.first_seed,
               result.violation.value_or("passed"), result.trace_hash, result.request_count, result.event_count,
               result.simulated_time / 1ms);
    return result.violation ? EXIT_FAILURE : EXIT_SUCCESS;
}
