// The manifests compared with what the drives and the bucket hold, and the identity of each node's bucket.
#include <fmt/format.h>

#include "admin/health_checks/assessment.h"
#include "admin/redundancy.h"

namespace vdarray {
namespace {

void check_unreadable_data(HealthAssessment& assessment, const RedundancySummary& summary) {
    if (summary.has_unreadable_data) {
        assessment.add_problem(
            Health::kDegraded, "data is unreadable" + format_volume_names(summary.unreadable_volumes),
            "Start any drives that are down. If a copy of the bucket has the objects that the drives' logs name, put "
            "them back. Otherwise overwrite these volumes from a backup, or delete them with --purge. Delete the "
            "snapshots among them, and purge the deleted ones.");
    } else if (summary.unreadable_segment_count > 0) {
        assessment.add_problem(
            Health::kHealthy,
            fmt::format("{} unreadable segments hold no data of any volume", summary.unreadable_segment_count),
            "None. Garbage collection deletes them.");
    }
}

void check_missing_copies(HealthAssessment& assessment, const RedundancySummary& summary) {
    const std::string volumes = format_volume_names(summary.degraded_volumes);
    if (summary.incomplete_segment_count > summary.unreadable_segment_count) {
        assessment.add_problem(
            Health::kDegraded,
            fmt::format("{} strips have no copy on their drive or in the bucket{}", summary.lost_strip_count, volumes),
            "Start any drives that are down, and wipe none. The strips are rebuilt from parity once the other drives "
            "have uploaded theirs.");
    }
    if (summary.absent_root_copy_count > 0) {
        assessment.add_problem(
            Health::kDegraded,
            fmt::format("{} shards have no confirmed root copy in the bucket{}", summary.absent_root_copy_count,
                        volumes),
            "Wait while the controllers upload them. Check their access to the bucket if this lasts.");
    }
    if (summary.absent_object_count > 0) {
        assessment.add_problem(
            Health::kDegraded,
            fmt::format("{} live strips are not in the bucket{}", summary.absent_object_count, volumes),
            "Wait while the drives upload them, and wipe no drive. Unless the array was just restored, stop whatever "
            "deletes objects.");
    }
}

void check_bucket_identity(HealthAssessment& assessment, const RedundancySummary& summary) {
    if (!summary.wrong_bucket_nodes.empty()) {
        assessment.add_problem(
            Health::kDegraded,
            fmt::format("the bucket of {} is not the array's, or is a stale copy of it, so nothing is stored there",
                        fmt::join(summary.wrong_bucket_nodes, ", ")),
            summary.has_verified_drive
                ? "Correct object_store.endpoint and object_store.bucket on these nodes, and restart them."
                : "Correct object_store.endpoint and object_store.bucket, and restart the nodes. To fill "
                  "this bucket from the local disks instead, start every drive and run `vdarray array adopt-bucket`.");
    }
    if (!summary.unverified_bucket_nodes.empty() && !assessment.are_catalog_logs_copies()) {
        assessment.add_problem(Health::kDegraded,
                               fmt::format("the bucket of {} is not yet verified to be the array's",
                                           fmt::join(summary.unverified_bucket_nodes, ", ")),
                               "Wait. If this lasts, check the object_store settings and access of these nodes.");
    }
}

bool is_comparison_pending(const ArrayStatus& status, const ShardRedundancy& shard) {
    return shard.is_pending || std::ranges::any_of(shard.unsynchronized_drives, [&](size_t drive) {
               return drive < status.drives.size() && status.drives[drive].is_responding;
           });
}

}  // namespace

void check_redundancy(HealthAssessment& assessment) {
    const RedundancySummary summary = summarize_redundancy(assessment.config, assessment.status);
    check_unreadable_data(assessment, summary);
    check_bucket_identity(assessment, summary);
    check_missing_copies(assessment, summary);
    std::vector<ShardId> pending_shards;
    for (const ShardStatus& shard : assessment.status.shards) {
        if (is_comparison_pending(assessment.status, shard.redundancy)) pending_shards.push_back(shard.shard);
    }
    if (pending_shards.empty()) return;
    assessment.add_problem(
        Health::kDegraded,
        fmt::format("shards {} are comparing their segments with the drives", fmt::join(pending_shards, ", ")),
        "Wait. If this lasts, check that the controllers reach each drive's bulk_port.");
}

// The owners and the drives report at different times.
void check_degraded_volumes(HealthAssessment& assessment) {
    const auto is_warning = [](const Problem& problem) { return problem.health == Health::kHealthy; };
    if (!std::ranges::all_of(assessment.report.problems, is_warning)) return;
    const RedundancySummary summary = summarize_redundancy(assessment.config, assessment.status);
    if (summary.degraded_volumes.empty()) return;
    assessment.add_problem(
        Health::kDegraded,
        "a strip lacked a copy at the last comparison" + format_volume_names(summary.degraded_volumes),
        "Wait while the drives restore it.");
}

}  // namespace vdarray
