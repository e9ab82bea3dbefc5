// Nodes that fail together because they have the same address.
#include <fmt/format.h>

#include "admin/health_checks/assessment.h"

namespace vdarray {

void check_node_placement(HealthAssessment& assessment) {
    const Config& config = assessment.config;
    const auto is_on_first_host = [&](const NodeConfig& node) { return node.host == config.controllers[0].host; };
    const bool are_controllers_together = std::ranges::all_of(config.controllers, is_on_first_host);
    // An array on one machine is for tests only.
    if (are_controllers_together && std::ranges::all_of(config.drives, is_on_first_host)) return;

    const auto add_warning = [&](const std::string& nodes, const std::string& host) {
        if (host.starts_with("127.")) return;
        assessment.add_problem(Health::kHealthy,
                               fmt::format("{} run on {}, whose failure would exceed the failure budget", nodes, host),
                               "Move them to separate machines, one at a time.");
    };
    if (are_controllers_together) add_warning("both controllers", config.controllers[0].host);
    std::map<std::pair<size_t, std::string>, size_t> drive_counts;
    for (size_t index = 0; index < config.drives.size(); ++index)
        ++drive_counts[{index / kDriveGroupSize, config.drives[index].host}];
    for (const auto& [location, count] : drive_counts) {
        const auto& [drive_group, host] = location;
        if (count > kDriveGroupSize - kFenceQuorum)
            add_warning(fmt::format("{} drives of drive group {}", count, drive_group), host);
    }
}

}  // namespace vdarray
