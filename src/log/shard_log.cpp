#include "log/shard_log.h"

#include <spdlog/spdlog.h>

#include "common/mutation.h"

namespace vdarray {
namespace {

// Each takeover adds a range until the next flush. This keeps the root within kMaxDataRootSize.
constexpr size_t kMaxRangeCount = 512;
// The reply to a fence has one bit for each, and must stay within Channel::kMaxBodySize.
constexpr double kMaxUnflushedRecordCount = 100e6;
// A planned move leaves few records, and its reads should not wait for a busy background thread.
constexpr size_t kMaxHeaderCountOnWorker = 64;
constexpr Duration kVerdictPollInterval = 100ms;
// A hung log device must not delay the readmission of other drives for longer. Also the delay between attempts.
constexpr Duration kReadmissionTimeout = 1s;

}  // namespace

ShardLog::ShardLog(const Options& options, RecoveredShard shard, Listener& listener)
    : runtime_(options.runtime),
      batcher_(options.batcher),
      drives_(options.batcher.get_drives()),
      takeover_(options.takeover),
      listener_(listener),
      first_replayed_sequence_(shard.root.get_latest_checkpoint().flushed_sequence + 1),
      last_recovered_sequence_(shard.holders.get_last_sequence()),
      roots_(runtime_.executor, drives_, shard.root, [this](const ShardPromise& promise) { on_rejection(promise); }),
      queue_(options.batcher, shard.root, options.window_size, *this),
      reader_(drives_, {{shard.root.shard, shard.root.epoch}, shard.root.ranges, std::move(shard.holders)},
              [this](const ShardPromise& promise) { on_rejection(promise); }),
      restore_point_(runtime_.executor, roots_),
      backup_(runtime_, roots_, options.backup_delay, shard.inherited_version),
      tasks_(runtime_.executor) {
    if (get_root().unconfirmed_restart) tasks_.spawn(confirm_restart());
    tasks_.spawn(run_drive_monitor());
    tasks_.spawn(has_unrepaired_tail() ? flush_unrepaired_tail() : run_member_replacement());
}

ShardLog::~ShardLog() {
    if (!get_root().unconfirmed_restart) takeover_.record_commit(queue_.get_commit_sequence(), get_root());
}

LogChange ShardLog::get_last_change() const {
    const Root& root = get_root();
    if (root.unconfirmed_restart) return {{root.shard}};
    return {{root.shard, root.epoch, root.revision, queue_.get_commit_sequence()},
            std::max(roots_.get_commit_time(), record_commit_time_)};
}

Future<> ShardLog::commit_checkpoint(Checkpoint checkpoint, std::array<AppliedPieces, kControllerCount> applied_pieces,
                                     bool is_latest) {
    reader_.remove_records_through(get_root().checkpoint.flushed_sequence);
    return roots_.update([this, is_latest, checkpoint = std::move(checkpoint),
                          applied_pieces = std::move(applied_pieces)](Root& root) mutable {
        root.checkpoint = std::move(checkpoint);
        if (is_latest || root.get_latest_checkpoint().flushed_sequence < root.checkpoint.flushed_sequence)
            root.local_checkpoint.reset();
        root.applied_pieces = std::move(applied_pieces);
        root.commit_sequence = std::max(queue_.get_commit_sequence(), root.checkpoint.flushed_sequence);
        if (root.shard == kCatalogShard) {
            root.catalog_change_time_ms = runtime_.executor.get_unix_time_ms();
            restore_point_.record_root_change(root);
        }
        restore_point_.set_change_time(root);
        while (root.ranges.size() > 1 && root.ranges[1].first_sequence <= root.checkpoint.flushed_sequence + 1) {
            root.ranges.erase(root.ranges.begin());
        }
    });
}

Future<> ShardLog::commit_local_checkpoint(Checkpoint checkpoint,
                                           std::array<AppliedPieces, kControllerCount> applied_pieces) {
    return roots_.update(
        [this, checkpoint = std::move(checkpoint), applied_pieces = std::move(applied_pieces)](Root& root) mutable {
            // Only the bucket makes up for the fragments that an unrepaired record lacks.
            if (checkpoint.flushed_sequence > queue_.get_commit_sequence()) return;
            root.local_checkpoint = std::move(checkpoint);
            root.applied_pieces = std::move(applied_pieces);
            root.commit_sequence = std::max(root.commit_sequence, queue_.get_commit_sequence());
            restore_point_.set_change_time(root);
        });
}

// Without a fence quorum this epoch still serves reads, and no later one could.
void ShardLog::return_to_durable_checkpoint(std::string_view cause) {
    const RestartQuery responding = make_restart_query(drives_, get_root().array_id, get_root().shard);
    if (!has_fence_quorum(get_root().members, responding.drives) || !is_rule_enabled(Rule::kReturnToDurableCheckpoint))
        return;
    spdlog::warn("shard {}: returning to the durable checkpoint at record {}: {}", get_root().shard,
                 get_root().checkpoint.flushed_sequence, cause);
    runtime_.metrics
        .get_counter("checkpoint_returns_total", "Replays from the durable checkpoint after a loss of local strips")
        .Increment();
    takeover_.discard_local_checkpoint(get_root().epoch);
    lost_.set_value();
}

Future<> ShardLog::start_timeline() {
    return roots_.update([this](Root& root) {
        root.history.start_timeline(runtime_.random.generate_id(), root.epoch, root.get_version());
    });
}

template <typename Value>
Task<Value> ShardLog::unwrap_outcome(Task<BulkLogReader::Outcome<Value>> read) {
    BulkLogReader::Outcome<Value> outcome = co_await std::move(read);
    if (const auto* rejection = std::get_if<ShardPromise>(&outcome)) {
        on_rejection(*rejection);
        co_await std::suspend_always{};
    }
    if (const auto* record = std::get_if<BulkLogReader::LostRecord>(&outcome)) {
        if (record->sequence > get_root().checkpoint.flushed_sequence) {
            takeover_.record_unreadable_sequence(record->sequence);
            lost_.set_value();
        }
        co_await std::suspend_always{};
    }
    co_return std::get<Value>(std::move(outcome));
}

Task<std::vector<Record>> ShardLog::load_records(RecordRun run, TaskScope& tasks, BulkLogReader& bulk_reader) {
    RecordSource source = reader_.get_source(run.first_sequence, run.last_sequence);
    source.has_lagging_members = get_root().get_lagging_slots() != 0;
    return unwrap_outcome<std::vector<Record>>(
        run_task_on(tasks, std::bind_front(&BulkLogReader::read_records, &bulk_reader, drives_.get_index(),
                                           std::move(source), std::move(run))));
}

Task<> ShardLog::scan_recovered_headers(HeaderConsumer consumer, TaskScope& tasks, BulkLogReader& bulk_reader) {
    RecordSource source = reader_.get_source(first_replayed_sequence_, last_recovered_sequence_);
    if (source.holders.slots.size() <= kMaxHeaderCountOnWorker) {
        RecordReader reader(drives_, std::move(source), [this](const ShardPromise& promise) { on_rejection(promise); });
        co_return co_await reader.scan_headers(last_recovered_sequence_, consumer);
    }
    co_await unwrap_outcome<Unit>(
        run_task_on(tasks, std::bind_front(&BulkLogReader::scan_headers, &bulk_reader, drives_.get_index(),
                                           std::move(source), std::move(consumer))));
}

Future<> ShardLog::record_reported_checkpoint(ReportedCheckpoint checkpoint) {
    return roots_.update([checkpoint](Root& root) {
        const SegmentId previous_id = root.reported_checkpoint.value_or(checkpoint).max_segment_id;
        root.reported_checkpoint = {checkpoint.restore_point_id, std::max(checkpoint.max_segment_id, previous_id)};
    });
}

Future<> ShardLog::add_held_root(HeldRoot held_root) {
    return roots_.update([held_root](Root& root) {
        std::erase_if(root.held_roots, [&](const HeldRoot& other) { return other.hold_id == held_root.hold_id; });
        root.held_roots.push_back(held_root);
    });
}

void ShardLog::remove_held_root(HoldId hold_id) {
    std::ignore = roots_.update([hold_id](Root& root) {
        std::erase_if(root.held_roots, [hold_id](const HeldRoot& held_root) { return held_root.hold_id == hold_id; });
    });
}

Task<> ShardLog::flush() { co_await wait_until_flushed(request_flush()); }

// Returns the last sequence that the flush must cover.
Sequence ShardLog::request_flush() {
    const Sequence sequence = std::max(queue_.get_commit_sequence(), last_recovered_sequence_);
    if (get_root().checkpoint.flushed_sequence < sequence) listener_.on_flush_request();
    return sequence;
}

Task<> ShardLog::wait_until_flushed(Sequence sequence) {
    while (get_root().checkpoint.flushed_sequence < sequence) co_await roots_.get_committed().wait();
}

void ShardLog::on_rejection(const ShardPromise& promise) {
    takeover_.record_promise(promise);
    lost_.set_value();
}

Task<> ShardLog::confirm_restart() {
    RestartVerdict verdict;
    while (true) {
        verdict = co_await takeover_.check_restart(make_restart_query(drives_, get_root().array_id, get_root().shard));
        if (verdict.status.ok() && !verdict.is_forced) break;
        co_await sleep_for(kVerdictPollInterval);
    }
    // A restore reads the highest copy, so the shard is acquired again with a higher epoch.
    if (verdict.highest_epoch > get_root().epoch) co_return on_rejection({.epoch = verdict.highest_epoch});
    co_await roots_.update([](Root& root) { root.unconfirmed_restart.reset(); });
    restart_confirmed_.notify_all();
}

Task<> ShardLog::wait_until_restart_confirmed() const {
    while (get_root().unconfirmed_restart) co_await restart_confirmed_.wait();
}

// After the flush, the next takeover finds nothing to repair.
Task<> ShardLog::flush_unrepaired_tail() {
    co_await sleep_for(0ns);  // The listener may still be under construction.
    co_await await_either(flush(), wait_for_other_tail_holders());
    lost_.set_value();
}

// A member that returns can have room for a repair, and a drive that fails can take a fragment that the flush needs.
Task<> ShardLog::wait_for_other_tail_holders() {
    const auto is_readable = [this](SlotMask holders) {
        return count_slots(holders & drives_.get_responding_slots()) >= kDataFragmentCount;
    };
    const RecordSource tail = reader_.get_source(queue_.get_commit_sequence() + 1, last_recovered_sequence_);
    const SlotMask initial_voters = queue_.get_voters();
    while (std::ranges::all_of(tail.holders.slots, is_readable) && (queue_.get_voters() & ~initial_voters) == 0) {
        co_await drives_.get_changed().wait();
    }
}

// Whatever took a drive's objects can have taken the root copy.
void ShardLog::follow_drive_audits() {
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        const DriveHeartbeat::Reply& report = drives_.get_report(slot);
        const std::tuple audit(report.member, report.local_disk.audit_number, report.local_disk.verification.id);
        const StripVerification& verification = report.local_disk.verification;
        if (verification.is_running || verification.id != std::get<2>(drive_audits_[slot]))
            last_verification_time_ = runtime_.executor.get_time();
        if (std::exchange(drive_audits_[slot], audit) == audit) continue;
        if (is_rule_enabled(Rule::kVerifyRootCopyAfterLoss)) backup_.request_verification();
    }
}

