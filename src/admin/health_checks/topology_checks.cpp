// Refused nodes, and logs that have yet to move.
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <set>

#include "admin/health_checks/assessment.h"

namespace vdarray {
namespace {

// A mismatch of releases has the form "CAUSE; ADVICE", and its advice replaces `default_action`.
void add_refusal(HealthAssessment& assessment, Health health, std::string description, std::string default_action) {
    std::string action = std::move(default_action);
    const size_t separator = description.rfind("; ");
    if (separator != std::string::npos &&
        (absl::StrContains(description, "feature version") || absl::StrContains(description, "protocol version"))) {
        action = description.substr(separator + 2) + ".";
        action.front() = absl::ascii_toupper(action.front());
        description.resize(separator);
    }
    assessment.add_problem(health, std::move(description), std::move(action));
}

void check_refusals(HealthAssessment& assessment) {
    const ArrayStatus& status = assessment.status;
    std::set<std::pair<std::string, std::string>> listed_nodes;
    for (size_t index = 0; index < status.drives.size(); ++index) {
        if (!status.drives[index].is_refused) continue;
        const DriveNodeConfig& node = assessment.config.drives[index];
        listed_nodes.emplace(node.name, format_node_address(node));
        add_refusal(assessment, Health::kDegraded,
                    fmt::format("{} is refused: {}", node.name, status.drives[index].problem),
                    "Correct the configuration file or the device of the node that is wrong, and restart it.");
    }
    // If the array needs the node, another check reports it as down.
    for (const NodeRefusal& refusal : status.refusals) {
        if (!listed_nodes.emplace(refusal.name, refusal.address).second) continue;
        add_refusal(
            assessment, Health::kHealthy,
            fmt::format("{} at {} is refused: {}", refusal.name, refusal.address, refusal.cause),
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
