#include "log/record_queue.h"

#include "common/mutation.h"
#include "io/write_tracer.h"

namespace vdarray {

RecordQueue::RecordQueue(AppendBatcher& batcher, const Root& root, size_t window_size, Listener& listener)
    : batcher_(batcher),
      listener_(listener),
      owner_{root.shard, root.epoch},
      window_size_(window_size),
      members_(root.members),
      commit_sequence_(root.commit_sequence) {
    batcher_.add_queue(*this);
    update_voters();
}

RecordQueue::~RecordQueue() { batcher_.remove_queue(*this); }

void RecordQueue::append(Record record) {
    record.header.shard = owner_.shard;
    record.header.epoch = owner_.epoch;
    record.header.commit_distance = records_.size() + 1;
    record.header.sequence = commit_sequence_ + record.header.commit_distance;
    uncommitted_size_ += get_fragment_size(record.header);
    unsent_size_ += get_fragment_size(record.header);
    records_.push_back({std::move(record), batcher_.get_next_batch_number()});
    records_.back().trace_id = trace_log_append(records_.back().record.header.offset);
    checked_full_slots_ = 0;
    batcher_.schedule_batch();
}

Future<> RecordQueue::confirm_epoch() {
    while (!epoch_waiters_.empty() && epoch_waiters_.front().promise.is_abandoned()) epoch_waiters_.pop_front();
    batcher_.schedule_batch();
    return epoch_waiters_.emplace_back(EpochWaiter{.round = get_next_round(), .send_time = check_time_})
        .promise.get_future();
}

void RecordQueue::set_member(size_t slot, Member member) {
    members_[slot] = member;
    batcher_.seal_batch();
    first_batch_numbers_[slot] = batcher_.get_next_batch_number();
    confirmed_rounds_[slot] = written_batch_numbers_[slot] = 0;
    for (PendingRecord& pending : records_) {
        pending.sent_slots &= ~get_slot_bit(slot);
        pending.holding_slots &= ~get_slot_bit(slot);
    }
    has_lost_sends_ = true;
    update_voters();
}

void RecordQueue::update_voters() {
    const DriveGroup& drives = batcher_.get_drives();
    const SlotMask voters =
        is_rule_enabled(Rule::kOnlyMembersVote) ? drives.get_live_members(members_) : drives.get_responding_slots();
    if (std::exchange(voters_, voters) != voters) {
        has_lost_sends_ = true;
        batcher_.schedule_batch();
    }
    commit_durable_records();
}

std::optional<Instant> RecordQueue::plan_batch(size_t size_limit) {
    if (records_.empty() && epoch_waiters_.empty()) return std::nullopt;
    const SlotMask candidates = voters_ & ~batcher_.get_full_slots();
    if (has_lost_sends_) checked_full_slots_ = 0;
    plan_resends(candidates);
    plan_new_records(candidates, size_limit);
    plan_epoch_check();
    plan_full_log_check();
    return records_.empty() ? get_epoch_check_time() : records_.front().send_time;
}

void RecordQueue::plan_resends(SlotMask candidates) {
    const bool checks_every_record = std::exchange(has_lost_sends_, false);
    for (size_t index = 0; index < sent_count_; ++index) {
        PendingRecord& pending = records_[index];
        const bool is_overdue = batcher_.get_batch_time() - pending.send_time >= batcher_.get_resend_delay();
        if (!is_overdue && !checks_every_record) break;
        if (is_durable(pending)) continue;

        const SlotMask unused_slots = candidates & ~pending.sent_slots;
        const size_t sent_count = count_slots(pending.sent_slots);
        const SlotMask silent_slots = batcher_.get_silent_slots() & ~pending.holding_slots;
        const size_t expected_count = count_slots(pending.sent_slots & ~silent_slots);
        SlotMask slots = 0;
        if (count_slots(pending.sent_slots | candidates) < kWriteQuorum) {
            slots = batcher_.choose_slots(voters_ & ~pending.sent_slots, AppendBatcher::kSendCount - sent_count);
        } else if (sent_count < AppendBatcher::kSendCount) {
            slots = batcher_.choose_slots(unused_slots, AppendBatcher::kSendCount - sent_count);
        } else if (expected_count < AppendBatcher::kSendCount) {
            // This needs no budget, because silent drives are the last to get new records.
            slots = batcher_.choose_slots(unused_slots, AppendBatcher::kSendCount - expected_count);
        } else if (is_overdue) {
            slots = batcher_.choose_slots(unused_slots & ~batcher_.get_lagging_slots(), kDriveGroupSize);
            const size_t size = count_slots(slots) * get_fragment_size(pending.record.header);
            if (slots != 0 && !batcher_.take_resend_budget(size)) continue;
        }
        pending.sent_slots |= slots;
        batcher_.add_record(pending.record, slots, /*is_resend=*/true);
    }
}

void RecordQueue::plan_new_records(SlotMask candidates, size_t size_limit) {
    // Otherwise they would need the reserve, which must stay bounded by one window.
    if (count_slots(candidates) < kWriteQuorum) return;
    const SlotMask slots = batcher_.choose_slots(candidates, AppendBatcher::kSendCount);
    const size_t initial_size = unsent_size_;
    for (; sent_count_ < records_.size() && initial_size - unsent_size_ <= size_limit; ++sent_count_) {
        PendingRecord& pending = records_[sent_count_];
        unsent_size_ -= get_fragment_size(pending.record.header);
        pending.send_time = batcher_.get_batch_time();
        pending.sent_slots = slots;
        trace_stage_end(pending.trace_id, WriteStage::kBatch);
        batcher_.add_record(pending.record, slots, /*is_resend=*/false);
    }
}

// A later round also serves the earlier waiters, so an overdue round is repeated as a new one, to every member.
void RecordQueue::plan_epoch_check() {
    if (epoch_waiters_.empty()) return;
    const Instant now = batcher_.get_batch_time();
    const bool has_new_waiter = epoch_waiters_.back().round > sent_round_;
    for (auto waiter = epoch_waiters_.rbegin(); waiter != epoch_waiters_.rend() && waiter->round > sent_round_;
         ++waiter) {
        waiter->send_time = now;
    }
    const bool is_overdue = now - get_epoch_check_time() >= batcher_.get_resend_delay() + 2 * check_interval_;
    if (!has_new_waiter && !is_overdue) return;
    if (now < check_time_ + check_interval_ && !batcher_.can_share_messages())
        return batcher_.schedule_batch_at(check_time_ + check_interval_);
    check_time_ = now;
    if (is_overdue) repeat_time_ = now;
    const SlotMask slots = batcher_.choose_slots(voters_, is_overdue ? kDriveGroupSize : AppendBatcher::kSendCount);
    round_batch_number_ = batcher_.add_epoch_check(owner_, ++sent_round_, slots, is_overdue);
}

// A drive with a full log gets no records, so it shows with a probe that its log device works.
void RecordQueue::plan_full_log_check() {
    const SlotMask unchecked_slots = voters_ & batcher_.get_full_slots() & ~checked_full_slots_;
    if (records_.empty() || unchecked_slots == 0) return;
    const SlotMask slots = batcher_.choose_slots(unchecked_slots, kDriveGroupSize);
    checked_full_slots_ |= slots;
    batcher_.add_device_probe(owner_, slots);
}

// Returns when the oldest waiter's check was last sent.
Instant RecordQueue::get_epoch_check_time() const { return std::max(epoch_waiters_.front().send_time, repeat_time_); }

bool RecordQueue::is_batch_for_current_member(size_t slot, uint64_t batch_number) const {
    return batch_number >= first_batch_numbers_[slot] || !is_rule_enabled(Rule::kIgnoreRepliesOfFormerMembers);
}

void RecordQueue::on_append_result(size_t slot, Sequence first_sequence, size_t count, bool is_stored) {
    for (Sequence sequence = std::max(first_sequence, commit_sequence_ + 1); sequence < first_sequence + count;
         ++sequence) {
        PendingRecord& pending = records_[sequence - commit_sequence_ - 1];
        if (is_stored) {
            pending.holding_slots |= get_slot_bit(slot);
            if (pending.trace_id != 0 && count_slots(pending.holding_slots) >= kWriteQuorum)
                trace_stage_end(pending.trace_id, WriteStage::kLogDrive);
        } else {
            pending.sent_slots &= ~get_slot_bit(slot);
            has_lost_sends_ = true;
        }
    }
    commit_durable_records();
}

// The fifth answer shows that at most two drives had failed, which their heartbeats would show only after a timeout.
// It need not be for this record, so a slow device write delays no commit while batches rotate over the drives.
bool RecordQueue::is_durable(const PendingRecord& pending) const {
    if (count_slots(pending.holding_slots) < (is_rule_enabled(Rule::kDurableOnWriteQuorum) ? kWriteQuorum : 2))
        return false;
    const uint64_t min_batch_number = is_rule_enabled(Rule::kCountOnlyLaterBatches) ? pending.next_batch_number : 1;
    SlotMask working_slots = pending.holding_slots;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (written_batch_numbers_[slot] >= min_batch_number) working_slots |= get_slot_bit(slot);
    }
    return count_slots(working_slots) >= kFenceQuorum || !is_rule_enabled(Rule::kCommitOnFenceQuorum);
}