std::vector<uint64_t> ShardLog::list_checked_verifications() const {
    std::vector<uint64_t> ids;
    if (backup_.is_check_running()) return ids;
    for (const auto& [member, audit_number, id] : drive_audits_) {
        if (id != 0 && std::ranges::count(ids, id) == 0) ids.push_back(id);
    }
    return ids;
}

Task<> ShardLog::run_drive_monitor() {
    while (true) {
        follow_drive_audits();
        update_backpressure();
        co_await drives_.get_updated().wait();
        const SlotMask former_members = get_candidate_slots() | get_vacant_slots() | retired_slots_;
        bool is_flush_requested = false;
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            is_flush_requested |= has_slot(drives_.get_responding_slots(), slot) &&
                                  std::ranges::count(drives_.get_report(slot).shards_to_flush, get_root().shard) > 0;
        }
        if (kDriveGroupSize - count_slots(former_members) < kWriteQuorum) lost_.set_value();
        // The oldest records then wait for an upload, and more flushes would only make small segments.
        const Root& root = get_root();
        const bool awaits_upload = root.get_latest_checkpoint().flushed_sequence > root.checkpoint.flushed_sequence;
        if (is_flush_requested && !awaits_upload) listener_.on_flush_request();
    }
}

// A record needs kWriteQuorum members with room, so the fullest members do not count.
void ShardLog::update_backpressure() {
    uint64_t capacity = 0;
    std::array<double, kDriveGroupSize> fills;
    fills.fill(1);
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        const DriveHeartbeat::Reply& report = drives_.get_report(slot);
        if (!has_slot(queue_.get_voters(), slot) || report.log_capacity_bytes == 0) continue;
        capacity += report.log_capacity_bytes;
        fills[slot] = static_cast<double>(report.log_used_bytes) / static_cast<double>(report.log_capacity_bytes);
    }
    std::ranges::sort(fills);
    const Sequence record_count =
        std::max(queue_.get_commit_sequence(), last_recovered_sequence_) - get_root().checkpoint.flushed_sequence;
    const double fill = get_root().ranges.size() >= kMaxRangeCount
                            ? 1
                            : std::max(fills[kWriteQuorum - 1], record_count / kMaxUnflushedRecordCount);
    backpressure_ = std::clamp((fill - kSlowdownLogFill) / (kStallLogFill - kSlowdownLogFill), 0.0, 1.0);
    // The fills are up to a heartbeat interval old, so a volume gets the remaining space over a whole second.
    const double remaining_bytes = std::max(0.0, kMaxBulkLogFill - fill) * capacity / kLogBytesPerWrittenByte;
    bulk_rate_limit_ = fill < kBulkSlowdownLogFill ? std::nullopt : std::optional(remaining_bytes);
}

