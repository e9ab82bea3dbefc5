#include "simulation/takeover_schedules.h"

namespace vdarray {
namespace {

void separate_two_racks(Script& script) {
    // The second volume is on controller 1 and drive group 1.
    RecordedConnection* connection = script.connect(1, 1);
    const Epoch view = script.scenario.get_status(0).value().catalog_shard.epoch;
    script.write(connection);
    script.partition(0, {7, 8, 9, 10, 11, 12, 13});
    script.partition(1, {0, 1, 2, 3, 4, 5, 6});
    // Controller 0 starts its view at once, long before any timeout of controller 1.
    script.context.network.reset_connections("controller-0", "controller-1");
    script.wait_for(100us);
    script.partition_controllers();
    script.scenario.expect_within("schedule", 800ms, [&] {
        return script.scenario.get_status(0).value().catalog_shard.epoch > view ? "" : "no view has started";
    });
    script.write(connection);
    if (is_last_request_complete(script, 1)) {
        script.context.abort_run("fencing", "controller 1 acknowledged a write after controller 0 had deposed it");
    }
    if (script.scenario.get_status(1).value().controllers[1].state != ControllerState::kStandby) {
        script.context.abort_run("progress", "controller 1 keeps its clients without the catalog's drive group");
    }
}

}  // namespace

bool is_last_request_complete(const Script& script, size_t volume_index) {
    VolumeWorkload& workload = *script.scenario.get_permanent_workloads().at(volume_index);
    return workload.get_record().history.get_operations().back().is_completed;
}

DirectedSchedule make_two_rack_schedule() {
    return {.steps = separate_two_racks, .shard_count = 4, .drive_group_count = 2};
}

void write_with_three_hung_log_devices(Script& script) {
    RecordedConnection* connection = script.connect(0);
    script.write(connection);
    for (const size_t drive : {0, 1, 2})
        script.scenario.array.drives[drive].device.latency = {.minimum = 10s, .maximum = 10s};
    for (const size_t range_index : {0, 1}) {
        script.write(connection, range_index);
        if (is_last_request_complete(script, 0)) {
            script.context.abort_run("stall beyond the budget", "a write was acknowledged with 3 hung log devices");
        }
    }
    script.set_log_latency(50us);
}

void hang_three_log_devices_with_replies_in_flight(Script& script) {
    RecordedConnection* connection = script.connect(0);
    size_t range_index = 0;
    for (const Duration latency : {150ms, 10'000ms}) {
        for (const size_t drive : {0, 1, 2})
            script.scenario.array.drives[drive].device.latency = {.minimum = latency, .maximum = latency};
        script.start_write(connection, range_index++);
    }
    script.wait_for(Script::kStepTimeout);
    if (is_last_request_complete(script, 0))
        script.context.abort_run("stall beyond the budget", "the reply to an earlier append committed a write");
    script.set_log_latency(50us);
}

}  // namespace vdarray
