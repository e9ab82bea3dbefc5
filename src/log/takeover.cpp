#include "log/takeover.h"

#include <spdlog/spdlog.h>

#include <numeric>
#include <set>

#include "common/mutation.h"
#include "log/root_writer.h"

namespace vdarray {
namespace {

constexpr int kMaxStepTimeoutFactor = 64;
constexpr size_t kRecordsPerScanStep = 128;
// The ranges of the replaced records must fit in the root.
constexpr size_t kMaxRangeCountWithReplacements = 500;

Buffer encode_fragments_for_slot(const std::vector<Record>& records, size_t slot) {
    size_t size = 0;
    for (const Record& record : records) size += get_fragment_size(record.header);
    Buffer fragments = Buffer::allocate(size);
    std::array<uint8_t*, kDriveGroupSize> destinations{};
    destinations[slot] = fragments.data();
    for (const Record& record : records) {
        encode_fragments(record, destinations);
        destinations[slot] += get_fragment_size(record.header);
    }
    return fragments;
}

Root make_successor_root(const RecoveryPlan& plan, const ShardPromise& promise) {
    Root root = plan.root;
    root.epoch = promise.epoch;
    root.view = promise.view;
    root.revision = 1;
    root.commit_sequence = plan.commit_sequence;
    return root;
}

// Closes the previous owner's range after `last_sequence`, and opens one for the epoch of `root`.
void open_epoch_range(Root& root, Sequence last_sequence) {
    root.commit_sequence = last_sequence;
    std::erase_if(root.ranges, [&](const EpochRange& range) { return range.first_sequence > last_sequence; });
    root.ranges.push_back({root.epoch, last_sequence + 1});
}

// Assigns `sequence` alone to `epoch`. Calls for one epoch must have ascending sequences.
void reassign_sequence(Root& root, Sequence sequence, Epoch epoch) {
    const EpochRange next_range{root.get_assigned_epoch(sequence + 1), sequence + 1};
    std::erase_if(root.ranges, [&](const EpochRange& range) {
        return range.first_sequence == sequence || range.first_sequence == sequence + 1;
    });
    const auto position = root.ranges.insert(
        std::ranges::upper_bound(root.ranges, sequence, {}, &EpochRange::first_sequence), next_range);
    if (root.get_assigned_epoch(sequence) != epoch) root.ranges.insert(position, {epoch, sequence});
}

// Returns `sequences`, and the shortest gaps between them that must be added to leave at most `max_run_count` runs.
std::vector<Sequence> merge_sequence_runs(const std::vector<Sequence>& sequences, size_t max_run_count) {
    std::vector<std::pair<Sequence, Sequence>> gaps;  // The length and the first sequence of each.
    for (size_t index = 1; index < sequences.size(); ++index) {
        const Sequence first_sequence = sequences[index - 1] + 1;
        if (first_sequence < sequences[index]) gaps.emplace_back(sequences[index] - first_sequence, first_sequence);
    }
    std::ranges::sort(gaps);
    gaps.resize(gaps.size() - std::min(gaps.size(), max_run_count - 1));
    std::vector<Sequence> merged_sequences = sequences;
    for (const auto& [length, first_sequence] : gaps) {
        for (Sequence offset = 0; offset < length; ++offset) merged_sequences.push_back(first_sequence + offset);
    }
    std::ranges::sort(merged_sequences);
    return merged_sequences;
}

}  // namespace

class Takeover::Attempt {
public:
    Attempt(Executor& executor, Takeover& takeover, DriveGroup& drives, ArrayId array_id, ShardPromise promise)
        : executor_(executor),
          takeover_(takeover),
          drives_(drives),
          array_id_(array_id),
          promise_(promise),
          excluded_slots_(std::exchange(takeover.damaged_slots_, 0)),
          step_timeout_factor_(std::exchange(takeover.step_timeout_factor_, 1)),
          step_timer_(executor),
          tasks_(executor) {
        takeover_.running_attempt_ = self_;
    }

