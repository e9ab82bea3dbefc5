#include "simulation/restore_schedules.h"

#include "admin/health.h"
#include "simulation/recovery_drill.h"
#include "simulation/restore_checks.h"

namespace vdarray {
namespace {

constexpr const char* kHoldName = "hold";
constexpr Duration kCollectionTime = 15s;
constexpr Duration kTimeout = 60s;

void write_and_collect(Script& script, ControllerIndex controller = 0, size_t range_index = 0) {
    script.write(script.connect(controller), range_index);
    script.wait_for(kCollectionTime);
}

bool try_create_hold(Script& script) {
    return script.context.try_run_task(script.scenario.admin.create_hold(kHoldName), Script::kStepTimeout).has_value();
}

void restore_a_hold(Script& script, bool has_takeover) {
    script.write(script.connect(0));
    const Instant hold_time(script.context.get_time());
    if (!try_create_hold(script)) script.context.abort_run("progress", "the hold is not active");
    if (has_takeover) script.crash_controller(0);
    write_and_collect(script, 1);
    expect_restore(script.scenario, {.source = {.hold_name = kHoldName}}, hold_time);
}

void lose_the_array_and_its_newest_segment(Script& script) {
    write_and_collect(script);
    write_and_collect(script, 0, /*range_index=*/1);
    script.scenario.array.crash_all(CrashMode::kKill);
    std::map<std::string, Buffer>& objects = script.context.simulation.get_bucket().objects;
    const auto get_segment = [](const auto& object) {
        return parse_object_key(object.first).value_or(StripKey{}).segment;
    };
    const SegmentId newest_segment = get_segment(*std::ranges::max_element(objects, {}, get_segment));
    std::erase_if(objects, [&](const auto& object) { return get_segment(object) == newest_segment; });
}

bool is_healthy(Scenario& scenario) {
    const ArrayStatus status = scenario.get_status(0).value();
    return assess_health(*status.config, status).health == Health::kHealthy;
}

bool is_source_needed(Scenario& scenario) {
    const std::optional<ArrayStatus> status = scenario.get_status(0);
    return !status || !status->catalog || !status->catalog->restore.needed_source_ids.empty();
}

}  // namespace

void copy_log_devices(const SimulatedArray& original, SimulatedArray& fork, DiskIds disk_ids) {
    for (size_t index = 0; index < fork.drives.size(); ++index) {
        fork.drives[index].device.contents = original.drives[index].device.contents;
        fork.drives[index].device.disk_id = original.drives[index].device.disk_id + (disk_ids == DiskIds::kNew);
    }
}

void start_fork(Script& script, SimulatedArray& fork) {
    for (SimulatedDrive& drive : fork.drives) drive.start();
    for (SimulatedController& controller : fork.controllers) {
        visit_nodes(script.context.config, [&](const NodeConfig& node) {
            script.context.network.partition_hosts(controller.get_host(), node.host);
        });
        controller.start();
    }
}

void restore_a_hold_after_collection(Script& script) { restore_a_hold(script, /*has_takeover=*/false); }

void restore_a_hold_after_a_takeover_and_collection(Script& script) { restore_a_hold(script, /*has_takeover=*/true); }

void create_a_hold_while_flush_fails(Script& script) {
    auto& denials = script.context.simulation.get_bucket().faults.denials;
    denials = {{.operation = ObjectOperation::kPut, .prefix = get_strips_prefix(script.scenario.array_id)}};
    script.write(script.connect(0));
    if (try_create_hold(script)) expect_restore(script.scenario, {.source = {.hold_name = kHoldName}}, Instant::max());
    denials.clear();
}

void remove_an_object_that_only_a_hold_keeps(Script& script) {
    script.write(script.connect(0));
    if (!try_create_hold(script)) script.context.abort_run("progress", "the hold is not active");
    std::map<std::string, Buffer>& objects = script.context.simulation.get_bucket().objects;
    const std::string key = objects.lower_bound(get_strips_prefix(script.scenario.array_id))->first;
    write_and_collect(script);
    auto object = objects.extract(key);
    script.scenario.expect_within("truthful status", 31s,
                                  [&] { return is_healthy(script.scenario) ? "the hold lacks " + key : ""; });
    objects.insert(std::move(object));
    script.scenario.expect_recovery();
}

void overwrite_the_source_of_a_drill_without_a_hold(Script& script) {
    RunContext& context = script.context;
    write_and_collect(script);
    const Config config = make_drill_config(context.config);
    SimulatedArray drill(context, config);
    for (SimulatedDrive& drive : drill.drives) drive.start();
    if (!context.try_run_task(restore_array(context.client, config, {}), kTimeout).value().ok()) return;
    write_and_collect(script);
    for (SimulatedController& controller : drill.controllers) controller.start();
    VolumeWorkload& workload = *script.scenario.get_permanent_workloads().front();
    const auto image = context.try_run_task(read_restored_range(context, config, workload), kTimeout);
    check_restored_range(context, workload, image.value(), Instant::min());
}

void run_and_discard_a_fork_of_the_drives(Script& script) {
    Scenario& scenario = script.scenario;
    write_and_collect(script);
    const Config config = make_drill_config(script.context.config);
    scenario.live_data_monitor.stop_checks();  // The fork deletes live objects.
    SimulatedArray fork(script.context, config);
    copy_log_devices(scenario.array, fork);
    start_fork(script, fork);
    script.wait_for(kCollectionTime);
    fork.crash_all(CrashMode::kKill);
    write_and_collect(script);
    if (!is_healthy(scenario)) {
        std::erase_if(script.context.simulation.get_bucket().objects, [&](const auto& object) {
            return parse_root_copy_key(object.first) || parse_restore_point_key(object.first);
        });
        scenario.expect_recovery();
    }
    expect_restore(scenario, /*is_flushed=*/true);
}

void start_a_fork_after(Script& script, const std::function<void()>& steps, bool renames_endpoint, DiskIds disk_ids) {
    Config config = make_drill_config(script.context.config);
    if (renames_endpoint) config.object_store.endpoint += "-alias";
    SimulatedArray fork(script.context, config);
    write_and_collect(script);
    copy_log_devices(script.scenario.array, fork, disk_ids);
    steps();
    start_fork(script, fork);
    script.wait_for(70s);  // The original lists its root copies every 30 s, and is degraded if one is the fork's.
    script.scenario.expect_recovery();
    fork.crash_all(CrashMode::kKill);
    write_and_collect(script);
    expect_restore(script.scenario, /*is_flushed=*/true);
}

void resume_a_paused_array_beside_its_fork(Script& script, bool has_fork_takeover) {
    Scenario& scenario = script.scenario;
    std::map<std::string, Buffer>& objects = script.context.simulation.get_bucket().objects;
    const Config config = make_drill_config(script.context.config);
    SimulatedArray fork(script.context, config);
    write_and_collect(script);
    copy_log_devices(scenario.array, fork);
    for (ControllerIndex index = 0; index < kControllerCount; ++index) {
        script.injector.heal_after(script.injector.pause_controller(index, ClockMode::kFrozen), 45s);
    }
    scenario.live_data_monitor.stop_checks();  // The fork collects garbage while the original looks stopped.
    start_fork(script, fork);
    script.wait_for(80s);  // The original lists its root copies every 30 s.

    std::set<std::string> strip_keys;
    size_t checked_object_count = 0;
    const auto is_strip_deleted = [&] {
        if (std::exchange(checked_object_count, objects.size()) == objects.size()) return false;
        for (const auto& [key, data] : objects) {
            if (parse_object_key(key)) strip_keys.insert(key);
        }
        return !std::ranges::all_of(strip_keys, [&](const std::string& key) { return objects.contains(key); });
    };
    script.submit_write(script.connect(0));
    if (has_fork_takeover) {
        if (script.context.wait_until(is_strip_deleted, 3s))
            script.context.abort_run("live copies", "a strip was deleted");
        fork.controllers[0].crash(CrashMode::kKill);
    }
    if (script.context.wait_until(is_strip_deleted, 70s))
        script.context.abort_run("live copies", "a strip was deleted while the fork ran");
    if (is_healthy(scenario)) script.context.abort_run("truthful status", "the fork is not reported");
    fork.crash_all(CrashMode::kKill);
    if (!script.context.wait_until(is_strip_deleted, 70s))
        script.context.abort_run("clean storage", "no strip was deleted after the fork had stopped");
    std::erase_if(objects, [&](const auto& object) {
        return parse_root_copy_key(object.first) || parse_restore_point_key(object.first);
    });
    scenario.expect_recovery();
}

void start_a_fork_of_an_idle_array(Script& script) {
    write_and_collect(script);
    const Config config = make_drill_config(script.context.config);
    SimulatedArray fork(script.context, config);
    copy_log_devices(script.scenario.array, fork);
    script.wait_for(31s);
    const std::map<std::string, Buffer>& objects = script.context.simulation.get_bucket().objects;
    const std::string root_key = objects.lower_bound(get_roots_prefix(script.scenario.array_id))->first;
    start_fork(script, fork);
    script.wait_for(kCollectionTime);
    if (!objects.contains(root_key)) script.context.abort_run("live copies", "the fork deleted " + root_key);
    write_and_collect(script);
    script.scenario.expect_recovery();
    fork.crash_all(CrashMode::kKill);
    expect_restore(script.scenario, /*is_flushed=*/true);
}

void run_a_drill_beside_the_source(Script& script) {
    write_and_collect(script);
    RecoveryDrill(script.scenario, /*uses_hold=*/false).expect_completion();
}

void restore_without_the_newest_segment(Script& script) {
    lose_the_array_and_its_newest_segment(script);
    if (try_restore(script.scenario, {}).ok()) expect_restored_volumes(script.scenario, Instant::max());
}

void accept_the_loss_of_the_newest_segment(Script& script) {
    RunContext& context = script.context;
    lose_the_array_and_its_newest_segment(script);
    restore_from_bucket(script.scenario, {.accepts_data_loss = true});
    VolumeWorkload& workload = *script.scenario.get_permanent_workloads().front();
    const Result<Bytes> image =
        context.try_run_task(read_restored_range(context, context.config, workload), kTimeout).value();
    if (image.ok()) check_restored_range(context, workload, image, Instant::max());
}

void delete_the_source_once_it_is_not_needed(Script& script) {
    Scenario& scenario = script.scenario;
    SimulatedBucket& bucket = script.context.simulation.get_bucket();
    write_and_collect(script);
    const std::string source_prefix = get_array_prefix(scenario.array_id);
    restore_from_bucket(scenario, {});
    bucket.faults.denials = {{.operation = ObjectOperation::kPut, .prefix = get_strips_prefix(scenario.array_id)}};
    script.wait_for(kCollectionTime);
    if (is_source_needed(scenario)) bucket.faults.denials.clear();
    scenario.expect_within("progress", kTimeout,
                           [&] { return is_source_needed(scenario) ? "the source is needed" : ""; });
    std::erase_if(bucket.objects, [&](const auto& object) { return object.first.starts_with(source_prefix); });
    expect_restore(scenario, /*is_flushed=*/true);
}

}  // namespace vdarray
