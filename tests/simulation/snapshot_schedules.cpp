#include "simulation/snapshot_schedules.h"

#include "simulation/restore_checks.h"
#include "simulation/snapshot_workload.h"

namespace vdarray {
namespace {

constexpr size_t kContinuousWriteCount = 100'000;
constexpr Duration kOperationTimeout = 10s;

void run_random_snapshot_schedule(Scenario& scenario) {
    RunContext& context = scenario.context;
    SnapshotWorkload workload(scenario);
    workload.start_random_operations();
    scenario.start_load();
    RandomFaults faults(scenario);
    run_fault_rounds(scenario, faults);
    scenario.expect_progress();
    faults.get_bucket_damage().expect_repair();
    scenario.expect_recovery();
    workload.stop_random_operations();
    if (context.random.generate_bool(0.6)) {
        workload.purge_volumes();
        return run_final_checks(scenario, faults);
    }
    scenario.stop_load();
    expect_restore(scenario, /*is_flushed=*/false);
    workload.expect_restored_snapshots();
}

void take_snapshots_with_delay(Duration delay, Script& script) {
    RunContext& context = script.context;
    SnapshotWorkload workload(script.scenario);
    const auto& controllers = context.config.controllers;
    for (int count = 0; count < 3; ++count) {
        script.wait_for(1s);
        context.network.set_extra_delay(controllers[0].host, controllers[1].host, delay);
        Task<bool> snapshot = workload.take_snapshot(workload.list_volumes(), kContinuousWriteCount);
        if (context.try_run_task(std::move(snapshot), kOperationTimeout) != true) {
            context.abort_run("progress", "cannot take a snapshot");
        }
        context.network.set_extra_delay(controllers[0].host, controllers[1].host, 0ns);
    }
    workload.stop_random_operations();
}

void pause_the_leader_during_a_snapshot(Duration& max_write_delay, Script& script) {
    RunContext& context = script.context;
    SnapshotWorkload workload(script.scenario);
    RecordedConnection* connection = script.connect(1, /*shard=*/1);
    script.write(connection);
    TaskScope scope(context.client.executor);
    const Future<bool> is_active = start_task(scope, workload.take_snapshot(workload.list_volumes(), 0));
    const SimulatedController& follower = script.scenario.array.controllers[1];
    context.wait_until([&] { return follower.get_catalog()->snapshots.get_member_count() > 0; }, kOperationTimeout);
    context.wait_for(context.random.generate_duration(0us, 300us));
    const Script::FaultId pause = script.injector.pause_controller(0, ClockMode::kFrozen);
    for (int count = 0; count < 3; ++count) {
        const Duration start_time = context.get_time();
        script.write(connection);
        max_write_delay = std::max(max_write_delay, context.get_time() - start_time);
    }
    script.wait_for(context.random.choose_from<Duration>({20ms, 3s}));
    script.injector.heal(pause);
    if (!context.wait_until([&] { return is_active.is_ready(); }, 2 * kOperationTimeout)) {
        context.abort_run("progress", "a snapshot stays pending");
    }
    workload.stop_random_operations();
}

void lose_the_markers_of_a_drive_group(Script& script) {
    RunContext& context = script.context;
    SnapshotWorkload workload(script.scenario);
    script.wait_for(1s);
    workload.stop_random_operations();
    script.wait_for(5s);
    script.set_bucket_reachable(false);
    std::map<size_t, LogDamage> damage;
    for (size_t index = kDriveGroupSize; index < 2 * kDriveGroupSize; ++index) {
        script.injector.save_log_device(index);
        damage[index] = LogDamage::kOld;
    }
    if (context.try_run_task(workload.take_snapshot(workload.list_volumes(), 0), kOperationTimeout) != true) {
        context.abort_run("progress", "cannot take a snapshot");
    }
    for (const auto& [name, image] : workload.get_snapshots()) {
        if (!context.try_run_task(workload.clone_snapshot(name), kOperationTimeout)) {
            context.abort_run("progress", "cannot clone " + name);
        }
    }
    script.cut_power(damage);
    script.wait_for(100ms);
    script.set_bucket_reachable(true);
    script.injector.heal_all();
    workload.set_read_errors_allowed(true);  // A snapshot without its marker is damaged.
    const std::vector<std::string> volumes = workload.list_volumes();
    workload.expect_restored_snapshots({volumes.begin(), volumes.end()});
}

}  // namespace

RunOptions make_random_snapshot_options() {
    return {.schedule = run_random_snapshot_schedule, .edit_tunables = [](Tunables& tunables) {
                tunables.fault_scope = std::min(tunables.fault_scope, FaultScope::kTransientExcess);
                tunables.config.drive.data_capacity += 512 * kKiB;
            }};
}

DirectedSchedule make_delayed_barrier_schedule(Duration delay) {
    return {.steps = std::bind_front(take_snapshots_with_delay, delay), .shard_count = 2};
}

DirectedSchedule make_lost_marker_schedule() {
    return {.steps = lose_the_markers_of_a_drive_group, .shard_count = 4, .drive_group_count = 2};
}

DirectedSchedule make_interrupted_barrier_schedule(Duration& max_write_delay) {
    return {.steps = std::bind_front(pause_the_leader_during_a_snapshot, std::ref(max_write_delay)), .shard_count = 2};
}

}  // namespace vdarray
