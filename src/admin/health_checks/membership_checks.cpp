// The members of each drive group, and the failure budget that they leave.
#include <fmt/format.h>

#include <bitset>

#include "admin/health_checks/assessment.h"

namespace vdarray {
namespace {

void check_drive(HealthAssessment& assessment, size_t index, size_t member_count) {
    const DriveStatus& drive = assessment.status.drives[index];
    const DriveHealth& health = assessment.report.drives[index];
    const std::string& name = assessment.config.drives[index].name;
    if (drive.is_refused) return;
    if (!drive.is_responding) {
        const std::string action_if_lost =
            health.replacement_obstacle.empty()
                ? fmt::format("If it is lost, run `vdarray drive replace {}`.", name)
                : fmt::format("Keep its log device; only if that is destroyed, start {} with a blank one.", name);
        assessment.add_problem(Health::kDegraded, fmt::format("{} is down: {}", name, drive.problem),
                               fmt::format("Start {}, or make it reachable if it runs. {}", name, action_if_lost));
    } else if (!health.is_member) {
        assessment.add_problem(Health::kDegraded, fmt::format("{} is joining its drive group", name),
                               member_count >= kWriteQuorum
                                   ? kAdmissionAction
                                   : "Start the other drives of its drive group: too few members run to admit it.");
    }
}

std::string find_replacement_obstacle(const HealthAssessment& assessment, size_t index) {
    const size_t drive_group = index / kDriveGroupSize;
    const std::string& name = assessment.config.drives[index].name;
    if (!assessment.report.drives[index].can_stop) {
        return fmt::format("without {}, drive group {} would exceed the failure budget of 2 drives, or is not serving",
                           name, drive_group);
    }
    const auto lacks_objects = [](const DriveStatus& drive) {
        return drive.is_responding && drive.report.local_disk.absent_object_count > 0;
    };
    if (std::ranges::none_of(
            std::span(assessment.status.drives).subspan(drive_group * kDriveGroupSize, kDriveGroupSize), lacks_objects))
        return "";
    return fmt::format("the bucket lacks strips of drive group {}, so {} may hold their last copies", drive_group,
                       name);
}

void check_members(HealthAssessment& assessment, size_t drive_group) {
    std::bitset<kDriveGroupSize> members;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        members[slot] = assessment.status.drives[drive_group * kDriveGroupSize + slot].is_responding;
    }
    bool is_drive_group_owned = !assessment.status.shards.empty();
    for (const ShardStatus* shard : assessment.list_drive_group_shards(drive_group)) {
        if (shard->owner) members &= shard->live_member_mask;
        is_drive_group_owned &= shard->owner.has_value();
    }
    const size_t spare_count = std::max(members.count(), kFenceQuorum) - kFenceQuorum;
    assessment.report.tolerable_drive_failures =
        std::min(assessment.report.tolerable_drive_failures, is_drive_group_owned ? spare_count : 0);
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        const size_t index = drive_group * kDriveGroupSize + slot;
        const size_t other_count = members.count() - members[slot];
        assessment.report.drives[index] = {members[slot], is_drive_group_owned && other_count >= kFenceQuorum};
        assessment.report.drives[index].replacement_obstacle = find_replacement_obstacle(assessment, index);
        check_drive(assessment, index, members.count());
    }
}

}  // namespace

void check_membership(HealthAssessment& assessment) {
    assessment.report.tolerable_drive_failures = kDriveGroupSize - kFenceQuorum;
    for (size_t drive_group = 0; drive_group < assessment.config.get_drive_group_count(); ++drive_group)
        check_members(assessment, drive_group);
}

}  // namespace vdarray
