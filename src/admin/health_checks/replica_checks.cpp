// The second bucket. Its problems are warnings, because the failure budget does not depend on it.
#include <fmt/format.h>

#include "admin/health_checks/assessment.h"
#include "common/units.h"

namespace vdarray {
namespace {

constexpr Duration kClockResolution = 1ms;
constexpr Duration kCopyMargin = 45s;  // With the default settings, the replica is stale after 60 s.

}  // namespace

void check_replica(HealthAssessment& assessment) {
    const std::optional<ReplicaStatus>& replica = assessment.status.catalog_shard.replica;
    if (!replica) return;
    const Config& config = assessment.config;
    HealthReport& report = assessment.report;
    const bool is_idle = replica->is_current && report.is_restore_point_known && report.restore_point_age == 0s;
    report.replica_lag = is_idle ? 0s : std::max<Duration>(replica->lag + kClockResolution, report.restore_point_age);
    report.is_replica_stale = report.replica_lag > config.store.flush_age + config.replica.interval + kCopyMargin;
    const auto add_warning = std::bind_front(&HealthAssessment::add_problem, &assessment, Health::kHealthy);
    if (!replica->copy_error.empty()) {
        add_warning("the replica cannot be updated: " + replica->copy_error,
                    "Check the service, the free space and the keys of [replica]. Copying resumes by itself.");
    }
    for (size_t index = 0; index < kControllerCount; ++index) {
        if (assessment.status.controllers[index].has_replica != false) continue;
        add_warning(fmt::format("{} was started without [replica], so nothing is replicated while it leads",
                                config.controllers[index].name),
                    "Give both controllers the same [replica] in their configuration files, and restart that one.");
    }
    if (report.is_replica_stale) {
        add_warning(replica->point_time_ms == 0
                        ? "the replica has no known restore point"
                        : fmt::format("the replica is stale: a restore from it would lack changes of the last {} s",
                                      report.replica_lag / 1s),
                    replica->remaining_bytes == 0
                        ? "Resolve the other problems."
                        : fmt::format("Wait, or raise the bandwidth to the replica. Up to {} remain to be copied.",
                                      format_approximate_size(replica->remaining_bytes)));
    }
    if (!replica->drive_error.empty()) {
        add_warning(
            replica->drive_error,
            "Check that drive's [replica] and its route to that service. Other drives copy its strips meanwhile.");
    }
    if (!replica->retention_error.empty() && replica->copy_error.empty()) {
        add_warning("expired restore points cannot be removed from the replica: " + replica->retention_error,
                    "Allow the credentials of [replica] to list, get and delete objects. The replica grows meanwhile.");
    }
}

}  // namespace vdarray
