// Free space.
#include <fmt/format.h>

#include "admin/catalog_edits.h"
#include "admin/health_checks/assessment.h"
#include "controller/pool_status.h"

namespace vdarray {

void check_capacity(HealthAssessment& assessment) {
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

void check_catalog_capacity(HealthAssessment& assessment) {
    constexpr size_t kWarningPercentage = 90;
    if (!assessment.status.catalog) return;
    const size_t percentage = 100 * encode_catalog(*assessment.status.catalog).size() / kMaxProvisionedCatalogSize;
    if (percentage < kWarningPercentage) return;
    assessment.add_problem(
        Health::kHealthy,
        fmt::format("the catalog is {}% full, and takes no new volumes, hosts or grants at 100%", percentage),
        "Revoke grants, or delete hosts or volumes.");
}

}  // namespace vdarray
