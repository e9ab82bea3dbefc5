// The members of each drive group, and the failure budget that they leave.
#include <fmt/format.h>

#include <bitset>

#include "admin/health_checks/assessment.h"

namespace vdarray {
namespace {

void check_drive(HealthAssessment& assessment, size_t index) {
    const DriveStatus& drive = assessment.status.drives[index];
    const std::string& name = assessment.config.drives[index].name;
    if (!drive.is_responding) {
        assessment.add_problem(Health::kDegraded, fmt::format("{} is down: {}", name, drive.problem),
                               fmt::format("Start {0}, or run `vdarray drive replace {0}` if it is lost.", name));
    } else if (!assessment.report.drives[index].is_member) {
        assessment.add_problem(Health::kDegraded, fmt::format("{} is joining its group", name),
                               "Wait. Admission needs a flush, so check the object store if this lasts.");
    }
}

void check_members(HealthAssessment& assessment, size_t group) {
    std::bitset<kGroupSize> members;
    for (size_t slot = 0; slot < kGroupSize; ++slot) {
        members[slot] = assessment.status.drives[group * kGroupSize + slot].is_responding;
    }
    bool is_group_owned = !assessment.status.shards.empty();
    for (const ShardStatus* shard : assessment.list_drive_group_shards(group)) {
        if (shard->owner) members &= shard->live_member_mask;
        is_group_owned &= shard->owner.has_value();
    }
    const size_t spare_count = std::max(members.count(), kFenceQuorum) - kFenceQuorum;
    assessment.report.tolerable_drive_failures =
        std::min(assessment.report.tolerable_drive_failures, is_group_owned ? spare_count : 0);
    for (size_t slot = 0; slot < kGroupSize; ++slot) {
        const size_t index = group * kGroupSize + slot;
        const size_t other_count = members.count() - members[slot];
        assessment.report.drives[index] = {members[slot], is_group_owned && other_count >= kFenceQuorum};
        check_drive(assessment, index);
    }
}

}  // namespace

void check_membership(HealthAssessment& assessment) {
    assessment.report.tolerable_drive_failures = kGroupSize - kFenceQuorum;
    for (size_t group = 0; group < assessment.config.get_group_count(); ++group) check_members(assessment, group);
}

}  // namespace vdarray
