#include "simulation/topology_schedules.h"

#include "rpc/node_channels.h"
#include "simulation/extra_nodes.h"

namespace vdarray {
namespace {

Task<> assign_to_another_array(Runtime runtime, const Config& config, size_t drive) {
    const auto client = co_await connect_channel(
        runtime, make_drive_channel_options(runtime, config, drive, TrafficClass::kLowLatency));
    (co_await client.value()->get_channel()->call(StoreRoot{{.array_id = 1}})).value();
}

DirectedSchedule make_expansion_schedule(std::function<void(Script&)> steps) {
    return {.steps = std::move(steps),
            .shard_count = 4,
            .drive_group_count = 2,
            .added_drive_group_count = 1,
            .has_hosts = true};
}

void expand_while_flushes_are_slow(Script& script) {
    LatencyModel& latency = script.context.simulation.get_bucket().latency;
    script.scenario.start_load();
    script.scenario.start_expansion();  // It reads the bucket, and would time out at the higher latency.
    script.context.wait_until(
        [&] { return script.scenario.array.get_catalog()->topology.get_drive_group_count() == 2; }, 5s);
    const LatencyModel normal_latency = std::exchange(latency, {.minimum = 600ms, .maximum = 600ms});
    script.wait_for(10s);
    latency = normal_latency;
    script.scenario.expect_progress();
    script.scenario.expect_recovery();
}

void cut_power_while_the_target_stores_a_root(Script& script) {
    script.write(script.connect(0, 2));
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        script.scenario.array.drives[kDriveGroupSize + slot].device.latency = {.minimum = 100s, .maximum = 100s};
    }
    script.scenario.start_expansion();
    script.wait_for(2s);
    script.cut_power();
}

// Shard 6 moves from drive group 1 to drive group 0. The drives that it has left then return to old log devices, one at
// a time, and its frozen owner resumes.
void resume_an_owner_whose_log_has_moved(Script& script) {
    constexpr ShardId kShard = 6;
    FaultInjector& injector = script.injector;
    RecordedConnection* connection = script.connect(0, kShard);
    script.write(connection);
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) injector.save_log_device(kDriveGroupSize + slot);
    const Script::FaultId pause = injector.pause_controller(0, ClockMode::kFrozen);
    script.scenario.start_expansion();
    script.context.wait_until([&] { return script.context.get_drive_group(kShard) == 0; }, 20s);
    script.write(script.connect(1, kShard));
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        script.restart_drives({kDriveGroupSize + slot}, LogDamage::kOld);
        script.context.wait_until([&] { return script.scenario.budget.list_failed_drives().empty(); }, 10s);
    }
    // Otherwise, the root copies would stop the owner too.
    script.context.simulation.get_bucket().other_buckets["controller-0"] = std::make_shared<SimulatedBucket::Objects>();
    injector.heal(pause);
    injector.pause_controller_thread(0, 0);
    script.read(connection);
    script.write(connection, 1);
    script.context.simulation.get_bucket().other_buckets.clear();
}

}  // namespace

void replace_a_drive_with_another_bucket(Script& script) {
    script.injector.crash_drive(0, CrashMode::kKill);
    const auto edit = [](Config& config) { config.object_store.bucket = "other"; };
    expect_refusal(script.scenario, start_extra_drive(script.scenario, 0, false, edit).node, "object_store.bucket");
}

void replace_a_drive_with_one_of_another_array(Script& script) {
    const SimulatedNode& drive = start_extra_drive(script.scenario, 0, false).node;
    script.wait_for(100ms);
    script.context.try_run_task(assign_to_another_array(script.context.client, *drive.own_config, 0),
                                Script::kStepTimeout);
    script.injector.crash_drive(0, CrashMode::kKill);
    expect_refusal(script.scenario, drive, "belongs to array");
}

void run_duplicates(Script& script) {
    Scenario& scenario = script.scenario;
    const std::array duplicates = {start_extra_controller(scenario, 0), start_extra_controller(scenario, 1),
                                   start_extra_drive(scenario, 0, false), start_extra_drive(scenario, 1, true)};
    const Epoch view = scenario.get_status(0).value().catalog_shard.epoch;
    for (const ExtraNode& duplicate : duplicates) expect_refusal(scenario, duplicate.node, "is a duplicate");
    scenario.expect_stable_ownership();
    if (scenario.get_status(0).value().catalog_shard.epoch != view) {
        script.context.abort_run("refusal", "a duplicate has changed the view");
    }
}

void resume_a_controller_that_was_replaced(Script& script) {
    script.crash_controller(1);
    script.wait_for(2s);
    RecordedConnection* connection = script.connect(0);
    script.write(connection);
    const Script::FaultId pause = script.injector.pause_controller(0, ClockMode::kFrozen);
    const Script::FaultId replacement = start_extra_controller(script.scenario, 0).fault;
    script.wait_for(3s);
    script.injector.heal(replacement);
    connection->mark_fenced("a replacement of its controller has led a view");
    script.injector.heal(pause);
    script.write(connection);
}

DirectedSchedule make_appended_drives_schedule() {
    return make_expansion_schedule([](Script& script) { script.write(script.connect(0, 2)); });
}

DirectedSchedule make_slow_flush_expansion_schedule() { return make_expansion_schedule(expand_while_flushes_are_slow); }

DirectedSchedule make_stalled_target_expansion_schedule() {
    return make_expansion_schedule(cut_power_while_the_target_stores_a_root);
}

DirectedSchedule make_forgotten_promises_schedule() {
    return {.steps = resume_an_owner_whose_log_has_moved,
            .shard_count = 8,
            .drive_group_count = 3,
            .added_drive_group_count = 1};
}

}  // namespace vdarray
