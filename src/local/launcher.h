// Runs an array on this machine, with one process per node. Calls on one directory are serialized by a lock.
#pragma once

#include "local/cluster_plan.h"

namespace vdarray {

// Creates the array if the directory is empty or absent, starts the nodes that are not running, and returns once the
// array serves I/O. Can be repeated after an interruption.
Result<ClusterPlan> start_cluster(const ClusterOptions& options);
// Returns once the node listens. `is_wiped` first deletes a drive's log device and strip files.
Status start_cluster_node(const std::filesystem::path& directory, const std::string& name, bool is_wiped);
Status stop_cluster_node(const std::filesystem::path& directory, const std::string& name);
Status stop_cluster(const std::filesystem::path& directory);

}  // namespace vdarray