    Task<Result<RecoveredShard>> run() {
        tasks_.spawn(forward_result(recover(), [this](RecoveredShard shard) { outcome_.set_value(std::move(shard)); }));
        co_return co_await outcome_.get_future();
    }

    std::optional<Failure> find_repeated_failure() const {
        const SlotMask fenced_slots = kAllSlots & ~get_silent_slots();
        if (fenced_drives_ != takeover_.drives_at_last_timeout_ || fenced_slots != drives_.get_responding_slots() ||
            fenced_slots != drives_.get_live_members(fenced_drives_) || make_plan().ok()) {
            return std::nullopt;
        }
        const ShardOutage outage = classify_timeout();
        if (outage.cause != OutageCause::kSilentDrives) return std::nullopt;
        return Failure{std::string(get_message(make_timeout_error())), outage};
    }

private:
    // The timeout is longer than it takes to notice a silent drive, so that the next attempt does not depend on it.
    // Each step has its own, because on slow log devices a new attempt would only repeat the steps that succeeded.
    void start_step(int period_count = 1) {
        step_timer_.start(2 * takeover_.config_.array.failure_timeout, [this, period_count] {
            if (is_waiting_for_log_devices()) {
                if (period_count < step_timeout_factor_) return start_step(period_count + 1);
                // The writes of this attempt will delay those of the next one.
                takeover_.step_timeout_factor_ = std::min(4 * step_timeout_factor_, kMaxStepTimeoutFactor);
            }
            if (reader_) takeover_.damaged_slots_ = reader_->get_damaged_slots();
            takeover_.outage_ = classify_timeout();
            takeover_.drives_at_last_timeout_ = fenced_drives_;
            takeover_.insufficient_fence_ = find_insufficient_fence();
            takeover_.has_reported_record_loss_ |= takeover_.outage_.cause == OutageCause::kOutdatedLogs ||
                                                   takeover_.outage_.cause == OutageCause::kLaterWrites;
            outcome_.set_value(make_timeout_error());
        });
    }

    Task<RecoveredShard> recover() {
        const Instant start_time = executor_.get_time();
        RecoveryPlan plan = co_await fence_drives();
        plan.root.move_legacy_loss_time();
        if (is_rule_enabled(Rule::kStaleLogsChangeNoBucket)) co_await verify_restart(plan);
        co_await verify_last_commit(plan);
        if (plan.first_lost_sequence != 0) co_await accept_record_loss(plan, plan.first_lost_sequence);
        co_await verify_unreadable_record(plan);
        co_await verify_later_writes(plan);
        is_reading_lost_record_ = false;
        const Instant fence_time = executor_.get_time();
        const bool is_tail_repaired = !is_rule_enabled(Rule::kRepairTail) || co_await repair_tail(plan);
        const Instant repair_time = executor_.get_time();

        start_step();
        timeout_cause_ = make_error(StatusCode::kUnavailable, "too few drives stored the new root");
        Root root = make_successor_root(plan, promise_);
        if (root.shard == kCatalogShard) {
            root.catalog_change_time_ms = executor_.get_unix_time_ms();
            root.history.start_timeline(drives_.get_random().generate_id(), root.epoch, plan.root.get_version());
        } else if (has_accepted_loss_ || plan.accepts_damage) {
            root.record_accepted_loss(executor_.get_unix_time_ms());
        }
        if (is_tail_repaired) open_epoch_range(root, plan.holders.get_last_sequence());
        RootWriter writer(executor_, drives_, std::move(root), make_rejection_handler());
        co_await writer.wait_until_first_root_is_committed();
        spdlog::info("shard {}: acquired with epoch {} and {} unflushed records; fence {} us, repair {} us, root {} us",
                     promise_.shard, promise_.epoch.get_counter(), plan.holders.slots.size(),
                     (fence_time - start_time) / 1us, (repair_time - fence_time) / 1us,
                     (executor_.get_time() - repair_time) / 1us);
        if (plan.accepts_damage) {
            spdlog::error("shard {}: the forced takeover has dropped any write after record {}", promise_.shard,
                          plan.holders.get_last_sequence());
        }
        takeover_.has_reported_record_loss_ = takeover_.is_record_loss_accepted_ = false;
        takeover_.has_no_room_for_replacements_ = false;
        co_return RecoveredShard{writer.get_root(), std::move(plan.holders), plan.may_have_missed_fence,
                                 plan.root.get_version()};
    }