std::string ShardLog::describe_stall() const {
    if (has_unrepaired_tail()) return "the logs are full, so the last records must be flushed to the object store";
    const SlotMask voters = queue_.get_voters();
    if (count_slots(voters) >= kFenceQuorum) return {};
    const ShardOutage outage = get_outage();
    if (outage.cause == OutageCause::kAdmission) {
        return fmt::format("writes need {} members; waiting for the admission of {}", kFenceQuorum,
                           drives_.get_drive_names(kAllSlots & ~voters & ~outage.silent_slots));
    }
    const std::string condition = can_admit_drives()
                                      ? fmt::format("writes need {} of {} drives", kFenceQuorum, kDriveGroupSize)
                                      : kTakeoverCondition;
    return fmt::format("{}; waiting for {}", condition, drives_.get_drive_names(outage.silent_slots));
}

ShardOutage ShardLog::get_outage() const {
    if (has_unrepaired_tail()) return {OutageCause::kFullLogs};
    const SlotMask responding = drives_.get_slots_of_array(get_root().array_id);
    const bool is_admitting = can_admit_drives() && count_slots(responding) >= kFenceQuorum;
    return {is_admitting ? OutageCause::kAdmission : OutageCause::kSilentDrives,
            static_cast<SlotMask>(kAllSlots & ~responding)};
}

