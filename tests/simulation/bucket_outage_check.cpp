#include "simulation/bucket_outage_check.h"

namespace vdarray {
namespace {

constexpr double kThrottledLogFill = 0.8;
constexpr Duration kRequestTimeout = 3s;
// When the logs get room, a host can have just turned to a controller that does not answer.
constexpr Duration kResumptionTimeout = kRequestTimeout + 1s;
constexpr Duration kLogSampleInterval = 50ms;

bool has_unavailable_segment(Scenario& scenario, ShardId shard) {
    const std::vector<size_t> failed_drives = scenario.budget.list_failed_drives();
    const auto is_available = [&](const StripKey& key) {
        return std::ranges::count(failed_drives, key.drive) == 0 &&
               scenario.array.drives[key.drive].has_valid_strip(key);
    };
    return std::ranges::any_of(scenario.live_data_monitor.list_undeleted_strips(), [&](const StripKey& key) {
        return key.array_id == scenario.array_id && key.shard == shard &&
               std::cmp_less(std::ranges::count_if(get_segment_keys(key), is_available),
                             key.segment.get_data_strip_count());
    });
}

bool has_full_log(Scenario& scenario, ShardId shard) {
    const size_t first_drive = scenario.context.get_drive_group(shard) * kDriveGroupSize;
    for (size_t drive = first_drive; drive < first_drive + kDriveGroupSize; ++drive) {
        Metrics& metrics = scenario.array.drives[drive].get_process().get_metrics();
        if (metrics.get_gauge("drive_log_used_bytes", "").Value() >
            kThrottledLogFill * metrics.get_gauge("drive_log_capacity_bytes", "").Value())
            return true;
    }
    return false;
}

// The segments that the outage has caught in flight can exceed a pool of a few segments.
bool is_pool_overfull(Scenario& scenario) {
    for (ControllerIndex controller = 0; controller < kControllerCount; ++controller) {
        const ArrayStatus status = scenario.get_status(controller).value_or(ArrayStatus{});
        const Config& config = scenario.context.config;
        SpaceUsage usage;
        for (const ShardStatus& shard : status.shards) usage.add_usage(shard.usage);
        const std::vector<DriveGroupCapacity> drive_groups(status.drives.size() / kDriveGroupSize,
                                                           {config.get_drive_group_capacity()});
        if (usage.stored_bytes >
            PoolSpace::make(drive_groups, usage,
                            status.config ? status.config->store.segment_width : kNarrowSegmentWidth)
                .capacity_bytes)
            return true;
    }
    return false;
}

}  // namespace

// The requests have their own hosts, because a stalled write blocks a host of the workload.
void expect_progress_without_bucket(Scenario& scenario) {
    RunContext& context = scenario.context;
    struct Probe {
        ShardId shard;
        BlockOperation operation;
        MultipathHost& host;
        Duration deadline;
        bool is_answered = false;
        bool is_excused = false;
    };
    const Duration deadline = scenario.injector.get_last_change_time() + kProgressTimeout;
    std::deque<Probe> probes;
    TaskScope requests(context.client.executor);
    for (VolumeWorkload* workload : scenario.get_permanent_workloads()) {
        for (const BlockOperation operation : {BlockOperation::kRead, BlockOperation::kWrite}) {
            MultipathHost& host =
                workload->add_host(context.random.generate_below(kControllerCount), /*has_client_id=*/false);
            Probe& probe = probes.emplace_back(workload->get_record().volume.shard, operation, host, deadline);
            requests.spawn(forward_result(
                host.execute({operation, workload->get_active_offset(), kBlockSize}, kRequestTimeout),
                [&](const BlockResult& /*result*/) { probe.is_answered = context.get_time() <= probe.deadline; }));
        }
    }
    const Duration start_time = context.get_time();
    Duration next_sample_time = start_time;
    const auto are_all_answered = [&] {
        if (context.get_time() >= next_sample_time) {
            next_sample_time = context.get_time() + kLogSampleInterval;
            for (Probe& probe : probes) {
                if (probe.operation == BlockOperation::kWrite && has_full_log(scenario, probe.shard))
                    probe.deadline = std::max(deadline, context.get_time() + kResumptionTimeout);
            }
        }
        return requests.get_task_count() == 0;
    };
    context.wait_until(are_all_answered, deadline - start_time);
    for (Probe& probe : probes) {
        const bool is_read = probe.operation == BlockOperation::kRead;
        probe.is_excused =
            !probe.is_answered && (is_read ? has_unavailable_segment : has_full_log)(scenario, probe.shard);
    }
    for (const Probe& probe : probes) {
        if (probe.is_answered || probe.is_excused || probe.deadline <= context.get_time()) continue;
        context.wait_until([&] { return probe.is_answered; }, probe.deadline - context.get_time());
    }
    requests.cancel_all();
    for (const Probe& probe : probes) probe.host.disconnect();
    for (const Probe& probe : probes) {
        const bool is_read = probe.operation == BlockOperation::kRead;
        if (probe.is_answered || probe.is_excused) continue;
        if (!is_read && (has_full_log(scenario, probe.shard) || is_pool_overfull(scenario))) continue;
        context.abort_run(
            "progress without bucket",
            fmt::format("shard {} has not served a {} since {} ms; {} {}", probe.shard, is_read ? "read" : "write",
                        start_time / 1ms, scenario.describe_health_problem(), scenario.injector.describe_faults()));
    }
}

}  // namespace vdarray
