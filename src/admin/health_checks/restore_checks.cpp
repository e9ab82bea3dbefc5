#include <fmt/format.h>

#include "admin/health_checks/assessment.h"

namespace vdarray {
namespace {

void check_source(HealthAssessment& assessment, const RestoreRecord& restore) {
    if (!restore.needed_source_ids.empty()) {
        assessment.add_problem(
            Health::kDegraded,
            fmt::format("The array still needs the objects of array {:016x}, the source of its restore.",
                        fmt::join(restore.needed_source_ids, ", ")),
            "Keep those objects until the drives have copied them. If data is unreadable, check [restore_source] on "
            "every node; if the source has deleted objects, restore again from a hold.");
    }
    if (assessment.status.is_restore_source_running) {
        assessment.add_problem(
            Health::kHealthy,
            fmt::format("Array {:016x}, the source of the restore, is running with the same NVMe identifiers. A host "
                        "that connects to both arrays can take them for two paths to one volume.",
                        restore.source_id),
            "Stop the controllers of the array that hosts must not use.");
    }
}

void check_lost_maps(HealthAssessment& assessment, const Catalog& catalog) {
    const std::vector<ShardStatus>& shards = assessment.status.shards;
    std::vector<std::string> names;
    for (const auto& [id, volume] : catalog.volumes) {
        if (!volume.is_deleting && id < shards.at(volume.shard).lost_map_volume_limit) names.push_back(volume.name);
    }
    if (names.empty()) return;
    assessment.add_problem(
        Health::kDegraded,
        fmt::format("These volumes were restored with missing data, and reads of it fail: {}.", fmt::join(names, ", ")),
        "Copy what is readable, or a backup, to new volumes, and delete these.");
}

void check_holds(HealthAssessment& assessment, const Catalog& catalog) {
    for (const auto& [id, hold] : catalog.holds) {
        const auto is_damaged = [id](const ShardStatus& shard) {
            return std::ranges::count(shard.holds.damaged_ids, id) > 0;
        };
        if (hold.state == HoldState::kReleasing || std::ranges::none_of(assessment.status.shards, is_damaged)) continue;
        assessment.add_problem(Health::kDegraded, fmt::format("The bucket has lost objects of hold {}.", hold.name),
                               fmt::format("Put them back, or run `vdarray array release {}`.", hold.name));
    }
}

}  // namespace

void check_restore(HealthAssessment& assessment) {
    if (!assessment.status.catalog) return;
    const Catalog& catalog = *assessment.status.catalog;
    check_source(assessment, catalog.restore);
    check_lost_maps(assessment, catalog);
    check_holds(assessment, catalog);
}

}  // namespace vdarray
