#include "simulation/local_checkpoint_schedules.h"

#include "simulation/restore_checks.h"

namespace vdarray {
namespace {

void write_both_ranges(Script& script) {
    RecordedConnection* connection = script.connect(0);
    for (const size_t range_index : {0, 1}) script.write(connection, range_index);
    script.wait_for(1s);
}

void wipe_local_disks(Scenario& scenario, double probability) {
    for (SimulatedDrive& drive : scenario.array.drives) {
        if (scenario.context.random.generate_bool(probability)) drive.directory.files.clear();
    }
}

void inject_fault_into_outage(Script& script) {
    Scenario& scenario = script.scenario;
    SimulationRandom& random = script.context.random;
    const size_t drive_count = scenario.array.drives.size();
    std::vector<Script::FaultId> faults;
    switch (random.generate_below(6)) {
        case 0:
            faults = script.cut_power();
            wipe_local_disks(scenario, random.choose_from({0.0, 0.3, 1.0}));
            break;
        case 1:
            return wipe_local_disks(scenario, random.choose_from({0.2, 0.5, 1.0}));
        case 2:
            for (SimulatedDrive& drive : scenario.array.drives) drive.directory.damage_files(0.3);
            return;
        case 3:
            faults = {script.crash_controller(random.generate_below(kControllerCount))};
            break;
        case 4:
            faults = {script.injector.pause_controller(random.generate_below(kControllerCount), ClockMode::kRunning)};
            break;
        default:
            for (size_t count = random.generate_between(1, 4); count > 0; --count)
                faults.push_back(script.injector.pause_drive(random.generate_below(drive_count), ClockMode::kRunning));
    }
    script.wait_for(random.generate_duration(100ms, 4s));
    for (const Script::FaultId fault : faults) script.injector.heal(fault);
}

void run_random_outages(Scenario& scenario) {
    run_outage_rounds(scenario);
    scenario.read_back_volumes();
    expect_restore(scenario, /*is_flushed=*/false);
}

}  // namespace

double sum_controller_counters(Scenario& scenario, const std::string& name) {
    double sum = 0;
    for (const SimulatedController& controller : scenario.array.controllers)
        sum += controller.get_process().get_metrics().get_counter(name, "").Value();
    return sum;
}

void build_local_checkpoint(Script& script) {
    write_both_ranges(script);
    script.set_bucket_reachable(false);
    for (int count = 0; count < 2; ++count) write_both_ranges(script);
    if (sum_controller_counters(script.scenario, "checkpoint_returns_total") > 0)
        script.context.abort_run("local checkpoint", "it was discarded although no disk has failed");
    if (sum_controller_counters(script.scenario, "store_deferred_segments_total") < 2 ||
        script.scenario.get_status(0).value().shards.at(0).usage.unflushed_bytes > 0)
        script.context.abort_run("schedule", "the writes are not in a local checkpoint");
}

void expect_reads_without_bucket(Script& script, ControllerIndex controller) {
    for (const uint64_t range_count : {1, 2}) {
        RecordedConnection* connection = script.connect(controller);
        if (connection == nullptr) script.context.abort_run("progress without bucket", "no controller serves");
        const uint64_t offset = connection->get_volume().size_bytes - range_count * kMaxRecordPayload;
        const Future<BlockResult> reply = connection->submit({BlockOperation::kRead, offset, kMaxRecordPayload});
        if (!script.context.wait_until([&] { return reply.is_ready(); }, kProgressTimeout))
            script.context.abort_run("progress without bucket", fmt::format("the read at offset={} waits", offset));
    }
}

void wipe_every_local_disk_in_a_power_cut(Script& script) {
    build_local_checkpoint(script);
    script.wait_for(2s);  // The drives store their ring positions.
    script.cut_power();
    wipe_local_disks(script.scenario, 1);
    script.set_bucket_reachable(true);
    script.injector.heal_all();
    script.scenario.expect_recovery();
}

void lose_the_bucket_and_the_backlog_after_collection(Script& script, bool has_takeover) {
    Scenario& scenario = script.scenario;
    std::map<std::string, Buffer>& objects = script.context.simulation.get_bucket().objects;
    write_both_ranges(script);
    script.wait_for(10s);
    script.set_bucket_reachable(false);
    const double initial_pass_count = sum_controller_counters(scenario, "store_collection_passes_total");
    for (int count = 0; count < 6; ++count) {
        if (has_takeover && count == 3) script.crash_controller(0);
        script.write(script.connect(1));
        script.wait_for(6s);
    }
    if (sum_controller_counters(scenario, "store_collection_passes_total") < initial_pass_count + 2)
        script.context.abort_run("schedule", "collection did not run during the outage");
    script.cut_power();
    for (SimulatedDrive& drive : scenario.array.drives | std::views::take(3)) {
        std::erase_if(drive.directory.files, [&](const auto& file) {
            return !objects.contains(format_object_key(parse_file_name(file.first).value()));
        });
    }
    std::erase_if(objects, [](const auto& object) { return parse_object_key(object.first).has_value(); });
    script.set_bucket_reachable(true);
    script.injector.heal_all();
    script.wait_for(20s);
    scenario.read_back_volumes();
}

void take_over_a_local_checkpoint(Script& script) {
    build_local_checkpoint(script);
    script.crash_controller(0);
    script.wait_for(5s);
    expect_reads_without_bucket(script, 1);
    if (sum_controller_counters(script.scenario, "store_loaded_bytes_total") > 0)
        script.context.abort_run("local checkpoint", "its records were replayed although no disk has failed");
}

void run_outage_rounds(Scenario& scenario) {
    Script script(scenario);
    SimulationRandom& random = script.context.random;
    scenario.start_load();
    for (int round = 0; round < 3; ++round) {
        SimulatedBucket::Faults& faults = script.context.simulation.get_bucket().faults;
        const Script::FaultId outage = script.injector.add_transient_fault("bucket outage", [&faults] { faults = {}; });
        if (random.generate_bool(0.5)) {
            faults.is_unreachable = true;
        } else {
            faults.error = absl::UnavailableError("injected outage");
        }
        for (size_t count = random.generate_between(1, 3); count > 0; --count) {
            scenario.start_burst();
            script.wait_for(random.generate_duration(300ms, 4s));
            inject_fault_into_outage(script);
        }
        script.wait_for(random.generate_duration(0s, 3s));
        script.injector.heal(outage);
        // The next outage can find the uploads of this one unfinished.
        if (random.generate_bool(0.5)) {
            script.wait_for(random.generate_duration(0s, 1s));
        } else {
            scenario.expect_recovery();
        }
    }
    scenario.expect_recovery();
}

RunOptions make_random_local_checkpoint_options() {
    return {.schedule = run_random_outages, .edit_tunables = [](Tunables& tunables) {
                tunables.fault_scope = FaultScope::kTransientExcess;
                tunables.added_drive_group_count = 0;
                tunables.config.log.device_size = 8 * kMiB;
                tunables.config.drive.data_capacity *= 20;
                tunables.config.store.flush_age = std::min<Duration>(tunables.config.store.flush_age / 5, 1s);
            }};
}

}  // namespace vdarray
