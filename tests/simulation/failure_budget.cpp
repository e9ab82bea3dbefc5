#include "simulation/failure_budget.h"

#include <spdlog/spdlog.h>

#include "log/drive_group.h"

namespace vdarray {
namespace {

constexpr ptrdiff_t kMaxFailedDriveCount = 2;
constexpr Duration kRecoveryPollInterval = 200ms;

const auto has_lost_log = [](const auto& drive) { return drive.log_loss != LogLoss::kNone; };

// True if the drive lacks a committed, unflushed record that fewer than kWriteQuorum drives hold.
bool lacks_underreplicated_record(size_t slot, const Root& root, const DriveObserver::SlotReplies& replies) {
    std::map<Sequence, SlotMask> holders;
    for (size_t holder = 0; holder < kDriveGroupSize; ++holder) {
        if (!replies[holder]) continue;
        for (const HeldRecords& held : replies[holder]->held) {
            held.records.sequences.visit_values([&](Sequence sequence) {
                if (root.get_assigned_epoch(sequence) == held.records.epoch) holders[sequence] |= get_slot_bit(holder);
            });
        }
    }
    for (Sequence sequence = root.checkpoint.flushed_sequence + 1; sequence <= root.commit_sequence; ++sequence) {
        if (!has_slot(holders[sequence], slot) && count_slots(holders[sequence]) < kWriteQuorum) return true;
    }
    return false;
}

}  // namespace

FailureBudget::FailureBudget(RunContext& context, DriveObserver& observer)
    : context_(context), observer_(observer), drives_(context.config.drives.size()), tasks_(context.client.executor) {
    for (size_t drive_group = 0; drive_group < context.config.get_drive_group_count(); ++drive_group)
        tasks_.spawn(track_recovery(drive_group));
}

std::span<const FailureBudget::DriveState> FailureBudget::get_drive_group(size_t drive_group) const {
    return std::span(drives_).subspan(drive_group * kDriveGroupSize, kDriveGroupSize);
}

bool FailureBudget::can_fail_controller(ControllerIndex controller) const {
    return context_.tunables.fault_scope != FaultScope::kWithinBudget || controller_fault_counts_[1 - controller] == 0;
}

bool FailureBudget::can_fail_drive(size_t drive) const {
    if (context_.tunables.fault_scope != FaultScope::kWithinBudget) return true;
    const auto failed_count =
        std::ranges::count(get_drive_group(drive / kDriveGroupSize), true, &DriveState::is_failed);
    return failed_count + (drives_[drive].is_failed ? 0 : 1) <= kMaxFailedDriveCount;
}

bool FailureBudget::can_lose_log(size_t drive, LogLoss loss) const {
    const auto drive_group = get_drive_group(drive / kDriveGroupSize);
    const auto lost_count = std::ranges::count_if(drive_group, has_lost_log) + (has_lost_log(drives_[drive]) ? 0 : 1);
    if (loss == LogLoss::kNone || lost_count <= kMaxFailedDriveCount) return true;
    // With a third lost log, no protocol can tell an old device from a current one.
    return context_.tunables.fault_scope == FaultScope::kDataLoss && loss == LogLoss::kDetectable &&
           std::ranges::count(drive_group, LogLoss::kUndetectable, &DriveState::log_loss) == 0;
}

void FailureBudget::begin_drive_fault(size_t drive) {
    DriveState& state = drives_[drive];
    state.is_failed = true;
    ++state.fault_count;
    ++state.fault_serial;
}

// A drive that was only paused or cut off is still a member.
void FailureBudget::end_drive_fault(size_t drive) {
    DriveState& state = drives_[drive];
    state.is_failed = --state.fault_count > 0 || state.needs_admission;
}

bool FailureBudget::is_progress_required() const {
    if (are_both_controllers_failed() || is_data_loss_possible()) return false;
    for (size_t drive_group = 0; drive_group < context_.config.get_drive_group_count(); ++drive_group) {
        const auto failed_count = std::ranges::count(get_drive_group(drive_group), true, &DriveState::is_failed);
        const bool are_all_present =
            std::ranges::count(get_drive_group(drive_group), 0, &DriveState::fault_count) == kDriveGroupSize;
        if (failed_count > kMaxFailedDriveCount && !are_all_present) return false;
    }
    return true;
}

bool FailureBudget::has_excess_drive_failures() const {
    for (size_t drive_group = 0; drive_group < context_.config.get_drive_group_count(); ++drive_group) {
        if (std::ranges::count(get_drive_group(drive_group), true, &DriveState::is_failed) > kMaxFailedDriveCount)
            return true;
    }
    return false;
}

bool FailureBudget::is_data_loss_possible() const {
    for (size_t drive_group = 0; drive_group < context_.config.get_drive_group_count(); ++drive_group) {
        if (std::ranges::count_if(get_drive_group(drive_group), has_lost_log) > kMaxFailedDriveCount) return true;
    }
    return false;
}

std::vector<size_t> FailureBudget::list_failed_drives() const {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < drives_.size(); ++index) {
        if (drives_[index].is_failed) indexes.push_back(index);
    }
    return indexes;
}

