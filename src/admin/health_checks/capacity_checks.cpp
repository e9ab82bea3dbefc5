// Free space, in the pool and in the snapshot table.
#include <fmt/format.h>

#include "admin/health_checks/assessment.h"
#include "controller/pool_status.h"

namespace vdarray {
namespace {

void check_snapshot_schedules(HealthAssessment& assessment) {
    std::vector<std::string> names;
    for (const auto& [name, schedule] : assessment.status.catalog->schedules) {
        if (schedule.is_at_limit) names.push_back(name);
    }
    if (names.empty()) return;
    assessment.add_problem(Health::kHealthy,
                           fmt::format("the limit of snapshots is reached, so {} schedule(s) take none, among them {}",
                                       names.size(), names.front()),
                           "Delete snapshots, or keep fewer in the schedules.");
}

}  // namespace

void check_capacity(HealthAssessment& assessment) {
    if (assessment.status.catalog) check_snapshot_schedules(assessment);
    if (std::ranges::any_of(assessment.status.shards, &ShardStatus::is_full)) {
        assessment.add_problem(Health::kDegraded, "the array is full and refuses writes", kCapacityAction);
        return;
    }
    const PoolSpace pool = make_pool_space(assessment.config, assessment.status);
    if (!is_pool_nearly_full(pool)) return;
    const long percentage = std::lround(100.0 * pool.usage.live_bytes / pool.capacity_bytes);
    const long max_percentage = std::lround(100 * get_max_live_fraction(pool));
    std::string description = fmt::format("the array is {}% full", percentage);
    if (max_percentage > percentage)
        description += fmt::format(", or {}% if the latest writes are new data", max_percentage);
    assessment.add_problem(Health::kHealthy, description, kCapacityAction);
}

}  // namespace vdarray
