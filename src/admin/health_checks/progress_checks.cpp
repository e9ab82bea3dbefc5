// Requests that make no progress on shards that are open, and the links that can cause that.
#include <fmt/format.h>

#include "admin/health_checks/assessment.h"
#include "log/drive_group.h"

namespace vdarray {
namespace {

std::string format_drive_names(const HealthAssessment& assessment, size_t group, SlotMask slots) {
    // The peer can know of an expansion before this controller does.
    if (group >= assessment.config.get_drive_group_count()) return fmt::format("drives of drive group {}", group);
    std::vector<std::string_view> names;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (has_slot(slots, slot)) names.emplace_back(assessment.config.drives[group * kDriveGroupSize + slot].name);
    }
    return fmt::to_string(fmt::join(names, ", "));
}

// Returns the cause and the action.
std::pair<std::string, std::string> describe_wait(const HealthAssessment& assessment, const ShardStatus& shard) {
    switch (shard.wait.cause) {
        case WaitCause::kLogWrites:
            return {"log writes are unanswered by " +
                        format_drive_names(assessment, shard.log_drive_group, shard.wait.slots),
                    "Check those drives' log devices, and their links to both controllers. Keep the log devices."};
        case WaitCause::kLogSpace:
            return {fmt::format("the logs of drive group {} are full", shard.log_drive_group),
                    "Check that both controllers reach the object store and every drive of that drive group."};
        case WaitCause::kFlush:
            return {"writes wait for a flush or for free space", "Check the object store and the capacity."};
        case WaitCause::kReplay:
            return {"the log is being read after a takeover",
                    "Wait. If this lasts, check the log devices, and their links to both controllers."};
        default:
            return {"a read waits for its data", "Check the drives' disks and the object store."};
    }
}

void check_links(HealthAssessment& assessment, size_t index) {
    for (size_t group = 0; group < assessment.config.get_drive_group_count(); ++group) {
        const SlotMask slots = assessment.get_cut_slots(index, group);
        if (slots == 0) continue;
        assessment.add_problem(
            Health::kDegraded,
            fmt::format("{} does not reach {}, although its peer does", assessment.config.controllers[index].name,
                        format_drive_names(assessment, group, slots)),
            "Check those links, also with packets of the full MTU.");
    }
}

}  // namespace

void check_progress(HealthAssessment& assessment) {
    std::map<std::pair<std::string, std::string>, std::vector<ShardId>> shards_by_advice;
    for (const ShardStatus& shard : assessment.status.shards) {
        if (!shard.problem.empty() || !shard.is_stalled(2 * assessment.config.array.failure_timeout)) continue;
        shards_by_advice[describe_wait(assessment, shard)].push_back(shard.shard);
    }
    for (const auto& [advice, shards] : shards_by_advice) {
        assessment.add_problem(Health::kStalled,
                               fmt::format("shards {} make no progress: {}", fmt::join(shards, ", "), advice.first),
                               advice.second);
    }
    for (size_t index = 0; index < kControllerCount; ++index) check_links(assessment, index);
}

}  // namespace vdarray
