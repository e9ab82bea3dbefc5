// The decision at the center of takeover, as a pure function of the drives' replies to a fence.
#pragma once

#include <map>

#include "log/record_reader.h"
#include "log/shard_outage.h"

namespace vdarray {

struct FenceReport {
    Member member;
    Fence::Reply reply;
};

using FenceReports = std::array<std::optional<FenceReport>, kDriveGroupSize>;

struct RecoveryPlan {
    // The highest root, with the boot ids of the restarted drives that stand for members.
    Root root;
    // The contiguous records after root.checkpoint.flushed_sequence that can be restored. They include every committed
    // one.
    RecordHolders holders;
    // The records up to this one were committed. The later ones may be on fewer than kWriteQuorum members.
    Sequence commit_sequence = 0;
    SlotMask replied_members = 0;
    SlotMask restarted_members = 0;      // Those of `replied_members` for which a restarted drive stands.
    SlotMask damaged_members = 0;        // Those of `restarted_members` whose device has lost fragments.
    SlotMask copied_members = 0;         // Those of `restarted_members` whose device is a copy.
    SlotMask next_record_holders = 0;    // Of the record that follows `holders`.
    bool may_have_missed_fence = false;  // The members that still run need not include one of a fence quorum.
    bool relies_on_all_slots = false;    // Restarted drives stand for members because every slot has replied.
    bool may_have_missed_root = false;   // The members that still run need not include one of a write quorum.
    bool accepts_damage = false;         // The operator has accepted that damaged or old devices end the log early.
    // The first record in `holders` that has too few fragments, or 0. Only a forced plan has such records. Each has one
    // holder, or an entry in `salvaged_headers`.
    Sequence first_lost_sequence = 0;
    std::map<Sequence, RecordHeader> salvaged_headers;
};

// Null if no report has a root.
const Root* find_highest_root(const FenceReports& reports);
// The end of the contiguous records after the checkpoint of `root` that have enough fragments in `reports`.
Sequence find_last_restorable_sequence(const FenceReports& reports, const Root& root);
// The slots that hold a fragment of the record after that.
SlotMask find_next_record_holders(const FenceReports& reports, const Root& root);
// True if a record that `root` assigns after `sequence` has enough fragments in `reports`.
bool has_later_restorable_record(const FenceReports& reports, const Root& root, Sequence sequence);

// True if an unforced takeover of a root with `members` finds its quorum among `drives`, which is vacant for a slot
// that does not answer.
bool has_fence_quorum(const std::array<Member, kDriveGroupSize>& members,
                      const std::array<Member, kDriveGroupSize>& drives);

// Fails, with the reason, if `reports` are not enough to block the old owner and to find every committed record.
// With `is_forced`, restarted drives stand for members although some slots have not replied, and the log can end
// at a record that damaged devices may have lost. If every slot has replied, even at a committed one.
// `accepts_record_loss` extends the latter to a committed record that undamaged devices lack. The log continues
// beyond a record that damage has destroyed if its header is known.
Result<RecoveryPlan> plan_recovery(const FenceReports& reports, bool is_forced, bool accepts_record_loss = false);

// Drops the records after `last_sequence`, which must be in `plan.holders` or directly precede it.
void truncate_log(RecoveryPlan& plan, Sequence last_sequence);

// The slots whose drive in `reports` can replace the member of `root` without a flush, because every committed record
// keeps its write quorum. `committed` ends at the owner's commit sequence. After `last_recovered_sequence`, it names
// the members that acknowledged each record.
SlotMask find_complete_logs(const FenceReports& reports, const Root& root, const RecordHolders& committed,
                            Sequence last_recovered_sequence);

}  // namespace vdarray
