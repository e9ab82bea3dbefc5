// The uncommitted records and the open epoch checks of one shard under one epoch.
//
// Invariant: a record commits only after every earlier record, when kWriteQuorum members hold it, kFenceQuorum
// members hold it or have written a later batch to their log devices, and while that many respond. Only a drive that
// is the root's member for its slot is sent a record or a check, and its answer counts only while it remains so.
#pragma once

#include <deque>

#include "log/append_batcher.h"

namespace vdarray {

class RecordQueue {
public:
    class Listener {
    public:
        virtual ~Listener() = default;
        // Called in sequence order. May call append().
        virtual void on_commit(Record record, SlotMask holders) = 0;
        virtual void on_rejection(const ShardPromise& promise) = 0;
    };

    // `window_size` limits the fragment bytes of the uncommitted records, per drive.
    RecordQueue(AppendBatcher& batcher, const Root& root, size_t window_size, Listener& listener);
    ~RecordQueue();

    bool has_room_for(const RecordHeader& header) const {
        return records_.empty() || uncommitted_size_ + get_fragment_size(header) <= window_size_;
    }
    bool is_behind_schedule() const { return batcher_.is_behind_schedule(); }
    // Assigns the record's shard, epoch and sequence. Requires has_room_for.
    void append(Record record);
    // Ready once kWriteQuorum members have confirmed the epoch in reply to a message sent after this call.
    Future<> confirm_epoch();
    // Calls of confirm_epoch() share a message while this number stays the same.
    uint64_t get_next_round() const { return sent_round_ + (batcher_.is_batch_open(round_batch_number_) ? 0 : 1); }
    // The minimum time between epoch checks that need messages of their own.
    void set_check_interval(Duration interval) { check_interval_ = interval; }
    // Requires that nothing was ever appended. Open checks are repeated with `epoch` once they are overdue.
    void set_epoch(Epoch epoch) {
        owner_.epoch = epoch;
        round_batch_number_ = 0;
    }

    // Changes the member of `slot`, and forgets the previous one's answers, including those still in flight.
    void set_member(size_t slot, Member member);
    SlotMask get_voters() const { return voters_; }
    bool has_uncommitted_records() const { return !records_.empty(); }
    // The drives that have yet to answer for the oldest uncommitted record.
    SlotMask get_awaited_slots() const {
        return records_.empty() ? 0 : records_.front().sent_slots & ~records_.front().holding_slots;
    }
    Sequence get_commit_sequence() const { return commit_sequence_; }
    Sequence get_last_sequence() const { return commit_sequence_ + records_.size(); }
    const ShardEpoch& get_owner() const { return owner_; }

    // The rest is for AppendBatcher.
    size_t get_unsent_size() const { return unsent_size_; }
    // How far apart the batches may be for this queue's unfinished requests.
    Duration get_max_batch_delay() const {
        return !records_.empty() ? 0ns : epoch_waiters_.empty() ? Duration::max() : check_interval_;
    }
    // Adds what is due to the batch, and new records until they exceed `size_limit`. Returns when the oldest unfinished
    // request was first sent.
    std::optional<Instant> plan_batch(size_t size_limit);
    void update_voters();
    // False if the slot's member has changed since that batch. The answers to its requests must then be ignored.
    bool is_batch_for_current_member(size_t slot, uint64_t batch_number) const;
    void on_append_result(size_t slot, Sequence first_sequence, size_t count, bool is_stored);
    void on_epoch_confirmed(size_t slot, uint64_t round);
    // The drive's log device has completed a write for a request of that batch, of any shard.
    void on_device_write(size_t slot, uint64_t batch_number);
    void on_rejection(const ShardPromise& promise) { listener_.on_rejection(promise); }

private:
    struct PendingRecord {
        Record record;
        uint64_t next_batch_number = 0;  // At its arrival.
        Instant send_time;
        SlotMask sent_slots = 0;  // Those that hold it, or have yet to answer.
        SlotMask holding_slots = 0;
        uint32_t trace_id = 0;  // See io/write_tracer.h.
    };
    struct EpochWaiter {
        uint64_t round = 0;
        Promise<> promise;
        Instant send_time;
    };

    void plan_resends(SlotMask candidates);
    void plan_new_records(SlotMask candidates, size_t size_limit);
    void plan_epoch_check();
    void plan_full_log_check();
    Instant get_epoch_check_time() const;
    bool is_durable(const PendingRecord& pending) const;
    void commit_durable_records();

    AppendBatcher& batcher_;
    Listener& listener_;
    ShardEpoch owner_;
    size_t window_size_;
    std::array<Member, kDriveGroupSize> members_;
    std::array<uint64_t, kDriveGroupSize> first_batch_numbers_{};  // Of each member.
    SlotMask voters_ = 0;

    Sequence commit_sequence_;
    std::deque<PendingRecord> records_;  // From commit_sequence_ + 1 upward.
    size_t sent_count_ = 0;              // A prefix of records_.
    size_t uncommitted_size_ = 0;
    size_t unsent_size_ = 0;
    bool has_lost_sends_ = false;  // A record may be on its way to fewer drives than could take it.

    std::deque<EpochWaiter> epoch_waiters_;
    uint64_t sent_round_ = 0;
    uint64_t round_batch_number_ = 0;  // Of the batch that carries `sent_round_`.
    Duration check_interval_{};
    Instant check_time_;   // Of the last round for the waiters.
    Instant repeat_time_;  // Of the last overdue round.
    std::array<uint64_t, kDriveGroupSize> confirmed_rounds_{};
    std::array<uint64_t, kDriveGroupSize> written_batch_numbers_{};  // The highest of each member.
    SlotMask checked_full_slots_ = 0;  // Those that were sent a probe after the last append.
};

}  // namespace vdarray
