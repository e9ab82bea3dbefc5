#include "log/takeover_attempt.h"

#include <spdlog/spdlog.h>

#include "common/mutation.h"
#include "log/root_writer.h"

namespace vdarray {
namespace {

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

}  // namespace

Task<Result<RecoveredShard>> Takeover::Attempt::run() {
    tasks_.spawn(forward_result(recover(), [this](RecoveredShard shard) { outcome_.set_value(std::move(shard)); }));
    co_return co_await outcome_.get_future();
}

Task<RecoveredShard> Takeover::Attempt::recover() {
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
    // A forced takeover can end the log before the local checkpoint.
    if (plan.root.epoch == takeover_.discarded_checkpoint_epoch_ ||
        root.get_latest_checkpoint().flushed_sequence > plan.holders.get_last_sequence())
        root.local_checkpoint.reset();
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
Task<> Takeover::Attempt::verify_restart(RecoveryPlan& plan) {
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

RecordSource Takeover::Attempt::make_record_source(const RecoveryPlan& plan) const {
    return {{promise_.shard, promise_.epoch}, plan.root.ranges, plan.holders};
}

// A reply can come from a drive that has since been lost and replaced, and then says nothing about its slot. If the
// same drives answer twice, all of them were running at one moment after the first round.
Task<RecoveryPlan> Takeover::Attempt::fence_drives() {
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

Task<RecoveryPlan> Takeover::Attempt::run_fence_round() {
    start_step();
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) tasks_.spawn(fence_drive(slot));
    while (true) {
        Result<RecoveryPlan> plan = make_plan();
        if (plan.ok()) co_return *std::move(plan);
        timeout_cause_ = plan.status();
        co_await progress_.wait();
    }
}

Task<> Takeover::Attempt::fence_drive(size_t slot) {
    while (!reports_[slot]) {
        if (has_slot(drives_.get_slots_of_array(array_id_), slot)) co_await request_fence(slot);
        if (!reports_[slot]) co_await drives_.get_changed().wait();
    }
    progress_.notify_all();
}

Task<> Takeover::Attempt::request_fence(size_t slot) {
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
bool Takeover::Attempt::is_own_epoch(Epoch epoch) const {
    const ControllerIdentity& controller = takeover_.controller_;
    if (!is_rule_enabled(Rule::kResetClientsAfterReplacement)) return epoch.get_controller() == controller.index;
    return epoch == Epoch::make(epoch.get_counter(), controller.index, controller.boot_id);
}

// Copies the records that were in flight until kWriteQuorum members hold each. They keep their epoch, so a drive
// stores a fragment once however many attempts send it. Returns false if too few members have room for them.
Task<bool> Takeover::Attempt::repair_tail(const RecoveryPlan& plan) {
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

// Returns kWriteQuorum or more members that hold `records`, or 0 if too few have room for them.
Task<SlotMask> Takeover::Attempt::store_records(const RecoveryPlan& plan, const std::vector<Record>& records) {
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

Task<> Takeover::Attempt::repair_drive(size_t slot, Buffer fragments, std::shared_ptr<RepairReplies> replies) {
    const auto response = co_await drives_.call(slot, Append{promise_.epoch}, std::move(fragments));
    if (!response.ok()) co_return;
    if (!response->body.rejections.empty()) co_return handle_rejection(response->body.rejections.front());
    (response->body.is_log_full ? replies->full_slots : replies->stored_slots) |= get_slot_bit(slot);
    progress_.notify_all();
}

void Takeover::Attempt::handle_rejection(const ShardPromise& promise) {
    takeover_.record_promise(promise);
    outcome_.set_value(make_error(StatusCode::kAborted, "a drive has promised epoch {}", promise.epoch.get_counter()));
}

Callback<const ShardPromise&> Takeover::Attempt::make_rejection_handler() {
    return [this](const ShardPromise& promise) { handle_rejection(promise); };
}

SlotMask Takeover::Attempt::get_silent_slots() const {
    SlotMask slots = 0;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (!reports_[slot]) slots |= get_slot_bit(slot);
    }
    return slots;
}

// The operator may have forced it only because of the bucket, so a drive that responds gets one attempt to answer.
bool Takeover::Attempt::is_forced() const {
    const bool awaits_drive = (get_silent_slots() & drives_.get_slots_of_array(array_id_)) != 0 &&
                              takeover_.outage_.cause != OutageCause::kSilentDrives;
    return executor_.get_time() < takeover_.force_.deadline && !awaits_drive;
}

}  // namespace vdarray
