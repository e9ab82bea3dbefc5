#include "simulation/scenario.h"

#include "controller/data_path/load_meter.h"

#include <spdlog/spdlog.h>

#include "admin/health.h"
#include "bench/history_checker.h"
#include "common/checksum.h"
#include "controller/control_plane/array_format.h"
#include "format/object_keys.h"

namespace vdarray {
namespace {

constexpr Duration kRecoveryTimeout = 30s;
constexpr Duration kPollInterval = 200ms;

void log_status(ControllerIndex controller, const ArrayStatus& status) {
    for (const ShardStatus& shard : status.shards) {
        spdlog::debug(
            "controller {}: shard {} epoch={} members={:07b} backpressure={:.2f} unflushed={} stored={} live={}",
            controller, shard.shard, shard.epoch.get_counter(), shard.live_member_mask, shard.backpressure,
            shard.usage.unflushed_bytes, shard.usage.stored_bytes, shard.usage.live_bytes);
    }
    for (size_t index = 0; index < status.drives.size(); ++index) {
        const DriveHeartbeat::Reply& report = status.drives[index].report;
        spdlog::debug("controller {}: drive {} log_used={} log_capacity={} shards_to_flush=[{}]", controller, index,
                      report.log_used_bytes, report.log_capacity_bytes, fmt::join(report.shards_to_flush, ","));
    }
}

}  // namespace

Scenario::Scenario(RunContext& run_context) : context(run_context) {
    context.get_catalog = [this] { return array.get_catalog(); };
    context.simulation.get_bucket().on_change = [this](const std::string& key, const Buffer* data) {
        check_object_change(key, data);
    };
}

void Scenario::check_object_change(const std::string& key, const Buffer* data) {
    spdlog::trace("{} {}", data != nullptr ? "PUT" : "DELETE", key);
    live_data_monitor.record_object_change(key, data);
    if (data == nullptr || !parse_object_key(key)) return;
    const uint32_t checksum = compute_crc32c(data->get_span());
    if (strip_checksums_.emplace(key, checksum).first->second != checksum) {
        context.report_violation("immutable strips", fmt::format("{} was written with two contents", key));
    }
}

void Scenario::start() {
    for (SimulatedDrive& drive : array.drive_nodes) drive.start();
    Config initial_config = context.config;
    initial_config.drives.resize(array.drives.size() - context.tunables.added_drive_group_count * kDriveGroupSize);
    if (context.tunables.is_created_in_plaintext) initial_config.encryption = {.allow_plaintext = true};
    if (context.tunables.has_mixed_segment_widths) initial_config.store.segment_width = kNarrowSegmentWidth;
    array.controllers[1].own_config = initial_config;
    const auto id = context.try_run_task(create_array(context.client, initial_config), kProgressTimeout);
    if (!id || !id->ok()) context.abort_run("create", id ? id->status().ToString() : "timeout");
    array_id = **id;
    for (SimulatedController& controller : array.controllers) controller.start();
    for (size_t index = 0; index < array.drives.size(); ++index) injector.save_log_device(index);
    while (workloads.size() < context.config.array.shard_count) {
        const auto workload = context.try_run_task(admin.create_volume(), kProgressTimeout);
        if (!workload) context.abort_run("progress", "cannot create a volume");
        permanent_workloads_.push_back(*workload);
    }
}

void Scenario::start_load() {
    for (VolumeWorkload* workload : permanent_workloads_) workload->start();
    if (context.tunables.has_volume_churn) churn_task_.spawn(run_volume_churn());
}

Task<> Scenario::run_volume_churn() {
    while (!is_load_stopping_) co_await admin.run_volume_life_cycle();
}

void Scenario::start_expansion() {
    if (expansion_task_.get_task_count() == 0) expansion_task_.spawn(run_expansion());
}

Task<> Scenario::run_expansion() {
    const auto expand_array = [this](ControllerNode& node) { return node.expand_array(context.config.drives); };
    while (true) {
        const auto result =
            co_await array.controllers[context.random.generate_below(kControllerCount)].call(expand_array);
        if (result && result->ok()) co_return;
        co_await sleep_for(kPollInterval);
    }
}

void Scenario::start_burst() {
    for (VolumeWorkload& workload : workloads) workload.start_burst(context.tunables.workload.burst_size);
}

void Scenario::wait_for_events(uint64_t event_count) {
    const Scheduler& scheduler = context.simulation.get_scheduler();
    const uint64_t final_count = scheduler.get_event_count() + event_count;
    context.wait_until([&] { return scheduler.get_event_count() >= final_count; }, kProgressTimeout);
}

void Scenario::expect_progress(Duration fault_time) {
    const Duration start_time = context.get_time();
    fault_time = std::max(fault_time, std::exchange(last_progress_time_, start_time));
    for (VolumeWorkload* workload : permanent_workloads_) {
        const auto has_progress = [&] { return workload->has_progress_since(start_time); };
        if (context.wait_until(has_progress, fault_time + kProgressTimeout - context.get_time())) continue;
        context.abort_run("progress", fmt::format("shard {} has not served both a read and a write since {} ms; {} {}",
                                                  workload->get_record().volume.shard, start_time / 1ms,
                                                  describe_health_problem(), injector.describe_faults()));
    }
    spdlog::info("every volume made progress within {} ms", (context.get_time() - start_time) / 1ms);
}

void Scenario::expect_recovery() {
    expect_within("recovery", kRecoveryTimeout, [&] {
        if (expansion_task_.get_task_count() > 0) return std::string("the expansion is refused");
        const std::vector<size_t> drives = budget.list_failed_drives();
        return drives.empty() ? describe_health_problem() : fmt::format("drive {} is not readmitted", drives.front());
    });
}

void Scenario::expect_stable_ownership() {
    const auto get_epochs = [this] {
        const ArrayStatus status = get_status(0).value_or(ArrayStatus{});
        std::vector<Epoch> epochs = {status.catalog_shard.epoch};
        for (const ShardStatus& shard : status.shards) epochs.push_back(shard.epoch);
        return epochs;
    };
    // Data and resets that a healed partition held are still being retransmitted.
    context.wait_for(context.config.array.failure_timeout / 2);
    // With this threshold, the load that has just ended moves shards until its measurements have expired.
    if (context.config.controller.balance_threshold == 1) {
        context.wait_for(3 * LoadMeter::kWindowHeartbeatCount * context.config.array.heartbeat_interval +
                         context.config.array.failure_timeout);
    }
    expect_recovery();
    const std::vector<Epoch> epochs = get_epochs();
    context.wait_for(2 * context.config.array.failure_timeout);
    if (get_epochs() != epochs) context.abort_run("stability", "a takeover happened without a fault");
}

void Scenario::expect_within(std::string_view check, Duration timeout,
                             absl::FunctionRef<std::string()> describe_obstacle) {
    const Duration start_time = context.get_time();
    while (true) {
        const std::string obstacle = describe_obstacle();
        if (obstacle.empty()) return;
        if (context.get_time() > start_time + timeout) {
            context.abort_run(check, fmt::format("{}, {} s after {} ms", obstacle, timeout / 1s, start_time / 1ms));
        }
        context.wait_for(kPollInterval);
    }
}

std::optional<ArrayStatus> Scenario::get_status(ControllerIndex controller) {
    const auto request_status = [](ControllerNode& node) { return node.get_status(); };
    auto status = *context.try_run_task(array.controllers[controller].call(request_status), kProgressTimeout);
    if (status) log_status(controller, *status);
    return status;
}

std::string Scenario::describe_health_problem() {
    std::string description;
    for (ControllerIndex controller = 0; controller < kControllerCount; ++controller) {
        const std::optional<ArrayStatus> status = get_status(controller);
        if (!status) {
            description += fmt::format("[controller {} gives no status]", controller);
        } else if (const HealthReport report = assess_health(*status->config, *status);
                   report.health != Health::kHealthy) {
            description += fmt::format("[controller {} reports: {}]", controller, report.problems.front().description);
        }
    }
    return description;
}

void Scenario::read_back_volumes() {
    is_load_stopping_ = true;
    if (!context.wait_until([&] { return churn_task_.get_task_count() == 0; }, kRecoveryTimeout)) {
        context.abort_run("progress", "a volume cannot be created, grown or deleted");
    }
    stop_load();
    for (VolumeWorkload* workload : permanent_workloads_) {
        for (ControllerIndex controller = 0; controller < kControllerCount; ++controller) {
            if (context.try_run_task(workload->read_active_range(controller), kProgressTimeout)) continue;
            context.abort_run("progress", fmt::format("cannot read back {}", workload->get_record().volume.name));
        }
    }
}

void Scenario::stop_load() {
    churn_task_.cancel_all();
    for (VolumeWorkload& workload : workloads) workload.stop();
}

void Scenario::check_histories() {
    for (VolumeWorkload& workload : workloads) {
        const VolumeRecord& record = workload.get_record();
        if (const Status status = check_history(record.history); !status.ok()) {
            context.report_violation("linearizability", fmt::format("{}: {}", record.volume.name, get_message(status)));
        }
    }
}

}  // namespace vdarray