    // Ends the attempt unless the drive group is accepted.
    Task<> verify_restart(RecoveryPlan& plan) {
        if (plan.copied_members == 0 && !plan.may_have_missed_root &&
            (!plan.root.unconfirmed_restart || is_restart_forced(plan.root)))
            co_return;
        // The verdict on a data shard also confirms the view, so the mutation must remove both checks.
        if (promise_.shard != kCatalogShard && !is_rule_enabled(Rule::kConfirmViewWithRestartedMembers)) co_return;
        step_timer_.cancel();
        RestartQuery query{array_id_, drives_.get_index(), promise_.shard, {}, plan.copied_members};
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            if (reports_[slot]) query.drives[slot] = fenced_drives_[slot];
        }
        RestartVerdict verdict{.is_forced = true};
        if (is_rule_enabled(Rule::kStaleLogsServeNoHost)) verdict = co_await takeover_.request_verdict(query);
        plan.root.checkpoint.may_be_outdated |= verdict.may_lack_changes;
        // A verdict can outlast the command, and can also follow one that accepts no loss.
        has_accepted_loss_ = verdict.may_lack_changes && executor_.get_time() < takeover_.force_.deadline;
        if (verdict.is_forced) record_forced_restart(plan.root, executor_.get_unix_time_ms());
        if (!verdict.status.ok()) {
            outcome_.set_value(verdict.status);
        } else if (verdict.highest_epoch > promise_.epoch) {
            handle_rejection({.epoch = verdict.highest_epoch});
        } else {
            co_return;
        }
        co_await std::suspend_always{};
    }

    // The other controller can have accepted old log devices while this process was paused or cut off.
    Task<> verify_last_commit(const RecoveryPlan& plan) {
        const auto [sequence, epoch, accepted_loss_time_ms] = takeover_.last_commit_;
        if (plan.root.accepted_loss_time_ms > accepted_loss_time_ms) co_return;
        const Epoch assigned_epoch = plan.root.get_assigned_epoch(sequence);
        const bool is_replaced = epoch != Epoch{} && assigned_epoch != Epoch{} && assigned_epoch != epoch;
        if (sequence <= plan.holders.get_last_sequence() && !is_replaced) co_return;
        co_await report_record_loss(
            OutageCause::kOutdatedLogs,
            fmt::format("the log devices of drive group {} are old copies, which lack committed record {} of shard {}",
                        drives_.get_index(), sequence, promise_.shard));
    }

    // Each attempt reads the record again, because its fragments can return.
    Task<> verify_unreadable_record(RecoveryPlan& plan) {
        const Sequence sequence = takeover_.unreadable_sequence_;
        if (sequence < plan.holders.first_sequence || sequence > plan.holders.get_last_sequence()) co_return;
        is_reading_lost_record_ = true;
        if ((co_await find_lost_records(plan, sequence, sequence)).empty()) {
            takeover_.unreadable_sequence_ = 0;
        } else if (is_forced() && accepts_record_loss()) {
            co_await accept_record_loss(plan, sequence);
        } else {
            co_await report_record_loss(
                takeover_.has_no_room_for_replacements_ ? OutageCause::kLaterWrites : OutageCause::kDamagedLogs,
                fmt::format("record {} has fewer than {} intact fragments", sequence, kDataFragmentCount));
        }
    }

    Task<> verify_later_writes(const RecoveryPlan& plan) {
        if (!drops_later_writes(plan) || takeover_.force_.may_drop_later_writes) co_return;
        co_await report_record_loss(OutageCause::kLaterWrites,
                                    fmt::format("record {} is lost, and the intact records after it cannot be kept",
                                                plan.holders.get_last_sequence() + 1));
    }

