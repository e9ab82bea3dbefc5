#include "simulation/snapshot_recovery.h"

#include <spdlog/spdlog.h>

#include "admin/health.h"
#include "simulation/encryption_schedules.h"
#include "simulation/local_checkpoint_schedules.h"
#include "simulation/restore_checks.h"
#include "simulation/snapshot_workload.h"

namespace vdarray {
namespace {

constexpr const char* kHoldName = "backup";
constexpr Duration kMaxPhaseDuration = 8s;
constexpr Duration kCompletionTimeout = 60s;

class SnapshotRecovery {
public:
    explicit SnapshotRecovery(Scenario& scenario) : scenario_(scenario) {
        for (ControllerIndex index = 0; index < kControllerCount; ++index)
            set_key_file(scenario, index, {context_.config.encryption.keys.back(), kNewKey});
    }

    // The hold must have its exports unchanged, whatever was deleted or collected since.
    void restore_hold() { restore_hold_after(&SnapshotRecovery::run_faults); }
    void restore_hold_after_outages() { restore_hold_after(&SnapshotRecovery::run_outages); }

    void restore_hold_after(void (SnapshotRecovery::*inject_faults)()) {
        Timer timer(context_.client.executor);
        timer.start(generate_delay(), [this] { workload_.schedule_hold(kHoldName); });
        std::invoke(inject_faults, this);
        while (timer.is_pending() || workload_.is_hold_scheduled()) run_operations();
        // A second request would replace the pending hold with a later one.
        const auto is_hold_active = [this] {
            const CatalogSnapshot catalog = scenario_.array.get_catalog();
            return catalog && std::ranges::any_of(catalog->holds, [](const auto& entry) {
                       return entry.second.name == kHoldName && entry.second.state == HoldState::kActive;
                   });
        };
        if (!context_.wait_until(is_hold_active, kCompletionTimeout))
            context_.abort_run("progress", "the hold stays pending");
        run_operations();
        scenario_.read_back_volumes();
        expect_restore(scenario_, {{scenario_.array_id, kHoldName}}, Instant::min());
        workload_.expect_restored_snapshots(workload_.get_held_exports());
    }

    // One drive group returns to old log devices. Snapshots that existed both then and at the end must survive.
    void force_takeover() {
        run_faults();
        scenario_.read_back_volumes();
        const size_t drive_group =
            context_.get_drive_group(context_.random.generate_below(context_.config.array.shard_count));
        std::map<size_t, SimulatedDevice::Contents> old_devices;
        for (size_t index = drive_group * kDriveGroupSize; old_devices.size() < kDriveGroupSize; ++index)
            old_devices[index] = scenario_.array.drives[index].device.contents;
        std::set<std::string> required_snapshots = workload_.list_snapshots();
        // With a later root copy in the bucket, only a restore would be possible.
        auto& denials = context_.simulation.get_bucket().faults.denials;
        for (uint32_t index = 0; index <= context_.config.array.shard_count; ++index) {
            const ShardId shard = index < context_.config.array.shard_count ? index : kCatalogShard;
            if (context_.get_drive_group(shard) != drive_group) continue;
            denials.push_back({.operation = ObjectOperation::kPut,
                               .prefix = get_shard_roots_prefix(scenario_.array_id, kNoHold, shard)});
        }
        run_operations(/*awaits_rotation=*/false);
        std::erase_if(required_snapshots,
                      [this](const auto& name) { return !workload_.get_snapshots().contains(name); });

        scenario_.live_data_monitor.stop_checks();
        spdlog::warn("reverting the log devices of drive group {}", drive_group);
        for (auto& [index, contents] : old_devices) {
            scenario_.injector.crash_drive(index, CrashMode::kKill);
            scenario_.array.drives[index].device.contents = std::move(contents);
        }
        for (ControllerIndex index = 0; index < kControllerCount; ++index)
            scenario_.injector.crash_controller(index, CrashMode::kKill);
        context_.wait_for(1s);  // Until the last upload has been refused.
        denials.clear();
        scenario_.injector.heal_all();
        scenario_.expect_within("forced takeover", kCompletionTimeout, [this] { return force_advised_takeover(); });
        workload_.set_read_errors_allowed(true);
        workload_.expect_restored_snapshots(required_snapshots);
    }

