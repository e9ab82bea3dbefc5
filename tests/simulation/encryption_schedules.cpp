#include "simulation/encryption_schedules.h"

#include "admin/encryption_report.h"
#include "common/bytes.h"
#include "encryption/key_file.h"
#include "simulation/restore_checks.h"

namespace vdarray {
namespace {

constexpr std::string_view kRowText = "state=settled";  // Of a compressible SectorPattern.
constexpr Duration kConversionTimeout = 2min;

Task<Status> request_rotation(ControllerNode& node) { return node.rotate_key(/*is_forced=*/false); }

bool has_row_text(ByteSpan bytes) { return get_bytes_as_text(bytes).find(kRowText) != std::string_view::npos; }

void restore_without_the_newest_catalog(Script& script, bool uses_newest_shards) {
    Scenario& scenario = script.scenario;
    auto& denials = script.context.simulation.get_bucket().faults.denials;
    denials.push_back({.operation = ObjectOperation::kPut,
                       .prefix = get_shard_roots_prefix(scenario.array_id, kNoHold, kCatalogShard)});
    script.context.try_run_task(scenario.array.controllers[0].call(request_rotation), Script::kStepTimeout);
    script.wait_for(100ms);
    script.write(script.connect(0));
    script.wait_for(Script::kStepTimeout);
    scenario.array.crash_all(CrashMode::kKill);
    denials.clear();
    expect_restore(scenario, {.source = {.uses_newest_shards = uses_newest_shards}}, Instant::min());
}

}  // namespace

void set_key_file(Scenario& scenario, ControllerIndex controller, KeyList keys) {
    std::optional<Config>& config = scenario.array.controllers[controller].own_config;
    if (!config) config = scenario.context.config;
    config->encryption.keys = std::move(keys);
}

Task<> rotate_to_new_key(Scenario& scenario) {
    for (ControllerIndex index = 0;; index = 1 - index) {
        const EncryptionState state = scenario.array.get_catalog()->encryption;
        if (state.key_id != compute_key_id(kNewKey)) {
            co_await scenario.array.controllers[index].call(request_rotation);
        } else if (!state.is_key_pending()) {
            co_return;
        }
        co_await sleep_for(2ms);
    }
}

RunOptions make_rotation_options(DirectedSchedule schedule) {
    schedule.steps = [steps = schedule.steps](Script& script) {
        for (ControllerIndex index = 0; index < kControllerCount; ++index) {
            set_key_file(script.scenario, index, {script.context.config.encryption.keys.back(), kNewKey});
        }
        script.wait_for(1100ms);
        steps(script);
    };
    RunOptions options = make_run_options(std::move(schedule));
    options.edit_tunables = [configure = options.edit_tunables](Tunables& tunables) {
        configure(tunables);
        KeyList& keys = tunables.config.encryption.keys;
        keys.insert(keys.begin(), kNewKey);
    };
    return options;
}

RunOptions make_uncopied_key_options(bool uses_newest_shards) {
    const auto steps = [=](Script& script) { restore_without_the_newest_catalog(script, uses_newest_shards); };
    return make_rotation_options({.steps = steps, .flush_age = 100ms});
}

RunOptions start_in_plaintext(RunOptions options) {
    options.edit_tunables = [configure = options.edit_tunables](Tunables& tunables) {
        if (configure) configure(tunables);
        tunables.workload.is_compressible = true;
        tunables.is_created_in_plaintext = true;
    };
    options.schedule = [schedule = options.schedule](Scenario& scenario) {
        for (VolumeWorkload* workload : scenario.get_permanent_workloads()) workload->start();
        scenario.expect_within("plaintext", kConversionTimeout, [&] {
            return std::string(find_plaintext(scenario).size() > 2 * kDriveGroupSize ? ""
                                                                                     : "too little data is stored");
        });
        scenario.stop_load();
        const FaultInjector::FaultId restart = scenario.injector.crash_controller(1, CrashMode::kKill);
        set_key_file(scenario, 1, scenario.context.config.encryption.keys);
        scenario.injector.heal(restart);
        schedule(scenario);
    };
    return options;
}

void expect_no_reported_plaintext(Scenario& scenario) {
    scenario.expect_within("conversion", kConversionTimeout, [&]() -> std::string {
        const std::optional<ArrayStatus> status = scenario.get_status(0);
        if (!status || !status->catalog) return "no status";
        const uint64_t size = count_plaintext_bytes(*status->config, *status, *status->catalog);
        return size == 0 ? "" : fmt::format("{} bytes of plaintext", size);
    });
}

std::vector<std::string> find_plaintext(Scenario& scenario) {
    std::vector<std::string> locations;
    const auto search_files = [&](const std::string& owner, const std::map<std::string, Buffer>& files) {
        for (const auto& [name, data] : files) {
            if (has_row_text(data)) locations.push_back(fmt::format("{}: {}", owner, name));
        }
    };
    search_files("bucket", scenario.context.simulation.get_bucket().objects);
    for (const SimulatedDrive& drive : scenario.array.drives) {
        search_files(drive.get_host(), drive.directory.files);
        if (std::ranges::any_of(drive.device.contents, [](const auto& block) { return has_row_text(block.second); })) {
            locations.push_back(drive.get_host() + ": log device");
        }
    }
    return locations;
}

}  // namespace vdarray