    bool drops_later_writes(const RecoveryPlan& plan) const {
        return plan.accepts_damage &&
               has_later_restorable_record(reports_, plan.root, plan.holders.get_last_sequence());
    }

    Task<> accept_record_loss(RecoveryPlan& plan, Sequence lost_sequence) {
        is_reading_lost_record_ = true;
        if (!takeover_.has_no_room_for_replacements_) co_return co_await replace_lost_records(plan);
        truncate_log(plan, lost_sequence - 1);
        plan.accepts_damage = true;
    }

    // Returns the records for which all 7 drives have too few fragments.
    Task<std::vector<Sequence>> find_lost_records(const RecoveryPlan& plan, Sequence first_sequence,
                                                  Sequence last_sequence) {
        RecordReader reader(drives_, make_record_source(plan), make_rejection_handler());
        std::set<Sequence> lost_sequences;
        for (Sequence next = first_sequence; next <= last_sequence; next += kRecordsPerScanStep) {
            std::vector<Sequence> sequences(std::min<size_t>(last_sequence + 1 - next, kRecordsPerScanStep));
            std::iota(sequences.begin(), sequences.end(), next);
            timeout_cause_ = make_error(StatusCode::kUnavailable, "record {} could not be read", next);
            do {
                start_step();
                const Promise<> loss;
                reader.set_loss_handler([&lost_sequences, loss](Sequence sequence) {
                    lost_sequences.insert(sequence);
                    loss.set_value();
                });
                co_await await_either(reader.read_records(sequences), loss.get_future());
            } while (std::erase_if(sequences, [&](Sequence sequence) { return lost_sequences.contains(sequence); }) >
                     0);
        }
        co_return std::vector(lost_sequences.begin(), lost_sequences.end());
    }

    // Stores a record of this epoch in place of each lost one, so that the later records can be kept. If the root has
    // too few ranges for that, also copies intact records between them to this epoch.
    Task<> replace_lost_records(RecoveryPlan& plan) {
        const std::vector<Sequence> lost_sequences =
            co_await find_lost_records(plan, plan.holders.first_sequence, plan.holders.get_last_sequence());
        const size_t free_range_count =
            kMaxRangeCountWithReplacements - std::min(kMaxRangeCountWithReplacements, plan.root.ranges.size());
        const std::vector<Sequence> sequences =
            merge_sequence_runs(lost_sequences, std::max<size_t>(free_range_count / 2, 1));
        RecordReader reader(drives_, make_record_source(plan), make_rejection_handler());
        std::vector<RecordHeader> lost_writes;
        for (std::span remaining = sequences; !remaining.empty();) {
            const std::span batch = remaining.first(std::min(remaining.size(), kRecordsPerScanStep));
            remaining = remaining.subspan(batch.size());
            start_step();
            const std::vector<Record> records = co_await make_replacements(plan, reader, batch, lost_sequences);
            const SlotMask holders = co_await store_records(plan, records);
            if (holders == 0) {
                // Some drives can hold replacements, so this epoch must not use their sequences for other records.
                takeover_.has_no_room_for_replacements_ = true;
                outcome_.set_value(absl::AbortedError("the logs have no room for the replacements of lost records"));
                co_await std::suspend_always{};
            }
            for (const Sequence sequence : batch) {
                reassign_sequence(plan.root, sequence, promise_.epoch);
                plan.holders.slots[sequence - plan.holders.first_sequence] = holders;
            }
            for (const auto& [header, payload] : records) {
                if (header.operation == Operation::kLostWrite) lost_writes.push_back(header);
            }
            has_accepted_loss_ = true;
        }
        for (const RecordHeader& header : lost_writes) {
            spdlog::error("shard {}: the forced takeover marks record {} as lost: volume={} offset={} length={}",
                          promise_.shard, header.sequence, to_number(header.branch), header.offset,
                          uint64_t{header.length});
        }
    }

