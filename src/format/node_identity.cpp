#include "format/node_identity.h"

#include "common/mutation.h"
#include "common/units.h"

namespace vdarray {
namespace {

// The timers may differ, so that a rolling restart can change them.
Status check_timers(const NodeIdentity& sender, const NodeIdentity& receiver) {
    if (receiver.failure_timeout / 2 >= sender.heartbeat_interval) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "array.failure_timeout is {} on {}, less than twice array.heartbeat_interval {} on {}",
                      format_duration(receiver.failure_timeout), receiver.name,
                      format_duration(sender.heartbeat_interval), sender.name);
}

Status check_releases(const NodeIdentity& first, const NodeIdentity& second) {
    const FeatureVersion version = std::max(first.feature_version, second.feature_version);
    RETURN_IF_ERROR(check_feature_version(first.name, first.release, version));
    RETURN_IF_ERROR(check_feature_version(second.name, second.release, version));
    if (first.release.min_feature_version <= second.release.max_feature_version &&
        second.release.min_feature_version <= first.release.max_feature_version)
        return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "{} runs vdarray {} and {} runs vdarray {}, which have no feature version in common; run the "
                      "same release on both",
                      first.name, first.release.version, second.name, second.release.version);
}

}  // namespace

std::string format_node_address(const NodeConfig& node) { return fmt::format("{}:{}", node.host, node.admin_port); }

NodeIdentity make_node_identity(const Config& config, ProcessRole role, size_t index, uint64_t process_id) {
    NodeIdentity identity{.role = role,
                          .index = static_cast<uint16_t>(index),
                          .name = "the command line",
                          .process_id = process_id,
                          .array_name = config.array.name,
                          .bucket = config.object_store.bucket,
                          .heartbeat_interval = config.array.heartbeat_interval,
                          .failure_timeout = config.array.failure_timeout,
                          .worker_count = config.controller.worker_count,
                          .reserves_failover_workers = config.controller.reserve_failover_workers,
                          .release = get_program_release()};
    const auto set_node = [&](const NodeConfig& node) {
        identity.name = node.name;
        identity.address = format_node_address(node);
    };
    if (role == ProcessRole::kController) set_node(config.controllers[index]);
    if (role == ProcessRole::kDrive) set_node(config.drives[index]);
    return identity;
}

Status check_compatibility(const NodeIdentity& first, const NodeIdentity& second) {
    if (first.array_id != 0 && second.array_id != 0 && first.array_id != second.array_id &&
        is_rule_enabled(Rule::kRefuseOtherArray)) {
        return make_error(StatusCode::kPermissionDenied, "{} belongs to array {:016x} and {} to array {:016x}",
                          first.name, first.array_id, second.name, second.array_id);
    }
    RETURN_IF_ERROR(check_releases(first, second));
    Status status;
    if (!is_rule_enabled(Rule::kCompareSettings)) return status;
    const auto compare_setting = [&](std::string_view key, auto member) {
        if (first.*member == second.*member) return;
        status.Update(make_error(StatusCode::kFailedPrecondition, "{} is {} on {} and {} on {}", key, first.*member,
                                 first.name, second.*member, second.name));
    };
    compare_setting("array.name", &NodeIdentity::array_name);
    compare_setting("object_store.bucket", &NodeIdentity::bucket);
    if (first.role != ProcessRole::kController || second.role != ProcessRole::kController) return status;
    compare_setting("controller.worker_count", &NodeIdentity::worker_count);
    compare_setting("controller.reserve_failover_workers", &NodeIdentity::reserves_failover_workers);
    status.Update(check_timers(first, second));
    status.Update(check_timers(second, first));
    return status;
}

}  // namespace vdarray
