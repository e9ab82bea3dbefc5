#include "simulation/restore_point_schedules.h"

#include "simulation/restore_checks.h"

namespace vdarray {
namespace {

constexpr Duration kCollectionTime = 15s;

void write_and_collect(Script& script, ShardId shard) {
    script.write(script.connect(0, shard));
    script.wait_for(kCollectionTime);
}

void wait_for_next_restore_point(Script& script) {
    const std::vector<RestorePointKey> keys = list_restore_points(script.scenario);
    script.scenario.expect_within("progress", kProgressTimeout, [&] {
        return list_restore_points(script.scenario).back() == keys.back() ? "no restore point is published" : "";
    });
}

void collect_garbage_of_shard_1(Script& script, bool has_takeover) {
    auto& denials = script.context.simulation.get_bucket().faults.denials;
    write_and_collect(script, /*shard=*/1);
    const Instant included_time(script.context.get_time());
    for (uint16_t drive = 0; drive < kDriveGroupSize; ++drive) {
        denials.push_back({.operation = ObjectOperation::kPut,
                           .prefix = get_shard_prefix(script.scenario.array_id, drive, /*shard=*/0)});
    }
    script.write(script.connect(0));
    if (has_takeover) script.crash_controller(1);
    write_and_collect(script, /*shard=*/1);
    expect_restore(script.scenario, {}, included_time);
}

}  // namespace

Task<> run_dependent_writes(Scenario& scenario) {
    const std::vector<VolumeWorkload*>& workloads = scenario.get_permanent_workloads();
    std::vector<MultipathHost*> hosts;
    hosts.reserve(workloads.size());
    for (VolumeWorkload* workload : workloads)
        hosts.push_back(&workload->add_host(hosts.size() % kControllerCount, /*has_client_id=*/true));
    for (uint64_t count = 0;; ++count) {
        const size_t index = count % workloads.size();
        RecordedConnection* connection = co_await hosts[index]->acquire_connection();
        const BlockRequest request{BlockOperation::kWrite, workloads[index]->get_active_offset(), kBlockSize};
        if (!(co_await connection->submit(request)).ok()) co_await sleep_for(10ms);
    }
}

std::vector<RestorePointKey> list_restore_points(Scenario& scenario) {
    const SimulatedBucket::Objects& objects = scenario.context.simulation.get_bucket().objects;
    const std::string prefix = get_restore_points_prefix(scenario.array_id);
    std::vector<RestorePointKey> keys;
    std::transform(objects.lower_bound(prefix), objects.lower_bound(get_key_after_prefix(prefix)),
                   std::back_inserter(keys), [](const auto& object) { return *parse_restore_point_key(object.first); });
    return keys;
}

void restore_dependent_writes_after_late_markers(Script& script) {
    TaskScope tasks(script.context.client.executor);
    tasks.spawn(run_dependent_writes(script.scenario));
    // Shard 1 orders each marker 5 ms after shard 0. The writes do not use that link.
    const auto& controllers = script.context.config.controllers;
    NetworkFabric& network = script.context.network;
    network.set_extra_delay(controllers[0].host, controllers[1].host, 5ms);
    for (int count = 0; count < 2; ++count) wait_for_next_restore_point(script);
    tasks.cancel_all();
    network.set_extra_delay(controllers[0].host, controllers[1].host, 0ms);
    expect_restore(script.scenario, /*is_flushed=*/false);
}

void collect_garbage_while_another_shard_cannot_flush(Script& script) {
    collect_garbage_of_shard_1(script, /*has_takeover=*/false);
}

void collect_garbage_after_a_takeover_while_another_shard_cannot_flush(Script& script) {
    collect_garbage_of_shard_1(script, /*has_takeover=*/true);
}

void collect_garbage_after_a_takeover_before_the_manifest_is_uploaded(Script& script) {
    auto& denials = script.context.simulation.get_bucket().faults.denials;
    script.wait_for(kCollectionTime);
    RecordedConnection* connection = script.connect(0, /*shard=*/1);
    script.wait_for(kCollectionTime);
    denials = {{.operation = ObjectOperation::kPut, .prefix = get_restore_points_prefix(script.scenario.array_id)}};
    script.write(connection);
    script.wait_for(kCollectionTime);
    script.injector.drain_controller(1);
    script.wait_for(1s);
    write_and_collect(script, /*shard=*/1);
    denials.clear();
    script.wait_for(kCollectionTime);
}

void restore_during_the_repair_of_a_rollback(Script& script) {
    SimulatedBucket& bucket = script.context.simulation.get_bucket();
    write_and_collect(script, /*shard=*/0);
    const Instant included_time(script.context.get_time());
    const SimulatedBucket::Objects old_objects = bucket.objects;
    write_and_collect(script, /*shard=*/0);
    bucket.objects = old_objects;
    bucket.faults.denials = {
        {.operation = ObjectOperation::kPut, .prefix = get_strips_prefix(script.scenario.array_id)}};
    script.wait_for(90s);  // A sweep starts within 30 s of the detection.
    expect_restore(script.scenario, {}, included_time);
}

}  // namespace vdarray