Task<> FailureBudget::track_recovery(size_t drive_group) {
    while (true) {
        co_await sleep_for(kRecoveryPollInterval);
        co_await update_recovery(drive_group);
    }
}

Task<> FailureBudget::update_recovery(size_t drive_group) {
    struct Candidate {
        size_t drive;
        uint64_t fault_serial;
        Member member;
        bool has_recovered = true;
    };
    std::vector<Candidate> candidates;
    for (size_t drive = drive_group * kDriveGroupSize; drive < (drive_group + 1) * kDriveGroupSize; ++drive) {
        if (!drives_[drive].is_failed || drives_[drive].fault_count > 0) continue;
        const uint64_t fault_serial = drives_[drive].fault_serial;
        if (const auto member = co_await observer_.query_member(drive))
            candidates.push_back({drive, fault_serial, *member});
    }
    if (candidates.empty()) co_return;

    for (uint32_t index = 0; index <= context_.config.array.shard_count; ++index) {
        const ShardId shard = index == context_.config.array.shard_count ? kCatalogShard : index;
        if (context_.get_drive_group(shard) != drive_group) continue;
        const DriveObserver::SlotReplies replies = co_await observer_.query_slots({shard, /*lists_records=*/true});
        for (Candidate& candidate : candidates) {
            candidate.has_recovered &= drives_[candidate.drive].fault_serial == candidate.fault_serial &&
                                       has_recovered(candidate.drive, candidate.member, replies);
        }
    }
    for (const Candidate& candidate : candidates) {
        if (!candidate.has_recovered) continue;
        spdlog::info("{} no longer counts as failed", context_.config.drives[candidate.drive].name);
        drives_[candidate.drive].is_failed = false;
        drives_[candidate.drive].needs_admission = false;
        drives_[candidate.drive].log_loss = LogLoss::kNone;
    }
}

bool FailureBudget::has_recovered(size_t drive, Member member, const DriveObserver::SlotReplies& replies) const {
    const size_t slot = drive % kDriveGroupSize;
    const Root* newest_root = nullptr;
    for (const auto& reply : replies) {
        if (reply && reply->root &&
            (newest_root == nullptr || reply->root->get_version() > newest_root->get_version())) {
            newest_root = &*reply->root;
        }
    }
    if (newest_root == nullptr || newest_root->members[slot] != member) return false;
    const auto holder_count = std::ranges::count_if(replies, [&](const auto& reply) {
        return reply && reply->root && reply->root->get_version() == newest_root->get_version();
    });
    // Either source ends the failure. If the root lists too few slots, the next faults lose data, and if it lists too
    // many, they excuse no stall.
    const bool is_lagging = has_slot(newest_root->get_lagging_slots(), slot) && has_lost_log(drives_[drive]) &&
                            lacks_underreplicated_record(slot, *newest_root, replies);
    return holder_count >= static_cast<ptrdiff_t>(kFenceQuorum) && !is_lagging;
}

}  // namespace vdarray
