#include "simulation/eviction_schedules.h"

namespace vdarray {
namespace {

RunOptions make_small_buffer_options(std::function<void(Script&)> steps) {
    RunOptions options = make_run_options({std::move(steps)});
    options.edit_tunables = [edit = options.edit_tunables](Tunables& tunables) {
        edit(tunables);
        tunables.config.controller.write_buffer_size = 4 * kMaxRecordPayload;
        tunables.workload.request_timeout = 60s;
        make_flush_wait_for_bucket(tunables);
    };
    return options;
}

// Afterwards only the log has the current contents of range 0.
void evict_records(Script& script, RecordedConnection* connection) {
    script.set_bucket_reachable(false);
    for (size_t count = 0; count < 24; ++count) script.write(connection, 0);
    for (size_t count = 0; count < 4; ++count) script.write(connection, 1);
    Metrics& metrics = script.scenario.array.controllers[0].get_process().get_metrics();
    if (metrics.get_counter("store_evicted_bytes_total", "").Value() < 8 * kMaxRecordPayload) {
        script.context.abort_run("schedule", "fewer than 8 records were evicted");
    }
}

void flush_a_record_during_its_fetch(Script& script) {
    RecordedConnection* connection = script.connect(0);
    evict_records(script, connection);
    script.wait_for(2s);  // The drives store their ring positions.
    script.set_log_latency(100s);
    const uint64_t offset = connection->get_volume().size_bytes - 2 * kMaxRecordPayload;
    const Future<BlockResult> reply = connection->submit({BlockOperation::kRead, offset, kBlockSize});
    script.wait_for(500ms);
    if (reply.is_ready()) script.context.abort_run("schedule", "the read did not wait for the log");
    script.set_log_latency(50us);
    script.set_bucket_reachable(true);
    if (!script.context.wait_until([&] { return reply.is_ready(); }, 20s)) {
        script.context.abort_run("progress", "a read still waits for a record that has been flushed");
    }
}

void lose_two_holders_of_evicted_records(Script& script) {
    RecordedConnection* connection = script.connect(0);
    for (const size_t drive : {5, 6}) script.scenario.array.drives[drive].device.latency = {5s, 5s};
    evict_records(script, connection);
    script.set_log_latency(50us);
    script.restart_drives({0, 1}, LogDamage::kBlank);
    script.wait_for(500ms);
    script.read(connection);
    script.set_bucket_reachable(true);
    script.scenario.expect_recovery();
}

}  // namespace

RunOptions make_eviction_options() {
    return {.edit_tunables = [](Tunables& tunables) {
        add_bucket_outages(tunables);
        make_flush_wait_for_bucket(tunables);
    }};
}

RunOptions make_overtaken_fetch_options() { return make_small_buffer_options(flush_a_record_during_its_fetch); }

RunOptions make_lost_holder_options() { return make_small_buffer_options(lose_two_holders_of_evicted_records); }

}  // namespace vdarray
