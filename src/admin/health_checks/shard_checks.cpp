// Shards that accept no writes.
#include <fmt/format.h>

#include <bitset>

#include "admin/health_checks/assessment.h"

namespace vdarray {
namespace {

constexpr const char* kLostLogAction =
    "Restart the drives that have blank or old log devices with their original ones. If those are destroyed, the "
    "unflushed writes are lost: follow \"Every VM and log device is lost\" in docs/operations.md.";

bool is_blank(const DriveStatus& drive) { return drive.is_responding && drive.report.array_id == 0; }

// A planned move leaves a shard without an owner for some milliseconds, which is not a stall.
bool is_moving_shards(const HealthAssessment& assessment) {
    return !assessment.status.is_balanced &&
           std::ranges::all_of(assessment.status.controllers, is_serving, &ControllerStatus::state);
}

std::string get_outage_reason(const HealthAssessment& assessment, const ShardStatus& shard) {
    if (!shard.problem.empty()) return shard.problem;
    if (!shard.owner) return is_moving_shards(assessment) ? "" : "takeover has not finished";
    if (std::bitset<kDriveGroupSize>(shard.live_member_mask).count() < kFenceQuorum) {
        return "more than 2 drives of the drive group have failed";
    }
    return "";
}

// Empty if the drives have returned since the last attempt at takeover, or if only this controller reaches them.
std::vector<std::string> list_awaited_drives(const HealthAssessment& assessment, const ShardStatus& shard) {
    std::vector<std::string> names;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        const size_t index = shard.log_drive_group * kDriveGroupSize + slot;
        if (index < assessment.status.drives.size() && std::bitset<kDriveGroupSize>(shard.outage.silent_slots)[slot] &&
            !assessment.status.drives[index].is_responding) {
            names.push_back(assessment.config.drives[index].name);
        }
    }
    return names;
}

// An owner that has lost its quorum makes no takeover, so forcing one would leave its shard stalled.
bool can_force_takeover(const HealthAssessment& assessment, const ShardStatus& shard) {
    const auto would_serve = [](const ShardStatus* other) {
        return other->problem.empty() || other->outage.can_force_takeover;
    };
    const bool awaits_verdict =
        shard.outage.cause == OutageCause::kCopiedLogs || shard.outage.cause == OutageCause::kLaterWrites ||
        shard.outage.cause == OutageCause::kOutdatedLogs || shard.outage.cause == OutageCause::kSilentDriveGroups ||
        shard.outage.cause == OutageCause::kDamagedLogs || shard.outage.cause == OutageCause::kUnverifiedLogs;
    return !shard.problem.empty() && (awaits_verdict || !list_awaited_drives(assessment, shard).empty()) &&
           std::ranges::all_of(assessment.list_drive_group_shards(shard.log_drive_group), would_serve);
}

std::string get_silent_drive_action(const HealthAssessment& assessment, const ShardStatus& shard) {
    const std::vector<std::string> names = list_awaited_drives(assessment, shard);
    if (names.empty())
        return "Wait. If this lasts, check those drives' log devices, and their links to both controllers.";
    std::string action = fmt::format(
        "Start {}, or make them reachable. Keep their log devices, and use a blank one only in place of one that is "
        "destroyed. Service resumes unaided.",
        fmt::join(names, ", "));
    if (!can_force_takeover(assessment, shard)) return action;
    return action +
           " If they cannot run at all, and no log device was restored from a copy, run "
           "`vdarray controller force-takeover --accept-data-loss`.";
}

std::string get_outage_action(const HealthAssessment& assessment, const ShardStatus& shard) {
    switch (shard.problem.empty() ? OutageCause::kUnknown : shard.outage.cause) {
        case OutageCause::kSilentDrives:
            return get_silent_drive_action(assessment, shard);
        case OutageCause::kSlowDrives:
            return "Wait. If this lasts, find the slow log devices in vdarray_drive_append_latency_seconds, and repair "
                   "them.";
        case OutageCause::kAdmission:
            return kAdmissionAction;
        case OutageCause::kFullLogs:
            return "Wait. Check the object store if this lasts.";
        case OutageCause::kLostLogs:
            return kLostLogAction;
        case OutageCause::kStaleLogs:
            return "Start the drives on their current log devices, and then restart both controllers. If those devices "
                   "are destroyed, follow \"The log devices are old copies\" in docs/recovery.md.";
        case OutageCause::kOutdatedLogs:
            return "Start the drives on their current log devices. If those are destroyed, the writes that only they "
                   "held are lost: run `vdarray controller force-takeover --accept-data-loss`.";
        case OutageCause::kCopiedLogs:
            return fmt::format(
                "Start these drives on their original log devices, or stop this copy of the array.{}",
                can_force_takeover(assessment, shard)
                    ? " If the originals will never run again, accept the loss of any write since the copies "
                      "were made: run `vdarray controller force-takeover --accept-data-loss`."
                    : "");
        case OutageCause::kLaterWrites:
            if (!can_force_takeover(assessment, shard))
                return "First follow the advice for the other shards of this drive group.";
            return "Start the drives on their current log devices, if they have others. To give up the lost record and "
                   "every later write of its shard, run "
                   "`vdarray controller force-takeover --accept-data-loss --drop-later-writes`.";
        case OutageCause::kDamagedLogs:
            if (!can_force_takeover(assessment, shard))
                return "First follow the advice for the other shards of this drive group.";
            return "To give up the lost records, run `vdarray controller force-takeover --accept-data-loss`. Restart "
                   "no "
                   "drive first: if the drives have restarted since the damage, it must drop all later writes.";
        case OutageCause::kSilentDriveGroups:
        case OutageCause::kUnverifiedLogs:
            return fmt::format("{}. Service resumes unaided.{}",
                               shard.outage.cause == OutageCause::kUnverifiedLogs
                                   ? "Make the array's bucket reachable"
                                   : "Start the drives of the other drive groups",
                               can_force_takeover(assessment, shard)
                                   ? " If that is impossible, and no log device was restored from a copy, run "
                                     "`vdarray controller force-takeover --accept-data-loss`."
                                   : "");
        case OutageCause::kNoArray:
            if (!std::ranges::all_of(assessment.status.drives, is_blank)) {
                return fmt::format("If a restore onto these drives has failed, repeat it. Otherwise: {}",
                                   kLostLogAction);
            }
            return fmt::format("For a new array, run `vdarray array create`. Otherwise: {}", kLostLogAction);
        default:
            return "Wait, and start any nodes that are down.";
    }
}

}  // namespace

