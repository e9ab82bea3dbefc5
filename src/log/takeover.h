// Acquires a shard: fences its drives, repairs the tail of its log, and commits a root under a new epoch.
// Start-up, failover and planned moves all use this procedure. It never creates a shard.
#pragma once

#include "log/stale_log_check.h"

namespace vdarray {

struct ControllerIdentity {
    ControllerIndex index = 0;
    uint32_t boot_id = 0;
};

struct RecoveredShard {
    Root root;  // Committed. Every record up to its commit_sequence is committed.
    // Records beyond root.commit_sequence could not be repaired, because the logs are full. The root then opens no
    // range for its epoch, and the owner must flush those records instead of appending or revealing them.
    RecordHolders holders;
    bool may_have_missed_fence = false;             // See RecoveryPlan.
    std::tuple<Epoch, uint64_t> inherited_version;  // Of the highest root that the fence found.
};

// An operator's `force-takeover` command.
struct ForcedTakeover {
    Instant deadline;
    bool may_drop_later_writes = false;  // See OutageCause::kLaterWrites.
};

// One instance per shard must last for the life of the process, so that no epoch is used twice.
class Takeover {
public:
    // Without `check_restart`, an attempt that needs a verdict on the drive group fails.
    Takeover(const Config& config, ControllerIdentity controller, ShardId shard, RestartCheck check_restart = {})
        : config_(config), controller_(controller), shard_(shard), check_restart_(std::move(check_restart)) {}

    // Makes one attempt, of bounded duration. `view` is absent for the catalog, whose new epoch is the new view.
    // Gives kAborted if a drive has promised a higher epoch or view; the next attempt then uses a higher epoch.
    Task<Result<RecoveredShard>> try_to_acquire(DriveGroup& drives, ArrayId array_id, std::optional<Epoch> view);
    // After an explicit operator command, restarted drives stand for members although some slots do not answer.
    // The command also accepts a loss of records that an attempt has reported.
    void force_attempts(const ForcedTakeover& command);
    // Later attempts refuse a log that lacks this record, unless a forced takeover has accepted a loss since `root`.
    void record_commit(Sequence sequence, const Root& root) {
        last_commit_ = {sequence, root.get_assigned_epoch(sequence), root.accepted_loss_time_ms};
    }
    // The drives list this record but cannot read it. Later attempts fail until they can, or the operator accepts its
    // loss.
    void record_unreadable_sequence(Sequence sequence) { unreadable_sequence_ = sequence; }
    // An attempt that finds a root of `epoch` starts from its durable checkpoint.
    void discard_local_checkpoint(Epoch epoch) { discarded_checkpoint_epoch_ = epoch; }
    void record_promise(const ShardPromise& promise);
    Task<RestartVerdict> check_restart(const RestartQuery& query) const { return check_restart_(query); }

    struct Failure {
        std::string problem;
        ShardOutage outage;
    };
    // Why the running attempt waits for silent drives, judged by its own fence replies. Absent unless it has fenced
    // exactly the drive processes that respond now, and an earlier attempt has timed out with the same processes.
    std::optional<Failure> find_repeated_failure() const;
    // Why the last attempt that timed out did so.
    const ShardOutage& get_outage() const { return outage_; }
    // The highest view that a drive has reported in a rejection.
    Epoch get_highest_view() const { return highest_view_; }
    // The highest epoch that this instance did not choose, in any root that an attempt has seen.
    Epoch get_highest_peer_epoch() const { return highest_peer_epoch_; }

private:
    class Attempt;

    struct LastCommit {
        Sequence sequence = 0;
        Epoch epoch;  // Zero if the root no longer assigned the sequence.
        uint64_t accepted_loss_time_ms = 0;
    };

    // Also sets `outage_` and `unaccepted_restart_`.
    Task<RestartVerdict> request_verdict(RestartQuery query);

    const Config& config_;
    ControllerIdentity controller_;
    ShardId shard_;
    RestartCheck check_restart_;
    std::optional<RestartQuery> unaccepted_restart_;  // It ended the last attempt.
    std::optional<Epoch> last_view_;                  // Of the last attempt.
    std::weak_ptr<const Attempt*> running_attempt_;
    std::optional<std::array<Member, kDriveGroupSize>> drives_at_last_timeout_;  // Vacant for a silent drive.
    uint32_t highest_counter_ = 0;
    Epoch highest_view_;
    Epoch highest_peer_epoch_;
    SlotMask damaged_slots_ = 0;  // Drives that could not deliver a tail record count as blank in the next attempt.
    ForcedTakeover force_;
    LastCommit last_commit_;
    Sequence unreadable_sequence_ = 0;
    Epoch discarded_checkpoint_epoch_;
    bool has_reported_record_loss_ = false;
    bool is_record_loss_accepted_ = false;  // Until `force_.deadline`.
    int step_timeout_factor_ = 1;           // Grows with each attempt that times out while it waits for log devices.
    bool has_no_room_for_replacements_ = false;  // The next forced attempt ends the log before the lost record.
    ShardOutage outage_;
};

}  // namespace vdarray