// An admission commits roots.
bool ShardLog::can_admit_drives() const { return count_slots(queue_.get_voters()) >= kWriteQuorum; }

SlotMask ShardLog::get_vacant_slots() const {
    SlotMask slots = 0;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (get_root().members[slot].is_vacant()) slots |= get_slot_bit(slot);
    }
    return slots;
}

// An eviction is suspended while the other members are too few for writes, as the catalog may be unable to cancel it.
// A data shard still keeps a vacated slot vacant, because the leader may have given it to a spare meanwhile.
SlotMask ShardLog::get_evicted_slots() const {
    const SlotMask slots = runtime_.directory->get_evicted_slots(drives_.get_index());
    if (slots == 0 || count_slots(queue_.get_voters() & ~slots) >= kFenceQuorum) return slots;
    return get_root().shard == kCatalogShard ? 0 : slots & get_vacant_slots();
}

SlotMask ShardLog::get_candidate_slots() const {
    const SlotMask slots = drives_.get_slots_of_array(get_root().array_id) &
                           ~drives_.get_live_members(get_root().members) & ~get_evicted_slots();
    if (slots == 0) return slots;
    // An eviction ends for all threads at once, and each of them closes its link to the evicted drive only later.
    return slots & ~drives_.get_obsolete_slots(*runtime_.directory->get_config());
}

