// The log of one shard under one epoch: appends, checkpoints, and the replacement of members.
#pragma once

#include "log/bulk_log_reader.h"
#include "log/record_queue.h"
#include "log/restore_point_tracker.h"
#include "log/root_backup.h"
#include "log/takeover.h"

namespace vdarray {

constexpr double kLogBytesPerWrittenByte = (kWriteQuorum + 1.0) / kDataFragmentCount;
// Between these fills of the log devices, backpressure rises from 0 to 1.
constexpr double kSlowdownLogFill = 0.80;
constexpr double kStallLogFill = 0.97;
// Between these fills, the rate of bulk writes falls to its minimum. The remaining space is reserved for other writes.
constexpr double kBulkSlowdownLogFill = 0.50;
constexpr double kMaxBulkLogFill = 0.85;

struct LogChange {
    LogProgress progress;
    Instant time = Instant::min();  // Of the last commit of a root or record.
};

class ShardLog final : RecordQueue::Listener {
public:
    class Listener {
    public:
        virtual ~Listener() = default;
        // Called in sequence order. May append.
        virtual void on_commit(Record record) = 0;
        // Asks for a checkpoint that covers every record committed so far.
        virtual void on_flush_request() = 0;
    };

    struct Options {
        Runtime runtime;
        AppendBatcher& batcher;
        Takeover& takeover;
        size_t window_size = 0;  // See RecordQueue.
        Duration backup_delay{};
    };

    ShardLog(const Options& options, RecoveredShard shard, Listener& listener);
    ~ShardLog() override;

    RecordQueue& get_queue() { return queue_; }
    const RecordQueue& get_queue() const { return queue_; }
    RecordReader& get_reader() { return reader_; }
    RootBackup& get_backup() { return backup_; }
    const Root& get_root() const { return roots_.get_root(); }
    // Has the zero epoch after a forced restart, so that old devices cannot outdate the current ones.
    LogChange get_last_change() const;
    Duration get_restore_point_age() const { return restore_point_.get_age(); }
    void record_restore_point(const Root& root) { restore_point_.record_restore_point(root); }
    bool is_root_copy_absent() const { return backup_.is_copy_absent(); }
    // An owner that is cut off from its drives cannot tell its successor's copies from those of a fork.
    bool is_root_copy_superseded() const {
        return backup_.is_copy_superseded() && count_slots(get_live_members()) >= kFenceQuorum;
    }
    bool is_fork_running() const { return backup_.is_fork_running(); }
    uint64_t get_copied_revision() const { return backup_.get_copied_revision(); }
    // The drives' verifications since whose start the root copy has been checked, successfully or not.
    std::vector<uint64_t> list_checked_verifications() const;
    // When a drive last reported a new or running verification.
    Instant get_last_verification_time() const { return last_verification_time_; }
    SlotMask get_live_members() const { return queue_.get_voters(); }
    // The evicted slots on which no record or root depends any more. See Topology::evicted_drives.
    SlotMask get_vacated_slots() const { return get_evicted_slots() & get_vacant_slots(); }
    SlotMask get_slow_members() const { return batcher_.get_slow_slots() & get_live_members(); }

    bool has_inherited_records() const { return get_root().checkpoint.flushed_sequence < last_recovered_sequence_; }
    // If true, this epoch appends nothing, and ends once the recovered records are flushed. See RecoveredShard.
    bool has_unrepaired_tail() const { return queue_.get_commit_sequence() < last_recovered_sequence_; }
    Sequence get_last_recovered_sequence() const { return last_recovered_sequence_; }
    // These two run on the thread of `tasks`, to which `bulk_reader` belongs. See StoreLog.
    Task<> scan_recovered_headers(HeaderConsumer consumer, TaskScope& tasks, BulkLogReader& bulk_reader);
    Task<std::vector<Record>> load_records(RecordRun run, TaskScope& tasks, BulkLogReader& bulk_reader);

    // These two commit a root, whether or not the result is awaited. See StoreLog.
    Future<> commit_checkpoint(Checkpoint checkpoint, std::array<AppliedPieces, kControllerCount> applied_pieces,
                               bool is_latest = true);
    Future<> commit_local_checkpoint(Checkpoint checkpoint, std::array<AppliedPieces, kControllerCount> applied_pieces);
    void return_to_durable_checkpoint(std::string_view cause);
    // Only for the catalog.
    Future<> start_timeline();
    Future<> commit_unchanged_root() {
        return roots_.update([](Root& /*root*/) {});
    }
    Future<> record_reported_checkpoint(ReportedCheckpoint checkpoint);
    // Replaces an earlier root of that hold.
    Future<> add_held_root(HeldRoot held_root);
    void remove_held_root(HoldId hold_id);
    // Returns once the durable checkpoint covers every record committed so far.
    Task<> flush();
    // Ready once this epoch cannot continue: a drive has promised a higher one, or too few members are left.
    Future<> wait_until_lost() const { return lost_.get_future(); }
    Task<> wait_until_restart_confirmed() const;  // See log/stale_log_check.h.

    // 0 while the log devices have room, rising to 1 as they fill.
    double get_backpressure() const { return backpressure_; }
    // In bytes per second and volume. Absent below kBulkSlowdownLogFill.
    std::optional<double> get_bulk_rate_limit() const { return bulk_rate_limit_; }
    // Empty unless writes are stalled.
    std::string describe_stall() const;
    // Meaningful while describe_stall() is not empty.
    ShardOutage get_outage() const;

private:
    void on_commit(Record record, SlotMask holders) override {
        reader_.add_record(holders);
        record_commit_time_ = runtime_.executor.get_time();
        restore_point_.record_commit(record.header.sequence);
        listener_.on_commit(std::move(record));
    }
    void on_rejection(const ShardPromise& promise) override;

    template <typename Value>
    Task<Value> unwrap_outcome(Task<BulkLogReader::Outcome<Value>> read);
    Sequence request_flush();
    Task<> wait_until_flushed(Sequence sequence);
    Task<> confirm_restart();
    Task<> flush_unrepaired_tail();
    Task<> wait_for_other_tail_holders();
    Task<> run_drive_monitor();
    void follow_drive_audits();
    void update_backpressure();
    bool can_admit_drives() const;
    SlotMask get_vacant_slots() const;
    SlotMask get_evicted_slots() const;
    // The slots whose drive responds, but is neither the member nor evicted.
    SlotMask get_candidate_slots() const;
    Task<> run_member_replacement();
    Task<> replace_members(SlotMask slots);
    Task<> flush_or_readmit();
    void reinstate_returned_members();
    Task<> readmit_complete_logs();
    Task<FenceReports> repeat_fence();
    Task<> commit_member(size_t slot, Member member);

    Runtime runtime_;
    const AppendBatcher& batcher_;
    DriveGroup& drives_;
    Takeover& takeover_;
    Listener& listener_;
    const Sequence first_replayed_sequence_;
    const Sequence last_recovered_sequence_;
    Promise<> lost_;
    Instant record_commit_time_ = Instant::min();
    mutable Condition restart_confirmed_;
    double backpressure_ = 0;
    std::optional<double> bulk_rate_limit_;
    SlotMask retired_slots_ = 0;  // The root still names their members, which get no more records.
    // Each process, its last audit number and its last verification id.
    std::array<std::tuple<Member, uint64_t, uint64_t>, kDriveGroupSize> drive_audits_;
    Instant last_verification_time_ = Instant::min();
    RootWriter roots_;
    RecordQueue queue_;
    RecordReader reader_;
    RestorePointTracker restore_point_;
    RootBackup backup_;
    TaskScope tasks_;
};

}  // namespace vdarray
