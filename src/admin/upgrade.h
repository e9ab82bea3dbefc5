// The progress of a rolling upgrade, and its finalization. See docs/upgrades.md.
#pragma once

#include "admin/json.h"
#include "controller/array_status.h"

namespace vdarray {

class ControllerNode;

struct UpgradeProgress {
    Release newest_release;                 // Among the nodes that respond.
    std::vector<std::string> older_nodes;   // They run another release.
    std::vector<std::string> silent_nodes;  // Their release is unknown.
    bool needs_finalization = false;        // `newest_release` has a higher feature version than the array.
};

UpgradeProgress summarize_upgrade(const Config& config, const ArrayStatus& status);
// The `upgrade` member of the status.
Json describe_upgrade(const Config& config, const ArrayStatus& status);
// The `version` member of a node in the status.
Json describe_release(const Release& release);

// Raises the array's feature version to that of its nodes, and returns it once the catalog has it. kFailedPrecondition
// means that nothing has changed. `is_forced` ignores the nodes that do not respond.
Task<Result<FeatureVersion>> finalize_upgrade(ControllerNode& node, bool is_forced);

}  // namespace vdarray