    // Returns a record of this epoch for each of `sequences`, in ascending order.
    Task<std::vector<Record>> make_replacements(const RecoveryPlan& plan, RecordReader& reader,
                                                std::span<const Sequence> sequences,
                                                const std::vector<Sequence>& lost_sequences) const {
        std::vector<Record> lost_records;
        std::vector<Sequence> listed_sequences;
        std::vector<Sequence> intact_sequences;
        for (const Sequence sequence : sequences) {
            if (!std::ranges::binary_search(lost_sequences, sequence)) {
                intact_sequences.push_back(sequence);
            } else if (plan.holders.get_slots(sequence) != 0) {
                listed_sequences.push_back(sequence);
            } else {
                lost_records.push_back({plan.salvaged_headers.at(sequence)});
            }
        }
        std::ranges::move(co_await reader.read_headers(listed_sequences), std::back_inserter(lost_records));
        std::vector<Record> records = co_await reader.read_records(intact_sequences);
        for (Record& record : records) record.header.epoch = promise_.epoch;
        for (const Record& record : lost_records)
            records.push_back(make_replacement_record(record.header, promise_.epoch));
        std::ranges::sort(records, {}, [](const Record& record) { return record.header.sequence; });
        co_return records;
    }

    // Ends the attempt.
    Task<> report_record_loss(OutageCause cause, std::string message) {
        takeover_.has_reported_record_loss_ = true;
        takeover_.outage_ = {.cause = cause, .can_force_takeover = true};
        outcome_.set_value(absl::DataLossError(message));
        co_await std::suspend_always{};
    }

    RecordSource make_record_source(const RecoveryPlan& plan) const {
        return {{promise_.shard, promise_.epoch}, plan.root.ranges, plan.holders};
    }

    // A reply can come from a drive that has since been lost and replaced, and then says nothing about its slot. If the
    // same drives answer twice, all of them were running at one moment after the first round.
    Task<RecoveryPlan> fence_drives() {
        std::array<Member, kDriveGroupSize> previous_drives;
        while (true) {
            RecoveryPlan plan = co_await run_fence_round();
            if (!plan.relies_on_all_slots) co_return plan;
            std::array<Member, kDriveGroupSize> drives;
            std::ranges::transform(reports_, drives.begin(), [](const auto& report) { return report->member; });
            if (std::exchange(previous_drives, drives) == drives) co_return plan;
            reports_ = {};
        }
    }

