#include "log/stale_log_check.h"

#include "common/checksum.h"
#include "common/mutation.h"

namespace vdarray {
namespace {

// Within the failure budget, this many drives keep a committed root or a later one.
constexpr size_t kMinRootHolderCount = kWriteQuorum + kFenceQuorum - kDriveGroupSize;

// What the log devices held before any takeover that was not compared with the bucket.
UnconfirmedRestart get_state_at_restart(const Root& root) {
    return root.unconfirmed_restart.value_or(UnconfirmedRestart{
        root.epoch, root.revision, root.checkpoint.flushed_sequence, compute_crc32c(root.checkpoint.state)});
}

bool holds_root(const std::optional<FenceReport>& report, Epoch epoch, uint64_t revision) {
    return report && report->reply.root && report->reply.root->get_version() >= std::tuple(epoch, revision);
}

size_t count_root_holders(const FenceReports& reports, Epoch epoch, uint64_t revision) {
    return std::ranges::count_if(reports, [&](const auto& report) { return holds_root(report, epoch, revision); });
}

LogComparison classify_absence(const FenceReports& reports, bool is_forced) {
    return count_reports(reports) >= (is_forced ? kFenceQuorum : kDriveGroupSize) ? LogComparison::kOld
                                                                                  : LogComparison::kUnknown;
}

}  // namespace

bool RestartQuery::includes_drives_of(const RestartQuery& other) const {
    return array_id == other.array_id &&
           std::ranges::equal(drives, other.drives, [](const Member& drive, const Member& other_drive) {
               return other_drive.is_vacant() || drive == other_drive;
           });
}

RestartQuery make_restart_query(const DriveGroup& drives, ArrayId array_id, ShardId shard) {
    RestartQuery query{array_id, drives.get_index(), shard};
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (has_slot(drives.get_slots_of_array(array_id), slot)) query.drives[slot] = drives.get_report(slot).member;
    }
    return query;
}

LogWatermarks get_watermarks(const DriveGroup& drives) {
    LogWatermarks watermarks;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        watermarks[slot] = {drives.get_report(slot).member, drives.get_report(slot).log_durable_position};
    }
    return watermarks;
}

void record_forced_restart(Root& root, uint64_t unix_time_ms) {
    root.unconfirmed_restart = get_state_at_restart(root);
    root.unconfirmed_restart->unix_time_ms = unix_time_ms;
    root.unconfirmed_restart->is_forced = true;
}

Duration get_remaining_restart_timeout(const Executor& executor, const Root& root, Duration timeout) {
    if (!root.unconfirmed_restart) return 0s;
    const uint64_t now_ms = executor.get_unix_time_ms();
    const std::chrono::milliseconds elapsed(now_ms - std::min(now_ms, root.unconfirmed_restart->unix_time_ms));
    return timeout - std::min<Duration>(timeout, elapsed);
}

bool is_restart_forced(const Root& root) { return root.unconfirmed_restart && root.unconfirmed_restart->is_forced; }

size_t count_reports(const FenceReports& reports) {
    return std::ranges::count_if(reports, [](const auto& report) { return report.has_value(); });
}

size_t count_roots(const FenceReports& reports) { return count_root_holders(reports, {}, 0); }

LogComparison compare_with_root_copy(const FenceReports& reports, const RootCopyKey& key, bool is_forced) {
    const Root* root = find_highest_root(reports);
    // The epochs since an unconfirmed restart say nothing about the age of the devices.
    if (root != nullptr && root->unconfirmed_restart && root->epoch != key.epoch) {
        const UnconfirmedRestart& restart = *root->unconfirmed_restart;
        if (std::tie(key.epoch, key.revision) > std::tie(restart.epoch, restart.revision))
            return classify_absence(reports, is_forced || restart.is_forced);
    }
    if (count_root_holders(reports, key.epoch, key.revision) >= kMinRootHolderCount) return LogComparison::kCurrent;
    return classify_absence(reports, is_forced);
}

LogComparison compare_with_progress(const FenceReports& reports, const LogProgress& progress, bool is_forced) {
    const Root* root = find_highest_root(reports);
    if (root == nullptr) return classify_absence(reports, is_forced);
    if (is_restart_forced(*root)) return LogComparison::kCurrent;
    // This comparison also detects a lost last record, so the mutation must remove both checks.
    if (!is_rule_enabled(Rule::kCorruptDeviceIsBlank)) return LogComparison::kCurrent;
    const bool has_root = count_root_holders(reports, progress.epoch, progress.revision) >= kMinRootHolderCount;
    // A later epoch has recovered the records, unless the operator has accepted their loss.
    const bool has_records = root->epoch > progress.epoch || root->revision == Root::kRetiredRevision ||
                             find_last_restorable_sequence(reports, *root) >= progress.commit_sequence;
    return has_root && has_records ? LogComparison::kCurrent : classify_absence(reports, is_forced);
}

std::optional<size_t> find_only_holder(const FenceReports& reports, const LogProgress& progress) {
    const Root* root = find_highest_root(reports);
    if (root == nullptr) return std::nullopt;
    const bool lacks_record = find_last_restorable_sequence(reports, *root) < progress.commit_sequence;
    const SlotMask record_holders = find_next_record_holders(reports, *root);
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (lacks_record ? has_slot(record_holders, slot)
                         : holds_root(reports[slot], progress.epoch, progress.revision))
            return slot;
    }
    return std::nullopt;
}

bool is_device_reverted(const Member& member, const LogWatermark& device, const std::optional<LogHistory>& history,
                        const ExchangeLogProgress::Reply& evidence) {
    if (member == device.member || member.log_id != device.member.log_id) return false;
    // Another shard can have admitted the device, and appended to it.
    const uint64_t end_position =
        history ? std::min(device.position, history->get_end_position(member.boot_id)) : device.position;
    const auto is_beyond_end = [&](const LogWatermark& watermark) {
        return watermark.member == member && watermark.position > end_position;
    };
    return std::ranges::any_of(evidence.watermarks, is_beyond_end) ||
           std::ranges::any_of(evidence.former_watermarks, is_beyond_end);
}

bool may_have_reverted_record(const FenceReports& reports, const Root& root, SlotMask reverted_slots) {
    // A damaged last write also leaves a device short of its watermark, so the mutation must remove this check too.
    if (reverted_slots == 0 || !is_rule_enabled(Rule::kCorruptDeviceIsBlank)) return false;
    SlotMask possible_holders = reverted_slots | find_next_record_holders(reports, root);
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        const Member& member = root.members[slot];
        if (reports[slot] && !member.is_vacant() && reports[slot]->member.log_id != member.log_id)
            possible_holders |= get_slot_bit(slot);
    }
    return count_slots(possible_holders) >= kWriteQuorum;
}

bool has_newer_data(const Root& copy, const Root& root) {
    const UnconfirmedRestart state = get_state_at_restart(root);
    return copy.get_version() > std::tuple(state.epoch, state.revision) &&
           (copy.checkpoint.flushed_sequence != state.flushed_sequence ||
            compute_crc32c(copy.checkpoint.state) != state.state_checksum);
}

}  // namespace vdarray
