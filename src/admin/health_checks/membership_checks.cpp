// The members of each drive group, and the failure budget that they leave.
#include <fmt/format.h>

#include <bitset>

#include "admin/health_checks/assessment.h"
#include "controller/pool_status.h"

namespace vdarray {
namespace {

bool is_avoided_by_writes(const HealthAssessment& assessment, size_t index) {
    return std::ranges::any_of(
        assessment.list_drive_group_shards(index / kDriveGroupSize), [index](const ShardStatus* shard) {
            return std::bitset<kDriveGroupSize>(shard->slow_member_mask).test(index % kDriveGroupSize);
        });
}

void check_drive(HealthAssessment& assessment, size_t index, size_t member_count, bool is_joining) {
    const DriveStatus& drive = assessment.status.drives[index];
    const DriveHealth& health = assessment.report.drives[index];
    const std::string& name = assessment.config.drives[index].name;
    if (drive.is_refused) return;
    const auto is_cut_off = [&](size_t controller) {
        return std::bitset<kDriveGroupSize>(assessment.get_cut_slots(controller, index / kDriveGroupSize))
            .test(index % kDriveGroupSize);
    };
    if (is_cut_off(0) || is_cut_off(1)) return;  // See check_progress.
    if (!drive.is_responding) {
        const std::string action_if_lost =
            health.replacement_obstacle.empty()
                ? fmt::format("If it is lost, run `vdarray drive replace {}`.", name)
                : fmt::format("Keep its log device; only if that is destroyed, start {} with a blank one.", name);
        assessment.add_problem(Health::kDegraded, fmt::format("{} is down: {}", name, drive.problem),
                               fmt::format("Start {}, or make it reachable if it runs. {}{}", name, action_if_lost,
                                           describe_spare_action(assessment, index)));
    } else if (drive.report.is_log_hung) {
        assessment.add_problem(Health::kDegraded, fmt::format("the log device of {} completes no writes", name),
                               "Check that device, and keep its contents. The drive exits if this lasts a minute.");
    } else if (assessment.status.catalog &&
               std::ranges::count(assessment.status.catalog->topology.evicted_drives, index) > 0) {
        assessment.add_problem(Health::kDegraded, fmt::format("{} is leaving its slot to a spare", name),
                               "Wait. That needs a flush, so check the object store if this lasts.");
    } else if (is_joining) {
        assessment.add_problem(Health::kDegraded, fmt::format("{} is joining its drive group", name),
                               member_count >= kWriteQuorum
                                   ? kAdmissionAction
                                   : "Start the other drives of its drive group: too few members run to admit it.");
    } else if (is_avoided_by_writes(assessment, index)) {
        const std::string action_if_slow = health.replacement_obstacle.empty()
                                               ? fmt::format(" If it stays slow, run `vdarray drive replace {}`.", name)
                                               : "";
        assessment.add_problem(Health::kDegraded, fmt::format("{} is slow, so writes avoid it", name),
                               "Check its VM, its links and its log device." + action_if_slow);
    }
}

void check_members(HealthAssessment& assessment, size_t drive_group) {
    const DriveGroupHealth health = assess_drive_group(assessment.config, assessment.status, drive_group);
    assessment.report.tolerable_drive_failures =
        std::min(assessment.report.tolerable_drive_failures, health.tolerable_failure_count);
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        const size_t index = drive_group * kDriveGroupSize + slot;
        assessment.report.drives[index] = health.drives[slot];
        check_drive(assessment, index, health.voter_count, !health.admitted_slots[slot]);
    }
}

void check_wide_segment_parity(HealthAssessment& assessment, size_t first_drive) {
    const SegmentDrives drives = get_segment_drives(assessment.config, assessment.status, first_drive);
    const size_t down_count =
        drives.count - std::ranges::count_if(drives.get_statuses(assessment.status), &DriveStatus::is_responding);
    if (drives.count != kWideSegmentWidth || down_count <= kParityStripCount) return;
    assessment.add_problem(
        Health::kDegraded,
        fmt::format("{} of the {} drives that share parity are down, so reads of their strips need the bucket",
                    down_count, drives.count),
        "Follow the advice for each drive that is down.");
}

}  // namespace

void check_membership(HealthAssessment& assessment) {
    assessment.report.tolerable_drive_failures = kDriveGroupSize - kFenceQuorum;
    for (size_t drive_group = 0; drive_group < assessment.config.get_drive_group_count(); ++drive_group)
        check_members(assessment, drive_group);
    for (size_t drive = 0; drive < assessment.config.drives.size(); drive += kWideSegmentWidth)
        check_wide_segment_parity(assessment, drive);
}

}  // namespace vdarray
