// Refused nodes, and logs that have yet to move.
#include <fmt/format.h>

#include <set>

#include "admin/health_checks/assessment.h"

namespace vdarray {
namespace {

void check_refusals(HealthAssessment& assessment) {
    const ArrayStatus& status = assessment.status;
    std::set<std::pair<std::string, std::string>> listed_nodes;
    for (size_t index = 0; index < status.drives.size(); ++index) {
        if (!status.drives[index].is_refused) continue;
        const DriveNodeConfig& node = assessment.config.drives[index];
        listed_nodes.emplace(node.name, format_node_address(node));
        assessment.add_problem(
            Health::kDegraded, fmt::format("{} is refused: {}", node.name, status.drives[index].problem),
            "Correct the configuration file or the device of the node that is wrong, and restart it.");
    }
    // If the array needs the node, another check reports it as down.
    for (const NodeRefusal& refusal : status.refusals) {
        if (!listed_nodes.emplace(refusal.name, refusal.address).second) continue;
        assessment.add_problem(
            Health::kHealthy, fmt::format("{} at {} is refused: {}", refusal.name, refusal.address, refusal.cause),
            "Stop a duplicate. Otherwise correct the configuration file of the node that is wrong, and restart it.");
    }
}

void check_log_moves(HealthAssessment& assessment) {
    const size_t count = count_logs_to_move(assessment.status);
    if (count == 0) return;
    assessment.add_problem(Health::kDegraded,
                           fmt::format("the array is expanding: the logs of {} of {} shards have yet to move", count,
                                       assessment.status.shards.size()),
                           "Wait. A move needs the object store and all 7 drives of the new drive group.");
}

}  // namespace

size_t count_logs_to_move(const ArrayStatus& status) {
    return std::ranges::count_if(status.shards, &ShardStatus::must_move_log);
}

void check_topology(HealthAssessment& assessment) {
    check_refusals(assessment);
    check_log_moves(assessment);
}

}  // namespace vdarray
