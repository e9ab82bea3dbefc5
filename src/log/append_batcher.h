// Plans the batches for the records and epoch checks of all of a worker's shards in one drive group, and tracks the
// drives' answers.
//
// Without a LogStream, the worker plans and sends a batch when the batch interval ends. With one, it extends its open
// batch as requests arrive, until an append thread seals and sends it. The worker's own connection to a drive is then
// used only while the append thread has none that responds.
#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>

#include "log/log_stream.h"
#include "log/slow_drive_detector.h"

namespace vdarray {

class RecordQueue;

class AppendBatcher final : DriveGroup::Observer, LogBatch::Listener {
public:
    static constexpr size_t kSendCount = kFenceQuorum;

    AppendBatcher(Executor& executor, DriveGroup& drives, Duration batch_interval, LogStream* stream = nullptr);
    ~AppendBatcher() override;

    DriveGroup& get_drives() const { return drives_; }
    void add_queue(RecordQueue& queue) { queues_.push_back(&queue); }
    void remove_queue(RecordQueue& queue) { std::erase(queues_, &queue); }
    // Makes sure that RecordQueue::plan_batch is called within the batch interval.
    void schedule_batch();
    // True if the worker is too busy to send its batches on time.
    bool is_behind_schedule() const;
    SlotMask get_slow_slots() const { return slow_drives_.get_slow_slots(); }
    uint64_t get_next_batch_number() const { return batch_number_ + 1; }
    // Later requests then go into a new batch. Not for RecordQueue::plan_batch.
    void seal_batch();
    // If true, every message of that batch is sent after this call.
    bool is_batch_open(uint64_t batch_number) const {
        return batch_number == batch_number_ && batch_ && !batch_->lock.is_sealed();
    }

    // The rest is for RecordQueue::plan_batch.
    Instant get_batch_time() const { return batch_time_; }
    // A request that has been unanswered for this long should go to further drives.
    Duration get_resend_delay() const { return resend_delay_; }
    // Returns up to `count` of `candidates`, the most responsive first. Omits drives that are too far behind.
    SlotMask choose_slots(SlotMask candidates, size_t count) const;
    // What is sent to these drives may use their reserved log space.
    SlotMask get_full_slots() const { return full_slots_; }
    // These drives are too far behind a quorum to help an overdue record. On saturated logs, every record is overdue.
    SlotMask get_lagging_slots() const { return lagging_slots_; }
    // These drives have stopped answering while a quorum goes on. What they were sent counts as lost.
    SlotMask get_silent_slots() const { return silent_slots_; }
    // True if an epoch check in this batch would share its messages with appends, or with other workers' checks.
    bool can_share_messages() const;
    void schedule_batch_at(Instant time);
    // Limits the rate of resends, so that they cannot feed an overload.
    bool take_resend_budget(size_t size);
    void add_record(const Record& record, SlotMask slots, bool is_resend);
    // An urgent check never waits for a log device. Returns the number of the batch.
    uint64_t add_epoch_check(ShardEpoch owner, uint64_t round, SlotMask slots, bool is_urgent);
    // An epoch check that each drive answers only after a write to its log device.
    void add_device_probe(ShardEpoch owner, SlotMask slots);

private:
    // Consecutive records of one shard, or with `count` 0, the epoch check whose round is `first`, or a probe.
    struct Run {
        ShardEpoch owner;
        uint64_t first = 0;
        uint32_t count = 0;
    };
    struct Request {
        absl::InlinedVector<Run, 4> runs;
        size_t size = 0;  // 0 if there are only epoch checks.
        Instant send_time;
        uint64_t batch_number = 0;
        bool is_answered = false;
        bool is_probe = false;
        bool has_new_record = false;  // A drive answers a duplicate without a write to its log device.
    };
    struct Target {
        std::deque<Request> requests;  // Sent, from `first_request_id` upward.
        uint64_t first_request_id = 1;
        size_t unanswered_count = 0;
        size_t unanswered_size = 0;
        Instant progress_time;         // Of the last reply, or of the send that ended an idle period.
        Instant append_progress_time;  // The same for appends. Epoch checks are answered without the log device.
        Duration mean_latency{};
        Duration sampled_latency{};    // The highest in the last sample interval that had a reply to an append.
        Duration unsampled_latency{};  // The highest since the last sample.
        Duration min_latency = 1s;     // Of recent appends, so that of the log device without queueing.
        bool has_used_stream = false;
    };

    void on_report(size_t slot) override;
    void on_disconnect(size_t slot) override;
    void on_reply(size_t slot, Channel& channel, const Message& message) override;
    void on_batch_result(const BatchResult& result) override;

    void start_batch_timer(Instant earliest_time);
    void plan_batch();
    void start_batch();
    void choose_schedule();
    void submit_batch();
    std::optional<size_t> find_size_limit() const;
    Duration get_silence(const Target& target) const;
    void rank_slots();
    void sample_latencies();
    Request& get_request(size_t slot, uint64_t& request_id);
    void handle_reply(size_t slot, const Request& request, const Append::Reply& reply);
    void fail_requests(size_t slot);
    void complete_request(size_t slot, const Request& request, bool is_successful,
                          const std::vector<ShardPromise>& rejections);
    void report_device_write(size_t slot, const Request& request);
    RecordQueue* find_queue(ShardEpoch owner) const;

    Executor& executor_;
    DriveGroup& drives_;
    Duration batch_interval_;
    BatchSender sender_;
    LogStream* stream_;
    LogStream::DriveGroupState* stream_state_;
    SlotMask failed_slots_ = 0;  // Since their last report, a request could not be sent or was lost.
    std::vector<RecordQueue*> queues_;
    std::array<Target, kDriveGroupSize> targets_;
    SlotMask full_slots_ = 0;
    SlotMask lagging_slots_ = 0;
    SlotMask silent_slots_ = 0;

    uint64_t batch_number_ = 0;
    std::shared_ptr<LogBatch> batch_;    // The last one, if it can still be open.
    BatchSchedule* schedule_ = nullptr;  // That of the last batch. Null without a stream.
    Instant batch_time_;                 // Of the last plan_batch call.
    Instant send_time_;                  // Of the last batch.
    // By batch number, until the first answer. This thread then frees them, into its own allocation cache.
    std::deque<std::pair<uint64_t, std::shared_ptr<LogBatch>>> posted_batches_;
    absl::InlinedVector<uint8_t, kDriveGroupSize> ranking_;
    size_t rotation_ = 0;
    Duration resend_delay_{};
    Instant resend_budget_time_;  // The budget is what has accrued since this time.

    Instant batch_deadline_;
    bool was_last_batch_late_ = false;
    bool is_plan_deferred_ = false;
    Timer batch_timer_;
    Timer lateness_timer_;
    Timer resend_timer_;
    Timer check_timer_;
    SlowDriveDetector slow_drives_;
    Timer sample_timer_;
};

}  // namespace vdarray
