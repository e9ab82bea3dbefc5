// Controllers that have yielded to their peer.
#include <fmt/format.h>

#include "admin/health_checks/assessment.h"

namespace vdarray {

void check_fitness(HealthAssessment& assessment) {
    for (size_t index = 0; index < kControllerCount; ++index) {
        const ControllerStatus& controller = assessment.status.controllers[index];
        const std::string& name = assessment.config.controllers[index].name;
        const int64_t seconds = std::chrono::ceil<std::chrono::seconds>(controller.failback_delay).count();
        if (controller.fitness == Fitness::kSlow) {
            assessment.add_problem(Health::kDegraded,
                                   fmt::format("{} has yielded because it was much slower than its peer", name),
                                   fmt::format("Check its VM for packet loss, delay, a bandwidth limit or a shortage "
                                               "of CPU. It returns unaided after {} s without them.",
                                               std::max<int64_t>(seconds, 1)));
        }
        if (controller.fitness == Fitness::kRecovering) {
            assessment.add_problem(
                Health::kDegraded,
                fmt::format("{} has recovered from a fault, and gets its shards back in {} s", name, seconds), "Wait.");
        }
        if (controller.fitness == Fitness::kBucketLost && !assessment.report.is_object_store_unavailable) {
            assessment.report.tolerable_controller_failures = 0;
        }
    }
}

}  // namespace vdarray