    // Operations, flushes and collection continue without some segments. Nothing may be lost once they return.
    void remove_segments_temporarily() {
        run_faults();
        scenario_.read_back_volumes();
        scenario_.live_data_monitor.stop_checks();
        for (ControllerIndex index = 0; index < kControllerCount; ++index)
            scenario_.injector.crash_controller(index, CrashMode::kKill);
        SimulatedBucket::Objects& objects = context_.simulation.get_bucket().objects;
        SimulatedBucket::Objects removed_objects;
        const std::vector<StripKey> strips = scenario_.live_data_monitor.list_undeleted_strips();
        for (size_t count = std::min<size_t>(strips.size(), context_.random.generate_between(1, 3)); count > 0;
             --count) {
            for (const StripKey& key : get_segment_keys(strips[context_.random.generate_below(strips.size())])) {
                spdlog::warn("removing {}", format_object_key(key));
                removed_objects.insert(objects.extract(format_object_key(key)));
                scenario_.array.drives[key.drive].directory.files.erase(format_file_name(key));
            }
        }
        scenario_.injector.heal_all();
        workload_.set_read_errors_allowed(true);
        run_operations();
        objects.merge(removed_objects);
        context_.wait_for(kMaxPhaseDuration);
        workload_.set_read_errors_allowed(false);
        run_operations();
        scenario_.read_back_volumes();
    }

private:
    Duration generate_delay() { return context_.random.generate_duration(0ns, kMaxPhaseDuration); }

    // Returns an empty string once every shard is served.
    std::string force_advised_takeover() {
        const std::optional<ArrayStatus> status = scenario_.get_status(0);
        if (!status) return "no status";
        const HealthReport report = assess_health(*status->config, *status);
        const auto is_served = [](const ShardStatus& shard) { return shard.owner && shard.problem.empty(); };
        if (!status->shards.empty() && std::ranges::all_of(status->shards, is_served)) return "";
        for (SimulatedController& controller : scenario_.array.controllers) {
            if (report.can_force_takeover) controller.post([](ControllerNode& node) { node.force_takeover(); });
        }
        return "a shard is offline " + scenario_.describe_health_problem();
    }

    Task<> rotate_key_after(Duration delay) {
        co_await sleep_for(delay);
        co_await rotate_to_new_key(scenario_);
    }

    // The key changes during the faults, or else during the first later operations.
    void run_faults() {
        if (context_.random.generate_bool(0.6)) rotations_.spawn(rotate_key_after(generate_delay()));
        workload_.start_random_operations();
        scenario_.start_load();
        run_fault_rounds(scenario_, faults_);
        scenario_.expect_progress();
        context_.wait_for(std::max(0ns, context_.simulation.get_bucket().last_hang_end_time - context_.get_time()));
        faults_.get_bucket_damage().expect_repair();
        scenario_.expect_recovery();
        stop_operations();
    }

    void run_outages() {
        workload_.start_random_operations();
        run_outage_rounds(scenario_);
        stop_operations();
    }

    void run_operations(bool awaits_rotation = true) {
        const Duration duration = generate_delay();
        rotations_.spawn(rotate_key_after(duration / 2));
        workload_.start_random_operations();
        context_.wait_for(duration);
        if (!awaits_rotation) rotations_.cancel_all();
        stop_operations();
    }

    void stop_operations() {
        if (!context_.wait_until([this] { return rotations_.get_task_count() == 0; }, kCompletionTimeout))
            context_.abort_run("progress", "the key rotation does not end");
        workload_.stop_random_operations();
    }

    Scenario& scenario_;
    RunContext& context_ = scenario_.context;
    SnapshotWorkload workload_{scenario_};
    RandomFaults faults_{scenario_};
    TaskScope rotations_{context_.client.executor};
};

RunOptions make_recovery_options(void (SnapshotRecovery::*run_steps)()) {
    return {.schedule = [run_steps](Scenario& scenario) { std::invoke(run_steps, SnapshotRecovery(scenario)); },
            .edit_tunables =
                [run_steps](Tunables& tunables) {
                    // Turns off the loss of objects, as for a drill: the bucket has the only copy of a held segment.
                    tunables.has_drill = run_steps == &SnapshotRecovery::restore_hold;
                    tunables.fault_scope = std::min(tunables.fault_scope, FaultScope::kTransientExcess);
                    // A hold, or an unreadable segment, keeps garbage.
                    tunables.config.drive.data_capacity = 2 * tunables.config.drive.data_capacity + 2 * kMiB;
                    KeyList& keys = tunables.config.encryption.keys;
                    keys.insert(keys.begin(), kNewKey);
                }};
}

RunOptions make_outage_options() {
    RunOptions options = make_recovery_options(&SnapshotRecovery::restore_hold_after_outages);
    options.edit_tunables = [edit_tunables = options.edit_tunables](Tunables& tunables) {
        edit_tunables(tunables);
        make_random_local_checkpoint_options().edit_tunables(tunables);
    };
    return options;
}

}  // namespace

std::map<std::string, RunOptions> list_snapshot_recovery_options() {
    return {{"hold-restore", make_recovery_options(&SnapshotRecovery::restore_hold)},
            {"wiped-disks", make_outage_options()},
            {"forced-takeover", make_recovery_options(&SnapshotRecovery::force_takeover)},
            {"unreadable-segment", make_recovery_options(&SnapshotRecovery::remove_segments_temporarily)}};
}

}  // namespace vdarray
