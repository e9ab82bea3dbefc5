// Detects a drive group that has restarted on old copies of its log devices, such as restored or forked VMs.
//
// The evidence is any root or record that is known to have committed: from a root copy in the bucket, or from a
// LogProgress. A takeover that depends on restarted drives stores no record or root before the verdict on their drive
// group, so refused devices keep the state that shows them to be old, and leave no trace in the bucket.
#pragma once

#include "format/log_progress.h"
#include "log/recovery_plan.h"

namespace vdarray {

// Returns what is left of `timeout` since the unconfirmed restart, or 0 if there is none. Counting from the restart
// keeps later failovers during the same bucket outage from waiting again.
Duration get_remaining_restart_timeout(const Executor& executor, const Root& root, Duration timeout);

struct RestartQuery {
    ArrayId array_id = 0;
    size_t drive_group = 0;
    ShardId shard = 0;
    std::array<Member, kDriveGroupSize> drives;  // Vacant for a drive that has not answered.
    SlotMask copied_slots = 0;                   // See RecoveryPlan::copied_members.

    bool includes_drives_of(const RestartQuery& other) const;
};

struct RestartVerdict {
    Status status;  // Why the drive group must not be used yet.
    ShardOutage outage;
    bool is_forced = false;         // The operator has accepted the drive group, and the bucket has not answered yet.
    bool may_lack_changes = false;  // The operator has waived some evidence, or accepted a loss.
    // The highest epoch of the queried shard in any evidence. A lower one would seem old after the next restart.
    Epoch highest_epoch;
};

// Returns as soon as the drive group is accepted. Otherwise, returns the current state after array.failure_timeout.
using RestartCheck = std::function<Task<RestartVerdict>(RestartQuery)>;

// Describes the drives that respond now.
RestartQuery make_restart_query(const DriveGroup& drives, ArrayId array_id, ShardId shard);

// From the last report of each drive.
LogWatermarks get_watermarks(const DriveGroup& drives);

// `root` is the highest one that a forced takeover has found. Its successors are not copied to the bucket, and so
// nothing is deleted there, until the comparison has been made.
void record_forced_restart(Root& root, uint64_t unix_time_ms);
bool is_restart_forced(const Root& root);

enum class LogComparison : uint8_t {
    kCurrent,
    kOld,
    kUnknown,  // It depends on drives that have not answered.
};

// With `is_forced`, a fence quorum of reports stands for the whole drive group.
LogComparison compare_with_root_copy(const FenceReports& reports, const RootCopyKey& key, bool is_forced);
LogComparison compare_with_progress(const FenceReports& reports, const LogProgress& progress, bool is_forced);
// For a `progress` that `reports` lack. Returns the slot of the one drive that has the missing root or record, if any.
std::optional<size_t> find_only_holder(const FenceReports& reports, const LogProgress& progress);

// True if the writes of `member` on a restarted device end before a watermark in `evidence`. `device` has its running
// process and its head.
bool is_device_reverted(const Member& member, const LogWatermark& device, const std::optional<LogHistory>& history,
                        const ExchangeLogProgress::Reply& evidence);
// True if the record after the restorable ones can have had a write quorum, with the help of reverted devices.
bool may_have_reverted_record(const FenceReports& reports, const Root& root, SlotMask reverted_slots);
// True if `copy` is later than what the log devices of `root` held at their restart, and has another checkpoint.
bool has_newer_data(const Root& copy, const Root& root);
size_t count_reports(const FenceReports& reports);
size_t count_roots(const FenceReports& reports);

}  // namespace vdarray
