// An upgrade that is unfinished. It leaves the whole failure budget, so it is only a warning.
#include <fmt/format.h>

#include "admin/health_checks/assessment.h"
#include "admin/upgrade.h"

namespace vdarray {

void check_upgrade(HealthAssessment& assessment) {
    const UpgradeProgress progress = summarize_upgrade(assessment.config, assessment.status);
    const std::string& version = progress.newest_release.version;
    if (!progress.older_nodes.empty()) {
        assessment.add_problem(
            Health::kHealthy,
            fmt::format("some nodes run vdarray {}, and these run an older release: {}", version,
                        fmt::join(progress.older_nodes, ", ")),
            fmt::format("Restart them with {}, one at a time. To go back, restart the others with the older release.",
                        version));
    } else if (progress.needs_finalization) {
        assessment.add_problem(
            Health::kHealthy,
            fmt::format("the upgrade to vdarray {} is not finalized, so its new formats are not in use", version),
            fmt::format("Once {}you no longer need to go back, run `vdarray array upgrade finalize`.",
                        progress.silent_nodes.empty() ? "" : "every node runs it, and "));
    }
}

}  // namespace vdarray
