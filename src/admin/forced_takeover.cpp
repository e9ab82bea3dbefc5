#include "admin/forced_takeover.h"

#include "admin/health.h"
#include "common/error_code.h"

namespace vdarray {

// The command lasts for some seconds, so it would otherwise apply to a failure that has not happened yet.
Result<ForceTakeover> plan_forced_takeover(const ArrayStatus& status, bool may_drop_later_writes) {
    const HealthReport report = assess_health(*status.config, status);
    if (!report.can_force_takeover) {
        const Status error =
            make_error(StatusCode::kFailedPrecondition,
                       "a forced takeover would bring no shard back; `vdarray status` shows the next action");
        return report.health == Health::kStalled ? error : mark_already_applied(error);
    }
    if (!may_drop_later_writes && report.forceable_causes == std::set{OutageCause::kLaterWrites})
        return make_later_writes_error();
    return ForceTakeover{.accepts_copied_logs = report.needs_copied_logs,
                         .may_drop_later_writes = may_drop_later_writes};
}

Status make_later_writes_error() {
    return absl::FailedPreconditionError(
        "a shard stays offline, because the intact writes after its lost record cannot be kept; to give them up too, "
        "add --drop-later-writes (drop_later_writes in the API)");
}

}  // namespace vdarray
