#include "simulation/script.h"

#include "drive/log_layout.h"

namespace vdarray {
namespace {

constexpr uint64_t kVolumeRangeCount = 2;
// Long enough for a request to be resent to every drive, and far below array.failure_timeout.
constexpr Duration kSettleTime = 100ms;
constexpr Duration kReconnectTime = 500ms;

void configure(Tunables& tunables, const DirectedSchedule& schedule) {
    const LatencyModel latency{.minimum = 20us, .maximum = 50us};
    tunables = {.config = make_base_config(schedule.drive_group_count),
                .network = {.latency = latency},
                .disk_latency = latency,
                .bucket_latency = {.minimum = 2ms, .maximum = 3ms},
                .listing_page_size = 1000,
                .workload = {.active_size = kVolumeRangeCount * kMaxRecordPayload, .request_timeout = 2s},
                .fault_scope = FaultScope::kDataLoss};
    tunables.added_drive_group_count = schedule.added_drive_group_count;
    if (schedule.has_hosts) {
        WorkloadOptions& workload = tunables.workload;
        workload.host_count = workload.queue_depth = 2;
        workload.hot_size = 16 * kKiB;
        workload.think_time = 20ms;
        workload.read_probability = 0.3;
    }
    tunables.config.array.shard_count = schedule.shard_count;
    tunables.config.store.flush_age = schedule.flush_age;
    if (schedule.is_flush_waiting_for_bucket) make_flush_wait_for_bucket(tunables);
    if (schedule.log_size) tunables.config.log.device_size = *schedule.log_size;
}

}  // namespace

Script::Script(Scenario& started_scenario) : scenario(started_scenario) { scenario.expect_recovery(); }

RecordedConnection* Script::connect(ControllerIndex controller, ShardId shard) {
    MultipathHost& host = scenario.get_permanent_workloads().at(shard)->add_host(controller, /*has_client_id=*/false);
    return context.try_run_task(host.acquire_connection(), kStepTimeout).value_or(nullptr);
}

void Script::send_request(RecordedConnection* connection, BlockOperation operation, size_t range_index,
                          Duration timeout) {
    if (connection == nullptr) return;
    const uint64_t offset = connection->get_volume().size_bytes - (kVolumeRangeCount - range_index) * kMaxRecordPayload;
    const Future<BlockResult> reply = connection->submit({operation, offset, kMaxRecordPayload});
    context.wait_until([&] { return reply.is_ready(); }, timeout);
}

void Script::start_write(RecordedConnection* connection, size_t range_index) {
    send_request(connection, BlockOperation::kWrite, range_index, kSettleTime);
}

void Script::start_read(RecordedConnection* connection, size_t range_index) {
    send_request(connection, BlockOperation::kRead, range_index, kSettleTime);
}

void Script::write(RecordedConnection* connection, size_t range_index) {
    send_request(connection, BlockOperation::kWrite, range_index, kStepTimeout);
}

void Script::read(RecordedConnection* connection, size_t range_index) {
    send_request(connection, BlockOperation::kRead, range_index, kStepTimeout);
}

void Script::write_only_to(RecordedConnection* connection, const Drives& drives) {
    Drives others;
    const size_t first_drive = drives.empty() ? 0 : drives.front() / kDriveGroupSize * kDriveGroupSize;
    for (size_t index = first_drive; index < first_drive + kDriveGroupSize; ++index) {
        if (std::ranges::count(drives, index) == 0) others.push_back(index);
    }
    const FaultId fault = partition(0, others, LinkDirection::kOutbound);
    start_write(connection);
    for (const size_t index : others) {
        context.network.reset_connections(context.config.controllers[0].host, context.config.drives[index].host);
    }
    injector.heal(fault);
    wait_for(kReconnectTime);
}

Script::FaultId Script::partition(ControllerIndex controller, const Drives& drives, LinkDirection direction) {
    std::vector<std::string> hosts;
    for (const size_t index : drives) hosts.push_back(scenario.array.drives[index].get_host());
    return injector.partition_controller(controller, hosts, direction);
}

Script::FaultId Script::partition_controllers(LinkDirection direction) {
    return injector.partition_controller(0, {scenario.array.controllers[1].get_host()}, direction);
}

Script::FaultId Script::crash_controller(ControllerIndex controller) {
    return injector.crash_controller(controller, CrashMode::kPowerLoss);
}

std::vector<Script::FaultId> Script::pause_next_takeover(const Drives& unfenced_drives) {
    const SimulatedDevice& device = scenario.array.drives[0].device;
    const auto get_catalog_block = [&] { return device.contents.at(kCatalogRegion.offset / kBlockSize); };
    const Buffer initial_block = Buffer::copy_from(get_catalog_block());
    if (!context.wait_until([&] { return !std::ranges::equal(get_catalog_block(), initial_block); }, 10s)) {
        context.report_violation("schedule", "no takeover began within 10 s");
    }
    const FaultId worker_pause = injector.pause_controller_thread(1, 1);
    wait_for(20ms);
    const FaultId drive_partition = partition(1, unfenced_drives);
    injector.heal(worker_pause);
    wait_for(20ms);
    return {drive_partition, injector.pause_controller(1, ClockMode::kFrozen)};
}

void Script::restart_drives(const Drives& drives, LogDamage damage) {
    for (const size_t index : drives) injector.heal(injector.crash_drive(index, CrashMode::kKill, damage));
}

std::vector<Script::FaultId> Script::cut_power(const std::map<size_t, LogDamage>& damage) {
    std::vector<FaultId> faults;
    faults.reserve(scenario.array.drives.size() + kControllerCount);
    for (size_t index = 0; index < scenario.array.drives.size(); ++index) {
        faults.push_back(injector.crash_drive(index, CrashMode::kPowerLoss,
                                              damage.contains(index) ? damage.at(index) : LogDamage::kNone));
    }
    for (ControllerIndex index = 0; index < kControllerCount; ++index) faults.push_back(crash_controller(index));
    set_log_latency(context.tunables.disk_latency.maximum);
    return faults;
}

void Script::set_log_latency(Duration latency) {
    for (SimulatedDrive& drive : scenario.array.drives) drive.device.latency = {.minimum = latency, .maximum = latency};
}

void Script::set_bucket_reachable(bool is_reachable) {
    context.simulation.get_bucket().faults.is_unreachable = !is_reachable;
}

RunOptions make_run_options(DirectedSchedule schedule) {
    const auto run_steps = [schedule](Scenario& scenario) {
        Script script(scenario);
        schedule.steps(script);
        script.set_bucket_reachable(true);
        scenario.injector.heal_all();
        if (!scenario.budget.is_data_loss_possible()) scenario.read_back_volumes();
    };
    return {.schedule = run_steps, .edit_tunables = [schedule](Tunables& tunables) { configure(tunables, schedule); }};
}

}  // namespace vdarray
