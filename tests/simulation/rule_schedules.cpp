#include "simulation/rule_schedules.h"

#include "drive/log_layout.h"
#include "format/object_keys.h"
#include "simulation/bucket_access_schedules.h"
#include "simulation/bucket_schedules.h"
#include "simulation/encryption_schedules.h"
#include "simulation/eviction_schedules.h"
#include "simulation/local_checkpoint_schedules.h"
#include "simulation/reservation_schedules.h"
#include "simulation/restore_checks.h"
#include "simulation/restore_point_schedules.h"
#include "simulation/restore_schedules.h"
#include "simulation/slow_controller_schedules.h"
#include "simulation/snapshot_schedules.h"
#include "simulation/spare_schedules.h"
#include "simulation/storage_checks.h"
#include "simulation/takeover_schedules.h"
#include "simulation/topology_schedules.h"

namespace vdarray {
namespace {

using enum LogDamage;
using enum LinkDirection;

constexpr uint64_t kDirectedSeedCount = 20;
constexpr uint64_t kRandomSeedCount = 1000;
constexpr Duration kStalledWriteLatency = 100s;

bool is_strip(const std::pair<const std::string, Buffer>& object) { return parse_object_key(object.first).has_value(); }

void lose_the_only_two_holders(Script& script) {
    RecordedConnection* connection = script.connect(0);
    script.partition(0, {2, 3, 4, 5, 6}, kOutbound);
    script.start_write(connection);
    script.crash_controller(0);
    script.restart_drives({0, 1}, kBlank);
    script.read(script.connect(1));
}

void cut_power_during_a_write(Script& script) {
    RecordedConnection* connection = script.connect(0);
    script.set_log_latency(kStalledWriteLatency);
    script.start_write(connection);
    script.cut_power();
}

void cut_power_after_failed_writes(Script& script) {
    RecordedConnection* connection = script.connect(0);
    for (size_t drive = 0; drive < kDriveGroupSize; ++drive) script.injector.fail_log_writes(drive);
    script.start_write(connection);
    script.cut_power();
}

void cut_power_after_a_write_overtakes_another(Script& script, ShardId second_shard) {
    RecordedConnection* first_connection = script.connect(0);
    RecordedConnection* second_connection = script.connect(0, second_shard);
    // Both records must go to the same drives.
    for (const size_t drive : {5, 6}) script.injector.crash_drive(drive, CrashMode::kKill);
    script.set_log_latency(kStalledWriteLatency);
    script.submit_write(first_connection);
    script.wait_for(20ms);  // After 50 ms, the router would hold back the volume's next write.
    script.set_log_latency(50us);
    script.start_write(second_connection, 1);
    script.cut_power();
}

// Drives 5 and 6 keep a record that the first takeover discards.
void take_over_twice_with_a_discarded_record(Script& script) {
    RecordedConnection* connection = script.connect(0);
    script.partition(0, {0, 1, 2, 3, 4}, kOutbound);
    script.start_write(connection);
    script.crash_controller(0);
    const Script::FaultId partition = script.partition(1, {5, 6});
    script.read(script.connect(1));
    const Script::FaultId crash = script.crash_controller(1);
    for (const size_t drive : {0, 1}) script.injector.crash_drive(drive, CrashMode::kKill);
    script.injector.heal(partition);
    script.injector.heal(crash);
    script.scenario.read_back_volumes();
}

// Returns a connection to controller 0, which has been deposed by drives 0 to 4 and is still paused.
RecordedConnection* depose_frozen_controller(Script& script, Script::FaultId& pause) {
    RecordedConnection* connection = script.connect(0);
    script.write(connection);
    script.partition_controllers();
    script.partition(1, {5, 6});
    pause = script.injector.pause_controller(0, ClockMode::kFrozen);
    script.write(script.connect(1));
    script.crash_controller(1);
    return connection;
}

void read_from_a_deposed_controller(Script& script) {
    Script::FaultId pause = 0;
    RecordedConnection* connection = depose_frozen_controller(script, pause);
    script.start_read(connection);
    script.injector.heal(pause);
    script.wait_for(1s);
}

void read_from_a_deposed_controller_with_blank_drives(Script& script) {
    Script::FaultId pause = 0;
    RecordedConnection* connection = depose_frozen_controller(script, pause);
    script.partition(0, {0, 1, 2});
    script.restart_drives({3, 4}, kBlank);
    script.injector.heal(pause);
    script.wait_for(400ms);
    script.read(connection);
}

void lose_the_only_holder_of_a_catalog_update(Script& script) {
    SimulatedArray& array = script.scenario.array;
    const CatalogUpdate update = [&script](Catalog& catalog) {
        script.partition(0, {1, 2, 3, 4, 5, 6}, kOutbound);
        ++catalog.next_volume_id;
        return Status();
    };
    const auto call = [&](ControllerIndex controller, auto function) {
        const auto catalog =
            *script.context.try_run_task(array.controllers[controller].call(function), Script::kStepTimeout);
        return catalog && catalog->ok() ? (**catalog)->next_volume_id : 0;
    };
    const uint64_t next_volume_id = call(0, [update](ControllerNode& node) { return node.update_catalog(update); });
    script.crash_controller(0);
    script.restart_drives({0}, kBlank);
    script.read(script.connect(1));
    if (call(1, [](ControllerNode& node) { return node.read_catalog(); }) < next_volume_id) {
        script.context.abort_run("catalog", fmt::format("the update to next_volume_id={} was lost", next_volume_id));
    }
}

void replace_two_holders_then_miss_the_others(Script& script) {
    script.write_only_to({0, 1, 2, 3});
    script.set_bucket_reachable(false);
    script.restart_drives({0, 1}, kBlank);
    script.wait_for(1s);
    script.crash_controller(0);
    script.partition(1, {2, 3});
    script.wait_for(2s);
    script.read(script.connect(1));
}

void write_with_three_drives_down(Script& script) {
    RecordedConnection* connection = script.connect(0);
    for (const size_t drive : {0, 1, 2}) script.injector.crash_drive(drive, CrashMode::kKill);
    script.wait_for(2s);
    script.write(connection);
}

void lose_every_log_of_the_second_drive_group(Script& script) {
    script.write(script.connect(0, 2));
    std::map<size_t, LogDamage> damage;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) damage[kDriveGroupSize + slot] = kBlank;
    std::vector<Script::FaultId> faults = script.cut_power(damage);
    faults.resize(script.scenario.array.drives.size());
    for (const Script::FaultId fault : faults) script.injector.heal(fault);
    script.wait_for(1s);
    if (!is_rule_enabled(Rule::kTakeoverNeverCreatesShard)) {
        script.context.try_run_task(script.scenario.observer.create_empty_shard(2), Script::kStepTimeout);
    }
    script.injector.heal_all();
    script.read(script.connect(0, 2));
}

void lose_the_holders_of_a_recovered_record(Script& script) {
    RecordedConnection* connection = script.connect(0);
    script.partition(0, {2, 3, 4, 5, 6}, kOutbound);
    script.start_write(connection);
    script.set_bucket_reachable(false);
    script.crash_controller(0);
    script.partition(1, {5, 6});
    script.read(script.connect(1));
    const Script::FaultId crash = script.crash_controller(1);
    script.restart_drives({0, 1}, kBlank);
    script.injector.heal(crash);
}

void restart_five_drives_of_which_one_is_old(Script& script) {
    script.injector.save_log_device(0);
    script.write_only_to({0, 1, 2, 3});
    std::vector<Script::FaultId> faults = script.cut_power({{0, kOld}});
    faults.erase(faults.begin() + 1, faults.begin() + 3);
    for (const Script::FaultId fault : faults) script.injector.heal(fault);
    script.read(script.connect(0));
}

// Controller 0 fences drives 0 to 4, of which drive 3 is not a member. Controller 1 fences drives 5 and 6, which
// forget that before they answer controller 0. Controller 0 fences all drives again and stores its root on drives 3 to
// 6. Controller 1 then completes its fence on drives 0 to 2.
void complete_a_superseded_takeover_on_old_devices(Script& script) {
    FaultInjector& injector = script.injector;
    script.write(script.connect(0));
    script.set_bucket_reachable(false);
    script.restart_drives({3});
    script.wait_for(500ms);
    const Script::FaultId second_crash = script.crash_controller(1);
    const Script::FaultId first_crash = script.crash_controller(0);
    const Script::FaultId partition = script.partition(0, {5, 6});
    injector.heal(first_crash);
    RecordedConnection* connection = script.connect(0);
    script.wait_for(20ms);
    const Script::FaultId pause = injector.pause_controller(0, ClockMode::kFrozen);

    script.wait_for(2s);
    for (const size_t drive : {5, 6}) injector.save_log_device(drive);
    script.partition_controllers();
    injector.heal(second_crash);
    const std::vector<Script::FaultId> rival_faults = script.pause_next_takeover({0, 1, 2, 3, 4});
    script.restart_drives({5, 6}, kOld);

    // Drive 4 delays the end of the second fence until the partition has begun.
    const Script::FaultId drive_pause = injector.pause_drive(4, ClockMode::kFrozen);
    injector.heal(partition);
    injector.heal(pause);
    injector.pause_controller_thread(0, 0);
    script.wait_for(500ms);
    script.partition(0, {0, 1, 2}, kOutbound);
    injector.heal(drive_pause);
    script.start_write(connection, 1);
    script.crash_controller(0);

    const Script::FaultId rival_partition = script.partition(1, {3, 4});
    for (const Script::FaultId fault : rival_faults) injector.heal(fault);
    script.wait_for(500ms);
    injector.heal(rival_partition);
    script.read(script.connect(1), 1);
}

// Only drives 0 and 1 receive a checkpoint, and the next owner does not see it.
void lose_two_holders_after_an_uncommitted_checkpoint(Script& script) {
    script.write_only_to({0, 1, 2, 3});
    // This record shows that the first one committed, so that takeover does not repair it.
    script.write(script.connect(0), 1);
    const auto& objects = script.context.simulation.get_bucket().objects;
    script.context.wait_until([&] { return std::ranges::count_if(objects, is_strip) == kDriveGroupSize; },
                              Script::kStepTimeout);
    script.partition(0, {2, 3, 4, 5, 6}, kOutbound);
    script.wait_for(100ms);
    script.crash_controller(0);
    script.set_bucket_reachable(false);
    const Script::FaultId partition = script.partition(1, {0, 1});
    script.read(script.connect(1), 1);
    script.injector.heal(partition);
    script.wait_for(1s);
    const Script::FaultId crash = script.crash_controller(1);
    script.restart_drives({2, 3}, kBlank);
    script.injector.heal(crash);
}

void corrupt_the_last_record_on_three_holders(Script& script) {
    script.write_only_to({0, 1, 2, 3});
    script.wait_for(2s);
    script.cut_power();
    for (const size_t drive : {0, 1, 2}) {
        script.scenario.array.drives[drive].device.flip_bit(kLogRingOffset + kKiB);
        script.scenario.budget.record_log_loss(drive, LogLoss::kDetectable);
    }
    script.injector.heal_all();
    script.read(script.connect(0));
}

void resume_with_a_committed_write_to_acknowledge(Script& script) {
    RecordedConnection* connection = script.connect(0);
    script.set_log_latency(300ms);
    script.start_write(connection);
    script.set_log_latency(50us);
    const Script::FaultId pause = script.injector.pause_controller(0, ClockMode::kRunning);
    script.wait_for(2s);
    script.injector.heal(pause);
    script.wait_for(1s);
}

// The worker of controller 1 keeps forwarding, because its control thread cannot tell it that the session has ended.
void forward_a_write_after_the_session_ended(Script& script) {
    RecordedConnection* forwarder_connection = script.connect(1);
    script.injector.pause_controller_thread(1, 0);
    script.wait_for(2s);
    RecordedConnection* owner_connection = script.connect(0);
    script.read(owner_connection);  // After a write, the forwarded one would also need a confirmation.
    forwarder_connection->mark_fenced("its session ended");
    script.start_write(forwarder_connection);
    script.read(owner_connection);
}

// No restore point retains the strip, because an earlier one cannot be published.
void restore_right_after_a_deletion(Script& script) {
    script.context.simulation.get_bucket().faults.denials = {
        {.operation = ObjectOperation::kPut, .prefix = get_restore_points_prefix(script.scenario.array_id)}};
    script.write(script.connect(1, /*shard=*/1));
    script.wait_for(1s);
    const auto& objects = script.context.simulation.get_bucket().objects;
    RecordedConnection* connection = script.connect(0);
    script.write(connection);
    script.wait_for(2500ms);
    const std::string strip = std::ranges::find_if(objects, is_strip)->first;
    script.write(connection);
    script.context.wait_until([&] { return !objects.contains(strip); }, 60s);
    script.wait_for(20ms);
    expect_restore(script.scenario, {.source = {.uses_newest_shards = true}}, Instant::min());
}

void retry_a_forwarded_write_that_was_overwritten(Script& script) {
    RecordedConnection* owner_connection = script.connect(0);
    RecordedConnection* forwarder_connection = script.connect(1);
    script.partition_controllers(kOutbound);
    script.start_write(forwarder_connection);
    script.read(owner_connection);
    script.write(owner_connection);
    script.read(owner_connection);
    script.crash_controller(0);
    script.wait_for(2s);
}

RuleSchedule make_directed(Rule rule, std::string name, std::string check, DirectedSchedule schedule) {
    return {rule, std::move(name), std::move(check), make_run_options(std::move(schedule)), kDirectedSeedCount};
}

RuleSchedule make_random(Rule rule, std::string name, std::string check) {
    return {rule, std::move(name), std::move(check), {}, kRandomSeedCount};
}

}  // namespace

