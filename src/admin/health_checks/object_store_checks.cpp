// Each node's access to the bucket, and the age of the restore point.
#include <fmt/format.h>

#include "admin/health_checks/assessment.h"
#include "admin/stall_estimate.h"

namespace vdarray {
namespace {

// Beyond store.flush_age, for the flush itself and the upload of the manifest.
constexpr Duration kRestorePointMargin = 5s;
// What docs/guarantees.md promises with the default settings. A shorter store.flush_age does not lower the limit.
constexpr Duration kMinStaleAge = 10s;

struct NodeAccess {
    std::string_view name;
    const ObjectStoreStatus& status;
    BucketIdentity bucket_identity;
};

std::vector<NodeAccess> list_responding_nodes(const Config& config, const ArrayStatus& status) {
    std::vector<NodeAccess> nodes;
    nodes.reserve(kControllerCount + status.drives.size());
    for (size_t index = 0; index < kControllerCount; ++index)
        nodes.push_back({config.controllers[index].name, status.controllers[index].object_store,
                         status.controllers[index].bucket_identity});
    for (size_t index = 0; index < status.drives.size(); ++index) {
        if (status.drives[index].is_responding)
            nodes.push_back({config.drives[index].name, status.drives[index].report.object_store,
                             status.drives[index].report.local_disk.bucket_identity});
    }
    return nodes;
}

bool is_unavailable(const ArrayStatus& status) {
    const auto has_lost_access = [](const ControllerStatus& node) {
        return node.object_store.access == BucketAccess::kLost;
    };
    return std::ranges::any_of(status.controllers, has_lost_access) &&
           std::ranges::all_of(status.controllers, [&](const ControllerStatus& node) {
               return !is_serving(node.state) || has_lost_access(node);
           });
}

std::string describe_outage(const HealthAssessment& assessment) {
    const std::optional<uint64_t> seconds = estimate_seconds_until_stall(assessment.config, assessment.status);
    if (!seconds) return "the object store is unavailable: ";
    return fmt::format("the object store is unavailable, and at their current rate writes stall in {} s: ", *seconds);
}

void check_access(HealthAssessment& assessment, const std::vector<NodeAccess>& nodes) {
    assessment.report.is_object_store_unavailable = is_unavailable(assessment.status);
    std::vector<std::string_view> names;
    std::string_view first_error;
    bool has_wrong_bucket = false;  // A node reads its endpoint only when it starts.
    for (const NodeAccess& node : nodes) {
        if (node.status.error.empty()) continue;
        if (names.empty()) first_error = node.status.error;
        names.push_back(node.name);
        has_wrong_bucket |= node.bucket_identity == BucketIdentity::kMismatched;
    }
    if (names.empty()) return;
    if (names.size() == nodes.size()) names = {"every node"};
    const Config::ObjectStore& settings = assessment.config.object_store;
    assessment.add_problem(
        Health::kDegraded,
        fmt::format("{}requests fail on {}: {}",
                    assessment.report.is_object_store_unavailable ? describe_outage(assessment) : "object store ",
                    fmt::join(names, ", "), first_error),
        fmt::format("Check the object store at {}, the path to it, and the credentials, permissions and quota for "
                    "bucket {}.{}",
                    settings.endpoint, settings.bucket, has_wrong_bucket ? "" : " Recovery needs no restart."));
}

void check_bucket_settings(HealthAssessment& assessment, const std::vector<NodeAccess>& nodes) {
    const auto& controllers = assessment.status.controllers;
    const std::string& bucket = assessment.config.object_store.bucket;
    if (std::ranges::any_of(nodes, [](const NodeAccess& node) { return node.status.has_expiration_rule; })) {
        assessment.add_problem(Health::kDegraded,
                               fmt::format("a lifecycle rule of bucket {} will delete the array's objects", bucket),
                               "Remove the rule.");
    }
    if (std::ranges::any_of(controllers, &ObjectStoreStatus::has_versioning, &ControllerStatus::object_store)) {
        assessment.add_problem(
            Health::kHealthy, fmt::format("bucket {} has versioning, so deleted objects keep using space", bucket),
            "Suspend versioning, or let a lifecycle rule remove noncurrent versions and delete markers.");
    }
}

void check_restore_point(HealthAssessment& assessment) {
    HealthReport& report = assessment.report;
    report.restore_point_age = assessment.status.catalog_shard.restore_point_age;
    for (const ShardStatus& shard : assessment.status.shards)
        report.restore_point_age = std::max(report.restore_point_age, shard.restore_point_age);
    const auto has_known_age = [](const ShardStatus& shard) { return shard.owner || shard.restore_point_age > 0s; };
    report.is_restore_point_known = has_known_age(assessment.status.catalog_shard) &&
                                    !assessment.status.shards.empty() &&
                                    std::ranges::all_of(assessment.status.shards, has_known_age);
    // A restore point for a catalog change waits for the flush of earlier writes.
    const bool needs_flush = std::ranges::any_of(assessment.status.shards,
                                                 [](const ShardStatus& shard) { return shard.restore_point_age > 0s; });
    const Duration flush_age = needs_flush ? assessment.config.store.flush_age : 0s;
    report.is_restore_point_stale = report.restore_point_age > std::max(kMinStaleAge, flush_age + kRestorePointMargin);
    if (!report.is_restore_point_stale) return;
    assessment.add_problem(
        Health::kDegraded,
        fmt::format("the restore point is stale: a restore would lack changes of the last {} s",
                    report.restore_point_age / 1s),
        "Resolve the other problems, check the latency of the bucket, or reduce the write load. Until then the log "
        "devices hold the only copies.");
}

}  // namespace

void check_object_store(HealthAssessment& assessment) {
    const std::vector<NodeAccess> nodes = list_responding_nodes(assessment.config, assessment.status);
    if (!assessment.are_catalog_logs_copies()) check_access(assessment, nodes);
    check_bucket_settings(assessment, nodes);
    check_restore_point(assessment);
}

}  // namespace vdarray
