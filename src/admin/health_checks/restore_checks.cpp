#include <fmt/format.h>

#include <set>

#include "admin/health_checks/assessment.h"
#include "catalog/lost_map.h"

namespace vdarray {
namespace {

std::string describe_affected_volumes(const ArrayStatus& status, const auto& is_shard_affected) {
    std::vector<std::string> names;
    for (const auto& [id, volume] : status.catalog->volumes) {
        if (!volume.is_deleting && is_shard_affected(status.shards.at(volume.shard))) names.push_back(volume.name);
    }
    return format_volume_names(names);
}

void check_source(HealthAssessment& assessment, const RestoreRecord& restore) {
    if (!restore.needed_source_ids.empty()) {
        assessment.add_problem(
            Health::kDegraded,
            fmt::format("The array still needs the objects of array {:016x}, the source of its restore.",
                        fmt::join(restore.needed_source_ids, ", ")),
            "Keep those objects until the drives have copied them. If data is unreadable, check [restore_source] on "
            "every node; if the source has deleted objects, restore again from a hold.");
    }
    for (const ArrayId source_id : assessment.status.running_source_ids) {
        assessment.add_problem(
            Health::kHealthy,
            fmt::format("Array {:016x}, from before the restore, is running with the same NVMe identifiers. A host "
                        "that connects to both arrays can take them for two paths to one volume.",
                        source_id),
            "Stop the controllers of the array that hosts must not use.");
    }
}

void check_lost_maps(HealthAssessment& assessment, const Catalog& catalog) {
    const std::vector<ShardStatus>& shards = assessment.status.shards;
    std::vector<std::string> names;
    for (const auto& [id, volume] : catalog.volumes) {
        const VolumeId limit = shards.at(volume.shard).lost_map_volume_limit;
        if (!volume.is_deleting && has_lost_map(*catalog.version_tree, volume, limit)) names.push_back(volume.name);
    }
    if (names.empty()) return;
    assessment.add_problem(
        Health::kDegraded,
        fmt::format("These volumes were restored with missing data, and reads of it fail: {}.", fmt::join(names, ", ")),
        "Copy what is readable, or a backup, to new volumes, and delete these with --purge.");
}

void check_original_drive_count(HealthAssessment& assessment) {
    const std::string& problem = assessment.status.catalog_shard.upgrade_problem;
    if (problem.empty()) return;
    assessment.add_problem(Health::kDegraded, problem,
                           "Recover the volumes from a backup that predates the upgrade, or check their contents. Then "
                           "delete that object and the others of its age under its drive group.");
}

// Only a shard whose owner has listed a foreign copy is sure to have one, and to get its own uploaded again.
void check_forks(HealthAssessment& assessment, const Catalog& catalog) {
    const auto is_superseded = [](const ShardStatus& shard) { return shard.redundancy.is_root_copy_superseded; };
    const auto is_fork_running = [](const ShardStatus& shard) { return shard.redundancy.is_fork_running; };
    const ArrayStatus& status = assessment.status;
    std::vector<std::string> prefixes;
    for (const ShardStatus& shard : status.shards) {
        if (is_superseded(shard)) prefixes.push_back(get_shard_roots_prefix(catalog.array_id, kNoHold, shard.shard));
    }
    if (is_superseded(status.catalog_shard))
        prefixes.push_back(get_shard_roots_prefix(catalog.array_id, kNoHold, kCatalogShard));
    for (const RestorePointKey& key : status.catalog_shard.foreign_restore_points)
        prefixes.push_back(format_restore_point_key(key));
    if (!prefixes.empty()) {
        assessment.add_problem(
            Health::kDegraded,
            "a fork of the drives has written to the bucket, and a restore can return its data" +
                describe_affected_volumes(status, is_superseded),
            fmt::format("Stop the fork. Then delete every object under {}; this array uploads its own again.",
                        fmt::join(prefixes, ", ")));
    } else if (std::ranges::any_of(status.shards, is_fork_running)) {
        assessment.add_problem(Health::kDegraded,
                               "a fork of the drives is replacing the bucket beacons, so no space is reclaimed",
                               "Stop the fork. This problem ends about 30 s later.");
    }
}

void check_holds(HealthAssessment& assessment, const Catalog& catalog) {
    for (const auto& [id, hold] : catalog.holds) {
        const auto lacks_objects = [](const DriveStatus& drive) {
            return drive.report.local_disk.absent_object_count + drive.report.local_disk.lost_strip_count > 0;
        };
        if (hold.state == HoldState::kPending && std::ranges::any_of(assessment.status.drives, lacks_objects)) {
            assessment.add_problem(Health::kHealthy,
                                   fmt::format("hold {} is pending until the bucket has every live strip", hold.name),
                                   fmt::format("Wait for the uploads. If data is unreadable, overwrite it, or run "
                                               "`vdarray array release {}` and delete its volumes.",
                                               hold.name));
        }
        const auto is_unaudited = [id](const ShardStatus& shard) {
            return std::ranges::count(shard.holds.unaudited_ids, id) > 0;
        };
        if (is_hold_taken(hold.state) && std::ranges::any_of(assessment.status.shards, is_unaudited)) {
            assessment.add_problem(Health::kDegraded,
                                   fmt::format("new shard owners are checking the objects of hold {}", hold.name),
                                   "Wait. If this lasts, check that the controllers can list and read the bucket.");
        }
        const auto is_damaged = [id](const ShardStatus& shard) {
            return std::ranges::count(shard.holds.damaged_ids, id) > 0;
        };
        if (hold.state == HoldState::kReleasing || std::ranges::none_of(assessment.status.shards, is_damaged)) continue;
        assessment.add_problem(Health::kDegraded,
                               fmt::format("the bucket has lost objects of hold {}{}", hold.name,
                                           describe_affected_volumes(assessment.status, is_damaged)),
                               fmt::format("`vdarray array verify --bucket-only --bucket object_store --array-id "
                                           "{:016x} --hold {}` shows what it can still "
                                           "restore. Put the objects back, or run `vdarray array release {}`.",
                                           catalog.array_id, hold.get_qualified_name(), hold.name));
    }
}

void check_kept_volumes(HealthAssessment& assessment, const Catalog& catalog) {
    const auto volume_count = std::ranges::count_if(
        catalog.volumes, [&](const auto& entry) { return catalog.is_kept_for_hold(entry.second); });
    const auto snapshot_count = std::ranges::count_if(catalog.snapshots.get_entries(), [&](const Snapshot& snapshot) {
        return std::ranges::any_of(snapshot.pending_hold_ids, [&](HoldId id) { return catalog.is_hold_pending(id); });
    });
    for (const auto& [count, noun] : {std::pair(volume_count, "volume"), std::pair(snapshot_count, "snapshot")}) {
        if (count == 0) continue;
        assessment.add_problem(Health::kHealthy,
                               fmt::format("{} deleted {}(s) keep their space for a pending hold", count, noun),
                               "Wait until `vdarray array holds` shows no earlier hold as pending, or release it.");
    }
}

void check_unlisted_holds(HealthAssessment& assessment, const Catalog& catalog) {
    std::set<std::string> prefixes;
    for (const ShardStatus& shard : assessment.status.shards) {
        for (const HoldId id : shard.holds.unlisted_ids) {
            if (!catalog.holds.contains(id)) prefixes.insert(get_roots_prefix(catalog.array_id, id));
        }
    }
    if (prefixes.empty()) return;
    assessment.add_problem(
        Health::kHealthy,
        fmt::format("the bucket still has {} released hold(s), as a backup copy does, and keeps their data",
                    prefixes.size()),
        fmt::format("To free the space of one, delete the objects under its prefix: {}", fmt::join(prefixes, ", ")));
}

}  // namespace

void check_restore(HealthAssessment& assessment) {
    if (!assessment.status.catalog) return;
    const Catalog& catalog = *assessment.status.catalog;
    check_source(assessment, catalog.restore);
    check_lost_maps(assessment, catalog);
    check_original_drive_count(assessment);
    check_forks(assessment, catalog);
    check_holds(assessment, catalog);
    check_kept_volumes(assessment, catalog);
    check_unlisted_holds(assessment, catalog);
}

}  // namespace vdarray