    Task<RecoveryPlan> run_fence_round() {
        start_step();
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) tasks_.spawn(fence_drive(slot));
        while (true) {
            Result<RecoveryPlan> plan = make_plan();
            if (plan.ok()) co_return *std::move(plan);
            timeout_cause_ = plan.status();
            co_await progress_.wait();
        }
    }

    Task<> fence_drive(size_t slot) {
        while (!reports_[slot]) {
            if (has_slot(drives_.get_slots_of_array(array_id_), slot)) co_await request_fence(slot);
            if (!reports_[slot]) co_await drives_.get_changed().wait();
        }
        progress_.notify_all();
    }

    Task<> request_fence(size_t slot) {
        const Member member = drives_.get_report(slot).member;
        connection_numbers_[slot] = drives_.get_connection_number(slot);
        auto response = co_await drives_.call(slot, Fence{promise_});
        if (!response.ok()) co_return;
        Fence::Reply& reply = response->body;
        if (reply.rejection) co_return handle_rejection(*reply.rejection);
        if (reply.root && !is_own_epoch(reply.root->epoch)) {
            takeover_.highest_peer_epoch_ = std::max(takeover_.highest_peer_epoch_, reply.root->epoch);
        }
        fenced_drives_[slot] = member;
        if (has_slot(excluded_slots_, slot)) {
            reports_[slot] = FenceReport{{~member.log_id, member.boot_id}, {.root = std::move(reply.root)}};
        } else {
            reports_[slot] = FenceReport{member, std::move(reply)};
        }
    }

    // Another process can have replaced this controller while it was paused.
    bool is_own_epoch(Epoch epoch) const {
        const ControllerIdentity& controller = takeover_.controller_;
        if (!is_rule_enabled(Rule::kResetClientsAfterReplacement)) return epoch.get_controller() == controller.index;
        return epoch == Epoch::make(epoch.get_counter(), controller.index, controller.boot_id);
    }

    // Copies the records that were in flight until kWriteQuorum members hold each. They keep their epoch, so a drive
    // stores a fragment once however many attempts send it. Returns false if too few members have room for them.
    Task<bool> repair_tail(const RecoveryPlan& plan) {
        std::vector<Sequence> sequences;
        for (Sequence sequence = plan.commit_sequence + 1; sequence <= plan.holders.get_last_sequence(); ++sequence) {
            if (count_slots(plan.holders.get_slots(sequence) & plan.replied_members) < kWriteQuorum) {
                sequences.push_back(sequence);
            }
        }
        if (sequences.empty()) co_return true;
        start_step();
        timeout_cause_ = make_error(StatusCode::kUnavailable, "the last records of the log could not be read");
        reader_.emplace(drives_, make_record_source(plan), make_rejection_handler());
        reader_->set_loss_handler([this](Sequence sequence) {
            // Within the failure budget, the next attempt takes the damaged devices for blank ones.
            if (count_slots(reader_->get_damaged_slots()) <= kDriveGroupSize - kFenceQuorum) return;
            if (!std::exchange(has_found_lost_record_, true)) takeover_.record_unreadable_sequence(sequence);
            outcome_.set_value(make_error(StatusCode::kAborted, "record {} could not be read", sequence));
        });
        const std::vector<Record> records = co_await reader_->read_records(std::move(sequences));
        co_return co_await store_records(plan, records) != 0;
    }

    struct RepairReplies {
        SlotMask stored_slots = 0;
        SlotMask full_slots = 0;
    };

    // Returns kWriteQuorum or more members that hold `records`, or 0 if too few have room for them.
    Task<SlotMask> store_records(const RecoveryPlan& plan, const std::vector<Record>& records) {
        timeout_cause_ =
            make_error(StatusCode::kUnavailable, "fewer than {} members stored the last records", kWriteQuorum);
        const SlotMask members = drives_.get_live_members(plan.root.members) & ~excluded_slots_;
        const auto replies = std::make_shared<RepairReplies>();
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            if (has_slot(members, slot))
                tasks_.spawn(repair_drive(slot, encode_fragments_for_slot(records, slot), replies));
        }
        while (count_slots(replies->stored_slots) < kWriteQuorum) {
            if (replies->full_slots != 0 && count_slots(members & ~replies->full_slots) < kWriteQuorum) co_return 0;
            co_await progress_.wait();
        }
        co_return replies->stored_slots;
    }

    Task<> repair_drive(size_t slot, Buffer fragments, std::shared_ptr<RepairReplies> replies) {
        const auto response = co_await drives_.call(slot, Append{promise_.epoch}, std::move(fragments));
        if (!response.ok()) co_return;
        if (!response->body.rejections.empty()) co_return handle_rejection(response->body.rejections.front());
        (response->body.is_log_full ? replies->full_slots : replies->stored_slots) |= get_slot_bit(slot);
        progress_.notify_all();
    }

    void handle_rejection(const ShardPromise& promise) {
        takeover_.record_promise(promise);
        outcome_.set_value(
            make_error(StatusCode::kAborted, "a drive has promised epoch {}", promise.epoch.get_counter()));
    }

    Callback<const ShardPromise&> make_rejection_handler() {
        return [this](const ShardPromise& promise) { handle_rejection(promise); };
    }

    SlotMask get_silent_slots() const {
        SlotMask slots = 0;
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            if (!reports_[slot]) slots |= get_slot_bit(slot);
        }
        return slots;
    }

    bool is_waiting_for_log_devices() const {
        const SlotMask responding_slots = drives_.get_slots_of_array(array_id_);
        if (count_slots(responding_slots) < kFenceQuorum || (reader_ && reader_->get_damaged_slots() != 0))
            return false;
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            if (reports_[slot] && connection_numbers_[slot] != drives_.get_connection_number(slot)) return false;
        }
        return (get_silent_slots() & responding_slots) != 0 || make_plan().ok();
    }

    ShardOutage classify_timeout() const {
        if (is_reading_lost_record_ && get_silent_slots() != 0) return {OutageCause::kSilentDrives, get_silent_slots()};
        const bool are_all_responding = drives_.get_slots_of_array(array_id_) == kAllSlots;
        if (make_plan().ok() || (are_all_responding && get_silent_slots() != 0)) {
            return {OutageCause::kSlowDrives};
        }
        const bool can_force = plan_recovery(reports_, /*is_forced=*/true).ok();
        if (get_silent_slots() != 0) return {OutageCause::kSilentDrives, get_silent_slots(), can_force};
        const Result<RecoveryPlan> lossy_plan =
            plan_recovery(reports_, /*is_forced=*/true, /*accepts_record_loss=*/excluded_slots_ == 0);
        if (lossy_plan.ok() && (drops_later_writes(*lossy_plan) || takeover_.has_no_room_for_replacements_))
            return {.cause = OutageCause::kLaterWrites, .can_force_takeover = true};
        if (!can_force && lossy_plan.ok()) return {.cause = OutageCause::kOutdatedLogs, .can_force_takeover = true};
        return {can_force ? OutageCause::kDamagedLogs : OutageCause::kLostLogs, 0, can_force};
    }

    std::optional<InsufficientFence> find_insufficient_fence() const {
        const Root* root = find_highest_root(reports_);
        if (root == nullptr || get_silent_slots() == 0 || make_plan().ok()) return std::nullopt;
        InsufficientFence fence{promise_.epoch};
        size_t member_count = 0;
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            if (!reports_[slot]) continue;
            fence.drives[slot] = fenced_drives_[slot];
            if (fenced_drives_[slot] == root->members[slot]) {
                ++member_count;
            } else {
                fence.non_member_slots |= get_slot_bit(slot);
            }
        }
        if (member_count >= kFenceQuorum || member_count + count_slots(fence.non_member_slots) < kFenceQuorum)
            return std::nullopt;
        return fence;
    }

    Result<RecoveryPlan> make_plan() const { return plan_recovery(reports_, is_forced(), accepts_record_loss()); }

    // The reports of excluded slots omit their fragments.
    bool accepts_record_loss() const { return takeover_.is_record_loss_accepted_ && excluded_slots_ == 0; }

    // The operator may have forced it only because of the bucket, so a drive that responds gets one attempt to answer.
    bool is_forced() const {
        const bool awaits_drive = (get_silent_slots() & drives_.get_slots_of_array(array_id_)) != 0 &&
                                  takeover_.outage_.cause != OutageCause::kSilentDrives;
        return executor_.get_time() < takeover_.force_.deadline && !awaits_drive;
    }

    Status make_timeout_error() const {
        const SlotMask silent_slots = get_silent_slots();
        SlotMask blank_slots = 0;
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            if (reports_[slot] && !reports_[slot]->reply.root) blank_slots |= get_slot_bit(slot);
        }
        std::string message(get_message(timeout_cause_));
        if (blank_slots != 0) message += "; blank: " + drives_.get_drive_names(blank_slots);
        if (silent_slots != 0) message += "; waiting for " + drives_.get_drive_names(silent_slots);
        return {timeout_cause_.code(), message};
    }

    Executor& executor_;
    Takeover& takeover_;
    DriveGroup& drives_;
    ArrayId array_id_;
    ShardPromise promise_;
    SlotMask excluded_slots_;
    FenceReports reports_;
    std::array<uint64_t, kDriveGroupSize> connection_numbers_{};  // Of the fences.
    std::array<Member, kDriveGroupSize> fenced_drives_;           // The senders of `reports_`, also for excluded slots.
    std::optional<RecordReader> reader_;
    bool has_accepted_loss_ = false;
    bool has_found_lost_record_ = false;
    bool is_reading_lost_record_ = false;
    Status timeout_cause_;  // What the attempt is waiting for.
    Condition progress_;
    Promise<Result<RecoveredShard>> outcome_;
    int step_timeout_factor_;
    std::shared_ptr<const Attempt*> self_ = std::make_shared<const Attempt*>(this);
    Timer step_timer_;
    TaskScope tasks_;
};

