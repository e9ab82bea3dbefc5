// Controllers that do not serve their share.
#include <fmt/format.h>

#include "admin/health_checks/assessment.h"

namespace vdarray {

void check_controllers(HealthAssessment& assessment) {
    assessment.report.tolerable_controller_failures = 1;
    for (size_t index = 0; index < kControllerCount; ++index) {
        const ControllerState state = assessment.status.controllers[index].state;
        if (state == ControllerState::kUp) continue;
        const std::string& name = assessment.config.controllers[index].name;
        std::string action =
            fmt::format("Restart {0} after its maintenance, or run `vdarray controller resume {0}`.", name);
        if (state == ControllerState::kDown) action = fmt::format("Start {}.", name);
        if (state == ControllerState::kStandby) action = "If this lasts, check its links to its peer and the drives.";
        assessment.add_problem(Health::kDegraded, fmt::format("{} is {}", name, get_name(state)), action);
        assessment.report.tolerable_controller_failures = 0;
    }
}

}  // namespace vdarray