void check_shards(HealthAssessment& assessment) {
    std::map<std::pair<std::string, std::string>, std::vector<std::string>> shards_by_advice;
    const auto check_shard = [&](const ShardStatus& shard, std::string name) {
        std::string reason = get_outage_reason(assessment, shard);
        if (reason.empty()) return;
        shards_by_advice[{std::move(reason), get_outage_action(assessment, shard)}].push_back(std::move(name));
        if (!can_force_takeover(assessment, shard)) return;
        HealthReport& report = assessment.report;
        report.can_force_takeover = true;
        report.needs_copied_logs |= shard.outage.needs_copied_logs;
        report.forceable_causes.insert(shard.outage.cause);
    };
    const ShardStatus& catalog_shard = assessment.status.catalog_shard;
    check_shard(catalog_shard, "catalog");
    for (const ShardStatus& shard : assessment.status.shards) {
        const bool awaits_leader = !shard.owner && shard.problem.empty() && !catalog_shard.owner;
        check_shard(awaits_leader ? catalog_shard : shard, std::to_string(shard.shard));
    }
    for (const auto& [advice, shards] : shards_by_advice) {
        const auto& [reason, action] = advice;
        assessment.add_problem(Health::kStalled,
                               fmt::format("shards {} accept no writes: {}", fmt::join(shards, ", "), reason), action);
    }
    if (!shards_by_advice.empty() && !assessment.status.catalog &&
        !std::ranges::all_of(assessment.status.drives, is_blank)) {
        assessment.add_problem(Health::kHealthy,
                               "the catalog is offline, so volumes, hosts and used capacity are unknown; this does not "
                               "mean that they are deleted",
                               "Follow the advice for the catalog shard. They are listed again once it is back.");
    }
    if (!shards_by_advice.empty()) return;
    if (assessment.status.shards.empty()) {
        assessment.add_problem(Health::kStalled, "the catalog has not been read", "Wait for start-up to finish.");
    } else if (is_moving_shards(assessment)) {
        assessment.add_problem(Health::kDegraded, "shards are moving between the controllers", "Wait.");
    }
}

}  // namespace vdarray
