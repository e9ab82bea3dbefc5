// The spares that are left, and what keeps them from replacing a drive.
#include <fmt/format.h>

#include "admin/health_checks/assessment.h"
#include "common/units.h"
#include "controller/spare_plan.h"

namespace vdarray {

void check_spares(HealthAssessment& assessment) {
    const ArrayStatus& status = assessment.status;
    for (const SpareStatus& spare : status.spares) {
        if (spare.state != SpareState::kFaulty) continue;
        assessment.add_problem(Health::kHealthy,
                               fmt::format("{} cannot serve as a spare: {}", spare.node.name, spare.problem),
                               "Repair or replace that node.");
    }
    if (status.remaining_maintenance_duration > 0s) {
        assessment.add_problem(
            Health::kHealthy,
            fmt::format(
                "maintenance is announced, so no spare replaces a drive for another {}",
                format_duration(std::chrono::ceil<std::chrono::minutes>(status.remaining_maintenance_duration))),
            "When it is complete, run `vdarray array maintenance end`.");
    }
    if (!status.spares.empty() && count_available_spares(status) == 0) {
        assessment.add_problem(
            Health::kHealthy, "no spare is left",
            "Start a spare or a replaced drive that is down, or add a [[spares]] table and start that node.");
    }
}

std::string describe_spare_action(const HealthAssessment& assessment, size_t drive) {
    if (assessment.status.spares.empty()) return "";
    const std::string obstacle = find_spare_obstacle(assessment.status, drive);
    if (!obstacle.empty()) return fmt::format(" No spare replaces it: {}.", obstacle);
    return fmt::format(" Otherwise a spare replaces it after drive.spare_timeout={} and a flush.",
                       format_duration(assessment.config.drive.spare_timeout));
}

}  // namespace vdarray
