#include "admin/health.h"

#include "admin/health_checks/assessment.h"

namespace vdarray {
namespace {

bool has_waiting_requests(const ArrayStatus& status, VolumeId volume) {
    return std::ranges::any_of(status.controllers, [volume](const ControllerStatus& controller) {
        const auto entry = controller.traffic.ranked_volumes.find(volume);
        return entry != controller.traffic.ranked_volumes.end() && entry->second.waiting_count > 0;
    });
}

// Those whose requests have waited longest come first.
std::vector<std::string> list_stalled_volumes(const Config& config, const ArrayStatus& status) {
    std::vector<std::string> names;
    for (const auto& [id, volume] : status.catalog->volumes) {
        if (volume.is_deleting || volume.shard >= status.shards.size()) continue;
        const ShardStatus& shard = status.shards[volume.shard];
        if (!shard.owner || shard.is_stalled(config.array.failure_timeout) || shard.backpressure >= 1)
            names.insert(has_waiting_requests(status, id) ? names.begin() : names.end(), volume.name);
    }
    return names;
}

}  // namespace

HealthReport assess_health(const Config& config, const ArrayStatus& status) {
    HealthAssessment assessment{config, status, {}};
    HealthReport& report = assessment.report;
    report.drives.resize(status.drives.size());
    // Problems of equal severity are listed in this order.
    check_object_store(assessment);
    check_topology(assessment);
    check_controllers(assessment);
    check_fitness(assessment);
    check_membership(assessment);
    check_redundancy(assessment);
    check_local_disks(assessment);
    check_spares(assessment);
    check_restore(assessment);
    check_replica(assessment);
    check_encryption(assessment);
    check_upgrade(assessment);
    check_capacity(assessment);
    check_catalog_capacity(assessment);
    check_shards(assessment);
    check_flush(assessment);
    check_progress(assessment);
    check_node_placement(assessment);
    check_hosts(assessment);
    check_degraded_volumes(assessment);
    if (!report.problems.empty()) report.health = report.problems.front().health;
    if (report.health == Health::kStalled && status.catalog)
        report.stalled_volumes = list_stalled_volumes(config, status);
    if (report.health == Health::kStalled && report.tolerable_drive_failures == 0)
        report.tolerable_controller_failures = 0;
    report.is_redundant = std::ranges::all_of(report.problems, [](const Problem& problem) {
        return problem.health == Health::kHealthy || problem.action == kCapacityAction;
    });
    return report;
}

bool is_serving(ControllerState state) { return state != ControllerState::kDown && state != ControllerState::kStandby; }

std::string_view get_name(Health health) {
    return std::array{"healthy", "degraded", "stalled"}.at(static_cast<size_t>(health));
}

std::string_view get_name(ControllerState state) {
    constexpr std::array kNames = {"down", "standby", "up", "draining", "drained"};
    const auto index = static_cast<size_t>(state);
    return index < kNames.size() ? kNames[index] : "unknown";
}

}  // namespace vdarray
