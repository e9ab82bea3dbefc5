// Free space, in the pool, under quotas and in the snapshot table.
#include <fmt/format.h>

#include "admin/health_checks/assessment.h"
#include "catalog/catalog_size.h"
#include "catalog/space_limits.h"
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

void check_space_limits(HealthAssessment& assessment) {
    constexpr double kWarningFraction = 0.9;
    const Catalog& catalog = *assessment.status.catalog;
    const uint64_t capacity_bytes = make_pool_space(assessment.config, assessment.status).capacity_bytes;
    const auto find_volumes = [&](double fraction) {
        return find_full_volumes(
            catalog, capacity_bytes, assessment.status.unix_time_ms,
            [&](const Volume& volume) -> uint64_t { return get_used_bytes(assessment.status, volume) / fraction; });
    };
    const auto add_warning = [&](const std::vector<VolumeId>& ids, const char* description, const char* action) {
        std::vector<std::string> names(ids.size());
        std::ranges::transform(ids, names.begin(), [&](VolumeId id) { return catalog.volumes.at(id).name; });
        if (!names.empty()) assessment.add_problem(Health::kHealthy, description + format_volume_names(names), action);
    };
    const FullVolumes full_volumes = find_volumes(1);
    std::vector<VolumeId> nearly_full_volumes;
    std::ranges::set_difference(find_volumes(kWarningFraction).at_quota, full_volumes.at_quota,
                                std::back_inserter(nearly_full_volumes));
    const char* quota_action = "Discard data, delete snapshots, or raise the quota with `vdarray volume limit`.";
    add_warning(full_volumes.at_quota, "writes fail because a quota is reached", quota_action);
    add_warning(nearly_full_volumes, "over 90% of a quota is used", quota_action);
    add_warning(full_volumes.without_reservation, "writes fail because the free space is reserved for other volumes",
                "Free space, add drives, or lower a reservation with `vdarray volume limit`.");
}

void check_lowered_capacity(HealthAssessment& assessment) {
    const Catalog& catalog = *assessment.status.catalog;
    const PoolSpace pool = make_pool_space(assessment.config, assessment.status);
    if (catalog.recoverable_volumes.empty() || !is_pool_full(pool) ||
        !get_drive_capacity(assessment.status.drives).is_complete ||
        !is_capacity_lowered(catalog, assessment.status.drives, pool))
        return;
    assessment.add_problem(Health::kDegraded,
                           "drive.data_capacity was lowered, so deleted volumes are not purged early, and writes wait",
                           "Correct drive.data_capacity and restart those drives, or run `vdarray volume purge`.");
}

// The session of a client that was killed outlasts its volume or snapshot, and only an operator can remove it.
void check_session_count(HealthAssessment& assessment) {
    constexpr size_t kMaxExcessCount = 1000;
    const Catalog& catalog = *assessment.status.catalog;
    const size_t export_name_count = 2 * (catalog.volumes.size() + catalog.snapshots.get_member_count());
    if (catalog.nbd_sessions.size() <= export_name_count + kMaxExcessCount) return;
    assessment.add_problem(
        Health::kHealthy,
        fmt::format(
            "over {} outdated NBD sessions use space in the catalog, which refuses new sessions when it is full",
            kMaxExcessCount),
        "List them with `vdarray host sessions`, and run `vdarray host clear-sessions` for clients that have stopped.");
}

}  // namespace

void check_capacity(HealthAssessment& assessment) {
    if (assessment.status.catalog) {
        check_snapshot_schedules(assessment);
        check_space_limits(assessment);
        check_lowered_capacity(assessment);
    }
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
    check_session_count(assessment);
    const size_t percentage = 100 * compute_provisioned_size(*assessment.status.catalog) / kMaxProvisionedCatalogSize;
    if (percentage < kWarningPercentage) return;
    assessment.add_problem(
        Health::kHealthy,
        fmt::format("the catalog is {}% full, and takes no new volumes, hosts or grants at 100%", percentage),
        "Revoke grants, delete hosts or snapshots, or purge volumes.");
}

}  // namespace vdarray
