#include "admin/upgrade.h"

#include <fmt/format.h>

#include <cstring>

#include "controller/control_plane/controller_node.h"
#include "io/async.h"
#include "rpc/node_directory.h"

namespace vdarray {
namespace {

constexpr Duration kFinalizationTimeout = 15s;

bool is_older_release(const Release& first, const Release& second) {
    if (first.max_feature_version != second.max_feature_version)
        return first.max_feature_version < second.max_feature_version;
    return strverscmp(first.version.c_str(), second.version.c_str()) < 0;
}

std::vector<std::pair<std::string, Release>> list_node_releases(const Config& config, const ArrayStatus& status) {
    std::vector<std::pair<std::string, Release>> releases;
    releases.reserve(kControllerCount + status.drives.size());
    for (size_t index = 0; index < kControllerCount; ++index)
        releases.emplace_back(config.controllers[index].name, status.controllers[index].release);
    for (size_t index = 0; index < status.drives.size(); ++index)
        releases.emplace_back(config.drives[index].name, status.drives[index].release);
    // A replaced drive that is down may never return, so it does not delay the finalization.
    for (const SpareStatus& spare : status.spares) {
        if (spare.state != SpareState::kDown || !spare.was_replaced)
            releases.emplace_back(spare.node.name, spare.release);
    }
    return releases;
}

Status check_finalization(const UpgradeProgress& progress, bool is_forced) {
    if (!progress.older_nodes.empty()) {
        return make_error(StatusCode::kFailedPrecondition,
                          "these nodes do not run vdarray {} yet: {}; restart them with it, one at a time",
                          progress.newest_release.version, fmt::join(progress.older_nodes, ", "));
    }
    if (progress.silent_nodes.empty() || !progress.needs_finalization || is_forced) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "these nodes do not respond, so their release is unknown: {}; start them, or use --force, after "
                      "which they can return only with vdarray {} or later",
                      fmt::join(progress.silent_nodes, ", "), progress.newest_release.version);
}

}  // namespace

UpgradeProgress summarize_upgrade(const Config& config, const ArrayStatus& status) {
    const auto releases = list_node_releases(config, status);
    UpgradeProgress progress;
    for (const auto& [name, release] : releases)
        progress.newest_release = std::max(progress.newest_release, release, is_older_release);
    for (const auto& [name, release] : releases) {
        if (release.version.empty()) {
            progress.silent_nodes.push_back(name);
        } else if (is_older_release(release, progress.newest_release)) {
            progress.older_nodes.push_back(name);
        }
    }
    progress.needs_finalization =
        status.catalog && status.catalog->feature_version < progress.newest_release.max_feature_version;
    return progress;
}

Json describe_upgrade(const Config& config, const ArrayStatus& status) {
    const UpgradeProgress progress = summarize_upgrade(config, status);
    return {{"feature_version", status.catalog ? Json(status.catalog->feature_version) : Json()},
            {"is_in_progress", progress.needs_finalization || !progress.older_nodes.empty()},
            {"can_finalize", progress.needs_finalization && check_finalization(progress, /*is_forced=*/false).ok()}};
}

Json describe_release(const Release& release) { return release.version.empty() ? Json() : Json(release.version); }

Task<Result<FeatureVersion>> finalize_upgrade(ControllerNode& node, bool is_forced) {
    const Executor& executor = co_await GetExecutor{};
    const Instant deadline = executor.get_time() + kFinalizationTimeout;
    CO_RETURN_IF_ERROR((co_await node.read_catalog()).status());
    const ArrayStatus status = co_await node.get_status();
    const UpgradeProgress progress = summarize_upgrade(*status.config, status);
    CO_RETURN_IF_ERROR(check_finalization(progress, is_forced));
    const FeatureVersion version = progress.newest_release.max_feature_version;
    CO_RETURN_IF_ERROR(node.get_directory().raise_feature_version(version));
    while (node.get_cached_catalog()->feature_version < version) {
        if (executor.get_time() > deadline) {
            co_return absl::UnavailableError(
                "the finalization has started, so no node may go back; it completes once the array serves, which "
                "`vdarray status` shows");
        }
        co_await node.wait_for_newer_catalog(node.get_cached_catalog()->version);
    }
    co_return version;
}

}  // namespace vdarray