Task<RestartVerdict> Takeover::request_verdict(RestartQuery query) {
    if (!check_restart_) co_return RestartVerdict{absl::UnavailableError("the drive group has restarted")};
    const RestartVerdict verdict = co_await check_restart_(query);
    unaccepted_restart_.reset();
    if (verdict.status.ok()) co_return verdict;
    unaccepted_restart_ = query;
    outage_ = verdict.outage;
    co_return verdict;
}

Task<Result<RecoveredShard>> Takeover::try_to_acquire(DriveGroup& drives, ArrayId array_id, std::optional<Epoch> view) {
    insufficient_fence_.reset();
    if (std::exchange(last_view_, view) != view) unaccepted_restart_.reset();
    // Another fence of the same drives would only write another promise.
    if (unaccepted_restart_ && unaccepted_restart_->drives == make_restart_query(drives, array_id, shard_).drives) {
        const RestartVerdict verdict = co_await request_verdict(*unaccepted_restart_);
        CO_RETURN_IF_ERROR(verdict.status);
    }
    const Epoch epoch = Epoch::make(++highest_counter_, controller_.index, controller_.boot_id);
    Attempt attempt(co_await GetExecutor{}, *this, drives, array_id, {shard_, epoch, view.value_or(epoch)});
    co_return co_await attempt.run();
}

