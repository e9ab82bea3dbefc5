// Controllers that do not serve their share.
#include <fmt/format.h>

#include "admin/health_checks/assessment.h"

namespace vdarray {
namespace {

std::string get_controller_action(const ArrayStatus& status, ControllerState state, const std::string& name) {
    switch (state) {
        case ControllerState::kStandby:
            return status.catalog_shard.owner || status.catalog_shard.problem.empty()
                       ? "Wait. If this lasts, check its links to its peer and the drives, and read its log."
                       : "Wait. It serves once the catalog shard is back.";
        case ControllerState::kDraining:
            return fmt::format("Wait until it is drained, which needs a flush, or run `vdarray controller resume {}`.",
                               name);
        case ControllerState::kDrained:
            return fmt::format("Restart {0} after its maintenance, or run `vdarray controller resume {0}`.", name);
        default:
            return fmt::format("Start {}, or make it reachable if it runs.", name);
    }
}

}  // namespace

void check_controllers(HealthAssessment& assessment) {
    assessment.report.tolerable_controller_failures = 1;
    for (size_t index = 0; index < kControllerCount; ++index) {
        const ControllerState state = assessment.status.controllers[index].state;
        if (state == ControllerState::kUp) continue;
        const std::string& name = assessment.config.controllers[index].name;
        assessment.add_problem(Health::kDegraded, fmt::format("{} is {}", name, get_name(state)),
                               get_controller_action(assessment.status, state, name));
        assessment.report.tolerable_controller_failures = 0;
    }
}

}  // namespace vdarray