RunOptions make_large_read_options() {
    return {.edit_tunables = [](Tunables& tunables) {
        tunables.config.drive.data_capacity = kGiB;
        // Slow links need longer for these reads than the shorter timeouts, after which clients only resend them.
        const LatencyModel& latency = tunables.network.latency;
        if (latency.maximum > 200us || latency.spike_probability > 0) tunables.workload.request_timeout = 3s;
        tunables.workload.active_size = 2 * kMiB;
        tunables.workload.hot_size = 16 * kKiB;
        tunables.workload.queue_depth = 4;
        tunables.workload.large_probability = 0.6;
    }};
}

#define RULE(name) Rule::k##name, #name

std::vector<RuleSchedule> list_rule_schedules() {
    const std::string linearizability = "linearizability";
    return {
        make_directed(RULE(DurableOnWriteQuorum), linearizability, {lose_the_only_two_holders}),
        make_directed(RULE(CommitInOrder), linearizability,
                      {[](Script& script) { cut_power_after_a_write_overtakes_another(script, 0); }}),
        make_directed(RULE(RecordAssignedByRoot), "progress", {take_over_twice_with_a_discarded_record}),
        make_directed(RULE(OnlyMembersVote), linearizability, {read_from_a_deposed_controller_with_blank_drives}),
        {RULE(IgnoreRepliesOfFormerMembers), linearizability,
         make_spare_options(
             {.steps = delay_the_reply_of_an_evicted_drive, .flush_age = 20s, .is_flush_waiting_for_bucket = true}, 1),
         kDirectedSeedCount},
        make_directed(RULE(RootCommittedOnQuorum), "catalog", {lose_the_only_holder_of_a_catalog_update}),
        make_directed(RULE(FlushBeforeReplacingMember), linearizability, {replace_two_holders_then_miss_the_others}),
        make_directed(RULE(StallBeyondFailureBudget), "stall beyond the budget", {write_with_three_drives_down}),
        make_directed(RULE(CommitOnFenceQuorum), "stall beyond the budget", {write_with_three_hung_log_devices}),
        make_directed(RULE(CountOnlyLaterBatches), "stall beyond the budget",
                      {hang_three_log_devices_with_replies_in_flight}),
        make_directed(RULE(TakeoverNeverCreatesShard), linearizability,
                      {.steps = lose_every_log_of_the_second_drive_group, .shard_count = 4, .drive_group_count = 2}),
        make_random(RULE(FenceQuorum), linearizability),
        make_directed(RULE(TakeoverOnFenceQuorumOfSlots), linearizability,
                      {complete_a_superseded_takeover_on_old_devices}),
        make_directed(RULE(RepairTail), "progress", {lose_the_holders_of_a_recovered_record}),
        make_directed(RULE(RestartedMembersNeedAllSlots), linearizability, {restart_five_drives_of_which_one_is_old}),
        make_directed(RULE(SyncLogWrites), linearizability, {cut_power_during_a_write}),
        make_directed(RULE(StopAfterFailedLogWrite), linearizability, {cut_power_after_failed_writes}),
        make_directed(RULE(RejectStaleEpoch), linearizability, {read_from_a_deposed_controller}),
        make_directed(RULE(TrimOnlyOnCommittedRoot), "progress",
                      {.steps = lose_two_holders_after_an_uncommitted_checkpoint, .flush_age = 1s}),
        make_directed(
            RULE(ScanPastUnfinishedWrite), linearizability,
            {.steps = [](Script& script) { cut_power_after_a_write_overtakes_another(script, 2); }, .shard_count = 3}),
        make_directed(RULE(CorruptDeviceIsBlank), linearizability, {corrupt_the_last_record_on_three_holders}),
        make_directed(RULE(KeepStripWithoutObject), "live copies", {.steps = roll_back_the_bucket, .flush_age = 100ms}),
        make_random(RULE(DropOnlyBelowSegmentFloor), "live copies"),
        make_directed(RULE(LiveSetIncrementNeedsBase), "live copies",
                      {.steps = restart_a_drive_between_two_increments, .flush_age = 100ms}),
        make_directed(RULE(KeepForeignStrips), "live copies",
                      {.steps = give_a_drive_the_files_of_another, .flush_age = 100ms}),
        make_directed(RULE(AuditBucket), "truthful status", {.steps = remove_one_object, .flush_age = 100ms}),
        make_directed(RULE(VerifyBucketBeforeChange), "wrong bucket",
                      {.steps = restart_a_drive_at_an_empty_bucket, .flush_age = 100ms}),
        make_directed(RULE(ConfirmEpochBeforeRead), linearizability, {read_from_a_deposed_controller}),
        make_directed(RULE(ConfirmViewBeforeReply), "fencing", make_two_rack_schedule()),
        make_directed(RULE(ConfirmAfterSuspension), "fencing", {resume_with_a_committed_write_to_acknowledge}),
        make_random(RULE(ResetClientsWhenDeposed), "fencing"),
        make_directed(RULE(RejectEndedSession), linearizability, {forward_a_write_after_the_session_ended}),
        make_directed(RULE(ApplyWriteOnce), linearizability, {retry_a_forwarded_write_that_was_overwritten}),
        make_directed(
            RULE(StaleLogsChangeNoBucket), "live copies",
            {.steps = [](Script& script) { restart_every_drive_on_old_disks(script, {}); }, .flush_age = 100ms}),
        make_directed(
            RULE(StaleLogsServeNoHost), linearizability,
            {.steps = [](Script& script) { restart_every_drive_on_old_disks(script, {.reads_at_once = true}); },
             .flush_age = 100ms}),
        make_directed(RULE(ReportForeignRootCopy), "restore",
                      {.steps = run_and_discard_a_fork_of_the_drives, .flush_age = 100ms}),
        make_directed(RULE(AdvanceIdleCatalog), "live copies",
                      {.steps = start_a_fork_of_an_idle_array, .flush_age = 100ms}),
        make_directed(RULE(VerifyRootCopyAfterLoss), "truthful status",
                      {.steps =
                           [](Script& script) {
                               lose_the_array_once_an_emptied_bucket_is_healthy(script, /*pauses_controllers=*/false);
                           },
                       .flush_age = 100ms}),
        make_directed(
            RULE(RepeatMisroutedUploads), "truthful status",
            {.steps = [](Script& script) { reroute_running_nodes(script, {"drive-00"}, /*is_copy=*/true, 20s); },
             .flush_age = 100ms}),
        make_directed(RULE(VerifyWithFreshBeacon), "wrong bucket",
                      {.steps = restart_a_drive_at_a_recent_copy, .flush_age = 100ms}),
        make_directed(RULE(AdoptEmptyBucketOnlyAtKnownLocation), "wrong bucket",
                      {.steps = restart_every_node_at_another_endpoint, .flush_age = 100ms}),
        make_random(RULE(HoldAbandonedWrite), "fencing"),
        {RULE(RereadInconsistentPieces), linearizability, make_large_read_options(), kRandomSeedCount},
        make_directed(RULE(ProbeBucketAccess), "truthful status", make_common_denial_schedule({.is_silent = true})),
        make_directed(RULE(HandOverWithoutBucket), "hand-over", make_controller_denial_schedule(0, {})),
        make_directed(RULE(HandOverNeedsNoFlush), "hand-over", make_controller_denial_schedule(1, {})),
        make_directed(RULE(HandOverOnlyIfPeerIsBetter), "stability", make_common_denial_schedule({})),
        make_directed(RULE(BackOffFailback), "stability", make_intermittent_denial_schedule()),
        make_directed(RULE(RelayCatalogCopy), "restore point", make_controller_denial_schedule(0, {})),
        make_directed(RULE(BypassDrivesWithoutBucket), "restore point",
                      make_drive_denial_schedule({.is_silent = true})),
        make_directed(RULE(InheritRestorePointAge), "truthful status", make_restore_point_schedule()),
        {RULE(YieldWhenSlow), "hand-over", make_slow_controller_options(0, {.network = {.delay = 25ms}}),
         kDirectedSeedCount},
        {RULE(SlowOnlyRelativeToPeer), "stability", make_both_slow_options({.network = {.delay = 25ms}}),
         kDirectedSeedCount},
        {RULE(TestSpeedBeforeFailback), "stability",
         make_slow_controller_options(1, {.network = {.bandwidth = 2'500'000}}), kDirectedSeedCount},
        make_directed(RULE(WithholdResultsBehindMarker), "one instant",
                      {.steps = restore_dependent_writes_after_late_markers, .shard_count = 2, .flush_age = 100ms}),
        make_directed(RULE(AbandonMarkerAfterEarlyRelease), "one instant",
                      {.steps = restore_dependent_writes_after_late_markers, .shard_count = 2, .flush_age = 100ms}),
        make_directed(RULE(FlushExactlyToMarker), "one instant",
                      {.steps = restore_dependent_writes_after_late_markers, .shard_count = 2, .flush_age = 100ms}),
        make_directed(RULE(RetainRestorePointSegments), "retention",
                      {.steps = collect_garbage_while_another_shard_cannot_flush, .shard_count = 2, .flush_age = 1s}),
        make_directed(RULE(RetainListedRestorePoints), "restore",
                      {.steps = restore_during_the_repair_of_a_rollback, .shard_count = 2, .flush_age = 1s}),
        make_directed(RULE(SuccessorRetainsReportedCheckpoint), "retention",
                      {.steps = collect_garbage_after_a_takeover_before_the_manifest_is_uploaded,
                       .shard_count = 2,
                       .flush_age = 1s}),
        make_directed(RULE(KeepRestorePointUntilRepair), "restore",
                      {.steps = restore_during_the_repair_of_a_rollback, .shard_count = 2, .flush_age = 1s}),
        make_directed(RULE(KeepHeldSegments), "restore",
                      {.steps = restore_a_hold_after_collection, .flush_age = 100ms}),
        make_directed(RULE(SuccessorKeepsHolds), "restore",
                      {.steps = restore_a_hold_after_a_takeover_and_collection, .flush_age = 100ms}),
        make_directed(RULE(HoldNeedsEveryShard), "restore",
                      {.steps = create_a_hold_while_flush_fails, .flush_age = 100ms}),
        make_directed(RULE(AuditHeldSegments), "truthful status",
                      {.steps = remove_an_object_that_only_a_hold_keeps, .flush_age = 100ms}),
        make_directed(RULE(RunningSourceNeedsHold), "restore",
                      {.steps = overwrite_the_source_of_a_drill_without_a_hold, .flush_age = 100ms}),
        make_directed(RULE(RestoreUnderNewId), "foreign prefix",
                      {.steps = run_a_drill_beside_the_source, .flush_age = 100ms}),
        make_directed(RULE(RefuseMissingData), "restore",
                      {.steps = restore_without_the_newest_segment, .flush_age = 100ms}),
        make_directed(RULE(LostMapGivesErrors), "restore",
                      {.steps = accept_the_loss_of_the_newest_segment, .flush_age = 100ms}),
        make_directed(RULE(SourceNeededUntilCopied), "restore",
                      {.steps = delete_the_source_once_it_is_not_needed, .flush_age = 100ms}),
        {RULE(CopyDataKeyBeforeUse), "restore", make_uncopied_key_options(/*uses_newest_shards=*/true),
         kDirectedSeedCount},
        make_directed(RULE(CompareSettings), "refusal", {replace_a_drive_with_another_bucket}),
        make_directed(RULE(RefuseOtherArray), "refusal", {replace_a_drive_with_one_of_another_array}),
        make_directed(RULE(RefuseDuplicateNode), "refusal", {run_duplicates}),
        make_directed(RULE(ResetClientsAfterReplacement), "fencing", {resume_a_controller_that_was_replaced}),
        make_directed(RULE(UseStoredTopology), "recovery", make_appended_drives_schedule()),
        make_directed(RULE(FlushBeforeLogMove), "progress", make_slow_flush_expansion_schedule()),
        make_directed(RULE(StoreRootBeforeLogMove), "progress", make_stalled_target_expansion_schedule()),
        make_directed(RULE(ConfirmViewWithRestartedMembers), "fencing", make_forgotten_promises_schedule()),
        {RULE(CompareSlotGenerations), "slot generation",
         make_spare_options({return_a_replaced_drive_while_its_successor_is_down}, 1), kDirectedSeedCount},
        {RULE(VacateSlotBeforeAssignment), "progress",
         make_spare_options({lose_two_logs_while_an_evicted_drive_holds_a_record}, 1), kDirectedSeedCount},
        {RULE(ReadEvictedRecords), linearizability, make_eviction_options(), kDirectedSeedCount},
        {RULE(AbandonFetchOfFlushedRecord), "progress", make_overtaken_fetch_options(), kDirectedSeedCount},
        {RULE(ReadFromOtherHolders), "recovery", make_lost_holder_options(), kDirectedSeedCount},
        {RULE(AlwaysLoadNextMemtable), "progress", make_eviction_options(), kRandomSeedCount},
        make_random(RULE(UploadAllStripsBeforeRoot), "I/O error"),
        make_random(RULE(DeleteOnlyBelowSegmentFloor), "I/O error"),
        make_directed(RULE(CopyRootBeforeDelete), "restore",
                      {.steps = restore_right_after_a_deletion, .shard_count = 2, .flush_age = 100ms}),
        make_random(RULE(PublishOnlyCommittedFloor), "live copies"),
        make_directed(RULE(WaitForSilentDrives), "I/O error",
                      {.steps = read_from_an_emptied_bucket_with_three_drives_down, .flush_age = 100ms}),
        make_random(RULE(RelocationBelowNewerWrites), linearizability),
        {RULE(ReturnToDurableCheckpoint), "I/O error", make_random_local_checkpoint_options(), kDirectedSeedCount},
        make_directed(RULE(TrimOnlyToDurableCheckpoint), "recovery",
                      {.steps = wipe_every_local_disk_in_a_power_cut, .flush_age = 100ms}),
        make_directed(RULE(UploadBeforeDurableCheckpoint), "recovery",
                      {.steps = wipe_every_local_disk_in_a_power_cut, .flush_age = 100ms}),
        make_directed(RULE(KeepStripsUntilUploaded), "local checkpoint",
                      {.steps = take_over_a_local_checkpoint, .flush_age = 100ms}),
        make_directed(RULE(KeepStripsOfDurableCheckpoint), "live copies",
                      {.steps = [](Script& script) { lose_the_bucket_and_the_backlog_after_collection(script, true); },
                       .flush_age = 100ms}),
        make_directed(RULE(PauseWritesAtBarrier), "consistent snapshots", make_delayed_barrier_schedule(3ms)),
        make_directed(RULE(AbandonExpiredBarrier), "consistent snapshots", make_delayed_barrier_schedule(15ms)),
        {RULE(FindNewerVersionInBase), "immutable snapshots", make_random_snapshot_options(), kRandomSeedCount},
        {RULE(EnforceReservationBeforeReply), "reservation", make_random_reservation_options(), kRandomSeedCount},
    };
}

}  // namespace vdarray