std::optional<Takeover::Failure> Takeover::find_repeated_failure() const {
    const auto attempt = running_attempt_.lock();
    return attempt ? (*attempt)->find_repeated_failure() : std::nullopt;
}

bool Takeover::lacks_catalog_members(const DriveGroup& drives) const {
    if (!insufficient_fence_ || insufficient_fence_->is_quorum_lowered) return false;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (!has_slot(drives.get_responding_slots(), slot)) continue;
        const auto& report = drives.get_report(slot);
        if (report.member != insufficient_fence_->drives[slot]) return false;
        // An owner sends its root to a drive that it admits.
        if (has_slot(insufficient_fence_->non_member_slots, slot) && report.catalog_epoch > insufficient_fence_->epoch)
            return false;
    }
    return true;
}

Task<> Takeover::check_vacant_slots(DriveGroup& drives) {
    bool is_quorum_lowered = false;
    for (size_t slot = 0; slot < kDriveGroupSize && insufficient_fence_ && !is_quorum_lowered; ++slot) {
        const auto response =
            co_await await_with_timeout(drives.call(slot, QueryShard{shard_}), config_.array.failure_timeout);
        if (!insufficient_fence_ || !response || !response->ok()) continue;
        const std::optional<Root>& root = (*response)->body.root;
        is_quorum_lowered = root && root->epoch > insufficient_fence_->epoch &&
                            std::ranges::any_of(root->members, &Member::is_vacant) &&
                            count_slots(drives.get_live_members(root->members)) >= kFenceQuorum - 1;
    }
    if (insufficient_fence_) insufficient_fence_->is_quorum_lowered = is_quorum_lowered;
}

void Takeover::force_attempts(const ForcedTakeover& command) {
    if (std::exchange(force_, command).deadline == command.deadline) return;
    has_no_room_for_replacements_ = false;  // A flush of other shards can have freed space.
    is_record_loss_accepted_ = has_reported_record_loss_;
    last_commit_ = {};  // Another worker or controller may drop that record.
}

void Takeover::record_promise(const ShardPromise& promise) {
    // The other controller may have accepted the drives, after which a takeover needs no verdict.
    if (promise.epoch.get_counter() > highest_counter_) {
        unaccepted_restart_.reset();
        has_reported_record_loss_ = false;
    }
    highest_counter_ = std::max(highest_counter_, promise.epoch.get_counter());
    highest_view_ = std::max(highest_view_, promise.view);
}

}  // namespace vdarray
