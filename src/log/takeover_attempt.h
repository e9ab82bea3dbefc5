// One attempt of a Takeover. takeover_attempt.cpp has its steps, takeover_record_loss.cpp the handling of lost records,
// and takeover_timeout.cpp the diagnosis of a step that does not finish.
#pragma once

#include "log/takeover.h"

namespace vdarray {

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

    Task<Result<RecoveredShard>> run();
    std::optional<Failure> find_repeated_failure() const;

private:
    void start_step(int period_count = 1);
    Task<RecoveredShard> recover();
    Task<> verify_restart(RecoveryPlan& plan);
    Task<> verify_last_commit(const RecoveryPlan& plan);
    Task<> verify_unreadable_record(RecoveryPlan& plan);
    Task<> verify_later_writes(const RecoveryPlan& plan);
    bool drops_later_writes(const RecoveryPlan& plan) const;
    Task<> accept_record_loss(RecoveryPlan& plan, Sequence lost_sequence);
    Task<std::vector<Sequence>> find_lost_records(const RecoveryPlan& plan, Sequence first_sequence,
                                                  Sequence last_sequence);
    Task<> replace_lost_records(RecoveryPlan& plan);
    Task<std::vector<Record>> make_replacements(const RecoveryPlan& plan, RecordReader& reader,
                                                std::span<const Sequence> sequences,
                                                const std::vector<Sequence>& lost_sequences) const;
    Task<> report_record_loss(OutageCause cause, std::string message);
    RecordSource make_record_source(const RecoveryPlan& plan) const;
    Task<RecoveryPlan> fence_drives();
    Task<RecoveryPlan> run_fence_round();
    Task<> fence_drive(size_t slot);
    Task<> request_fence(size_t slot);
    bool is_own_epoch(Epoch epoch) const;
    Task<bool> repair_tail(const RecoveryPlan& plan);

    struct RepairReplies {
        SlotMask stored_slots = 0;
        SlotMask full_slots = 0;
    };

    Task<SlotMask> store_records(const RecoveryPlan& plan, const std::vector<Record>& records);
    Task<> repair_drive(size_t slot, Buffer fragments, std::shared_ptr<RepairReplies> replies);
    void handle_rejection(const ShardPromise& promise);
    Callback<const ShardPromise&> make_rejection_handler();
    SlotMask get_silent_slots() const;
    bool is_waiting_for_log_devices() const;
    ShardOutage classify_timeout() const;
    Result<RecoveryPlan> make_plan() const { return plan_recovery(reports_, is_forced(), accepts_record_loss()); }

    // The reports of excluded slots omit their fragments.
    bool accepts_record_loss() const { return takeover_.is_record_loss_accepted_ && excluded_slots_ == 0; }

    bool is_forced() const;
    Status make_timeout_error() const;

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

}  // namespace vdarray