void RecordQueue::commit_durable_records() {
    if (count_slots(voters_) < kFenceQuorum && is_rule_enabled(Rule::kStallBeyondFailureBudget)) return;
    const auto can_commit = std::bind_front(&RecordQueue::is_durable, this);
    while (!records_.empty() && (can_commit(records_.front()) || (!is_rule_enabled(Rule::kCommitInOrder) &&
                                                                  std::ranges::any_of(records_, can_commit)))) {
        Record record = std::move(records_.front().record);
        const SlotMask holders = records_.front().holding_slots;
        trace_stage_end(records_.front().trace_id, WriteStage::kOrdering);
        records_.pop_front();
        --sent_count_;
        ++commit_sequence_;
        uncommitted_size_ -= get_fragment_size(record.header);
        listener_.on_commit(std::move(record), holders);
    }
}

void RecordQueue::on_epoch_confirmed(size_t slot, uint64_t round) {
    confirmed_rounds_[slot] = std::max(confirmed_rounds_[slot], round);  // Replies can overtake each other.
    while (!epoch_waiters_.empty()) {
        const EpochWaiter& waiter = epoch_waiters_.front();
        const size_t vote_count =
            std::ranges::count_if(confirmed_rounds_, [&](uint64_t confirmed) { return confirmed >= waiter.round; });
        if (vote_count < kWriteQuorum) break;
        waiter.promise.set_value();
        epoch_waiters_.pop_front();
    }
}

void RecordQueue::on_device_write(size_t slot, uint64_t batch_number) {
    if (records_.empty() || !has_slot(voters_, slot) || !is_batch_for_current_member(slot, batch_number)) return;
    written_batch_numbers_[slot] = std::max(written_batch_numbers_[slot], batch_number);
    commit_durable_records();
}

}  // namespace vdarray