// Consecutive roots differ in one slot. After a flush, that slot is vacant in one of them. A slot whose drive fails
// again stays vacant, so several can be. Any vacancy lowers the members that a fence needs by one.
Task<> ShardLog::run_member_replacement() {
    co_await sleep_for(0ns);  // The listener may still be under construction.
    while (true) {
        while (const SlotMask candidates = get_candidate_slots() | (get_evicted_slots() & ~get_vacant_slots())) {
            if (const SlotMask vacant_candidates = candidates & get_vacant_slots()) {
                const size_t slot = std::countr_zero(vacant_candidates);
                co_await commit_member(slot, drives_.get_report(slot).member);
            } else {
                co_await replace_members(candidates);
            }
        }
        co_await drives_.get_updated().wait();
    }
}

// One flush serves all of `slots`.
Task<> ShardLog::replace_members(SlotMask slots) {
    retired_slots_ = slots;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (has_slot(slots, slot)) queue_.set_member(slot, {});
    }
    if (is_rule_enabled(Rule::kFlushBeforeReplacingMember)) co_await flush_or_readmit();
    while (retired_slots_ != 0) {
        const size_t slot = std::countr_zero(retired_slots_);
        co_await commit_member(slot, {});
        if (has_slot(get_candidate_slots(), slot)) co_await commit_member(slot, drives_.get_report(slot).member);
    }
}

// Returns once every committed record is flushed, or every retired slot has a new member. The flush can take
// arbitrarily long, so writes that lack a fifth member do not wait for it.
Task<> ShardLog::flush_or_readmit() {
    const Sequence sequence = request_flush();
    while (get_root().checkpoint.flushed_sequence < sequence) {
        Future<> drive_change = drives_.get_changed().wait();
        reinstate_returned_members();
        if (count_slots(queue_.get_voters()) == kWriteQuorum) co_await readmit_complete_logs();
        if (retired_slots_ == 0) co_return;
        co_await await_with_timeout(await_either(wait_until_flushed(sequence), std::move(drive_change)),
                                    kReadmissionTimeout);
    }
}

// A duplicate can have answered for a member that was only silent.
void ShardLog::reinstate_returned_members() {
    const SlotMask returned_slots =
        retired_slots_ & drives_.get_live_members(get_root().members) & ~get_evicted_slots();
    retired_slots_ &= ~returned_slots;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (has_slot(returned_slots, slot)) queue_.set_member(slot, get_root().members[slot]);
    }
}

// The member sets of two consecutive roots comprise 8 processes, so a write quorum of either meets a fence quorum of
// the other.
Task<> ShardLog::readmit_complete_logs() {
    const FenceReports reports = co_await repeat_fence();
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (!has_slot(get_candidate_slots(), slot) || !reports[slot] ||
            reports[slot]->member != drives_.get_report(slot).member)
            continue;
        if (!has_slot(find_complete_logs(reports, get_root(), reader_.get_holders(), last_recovered_sequence_), slot))
            continue;
        retired_slots_ |= get_slot_bit(slot);
        queue_.set_member(slot, {});
        co_await commit_member(slot, reports[slot]->member);
    }
}

// Unlike a query, a fence reports only durable records.
Task<FenceReports> ShardLog::repeat_fence() {
    const Fence fence{{get_root().shard, get_root().epoch, get_root().view}};
    FenceReports reports;
    std::vector<Task<>> calls;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (!has_slot(drives_.get_slots_of_array(get_root().array_id), slot)) continue;
        const auto store_report = [this, &reports, slot, member = drives_.get_report(slot).member,
                                   connection_number = drives_.get_connection_number(slot)](auto response) {
            if (!response.ok() || drives_.get_connection_number(slot) != connection_number) return;
            if (response->body.rejection) return on_rejection(*response->body.rejection);
            reports[slot] = FenceReport{member, std::move(response->body)};
        };
        calls.push_back(forward_result(drives_.call(slot, fence), store_report));
    }
    co_await await_with_timeout(await_all(std::move(calls)), kReadmissionTimeout);
    co_return reports;
}

Task<> ShardLog::commit_member(size_t slot, Member member) {
    co_await roots_.update([slot, member](Root& root) { root.members[slot] = member; });
    retired_slots_ &= ~get_slot_bit(slot);
    queue_.set_member(slot, member);
    if (member.is_vacant()) co_return;
    spdlog::info("shard {}: admitted {}", get_root().shard, drives_.get_drive_names(get_slot_bit(slot)));
}

}  // namespace vdarray
