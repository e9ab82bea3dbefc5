// Decides the configuration of a local array. Changes no file and starts no process.
#pragma once

#include <optional>

#include "local/cluster_file.h"
#include "local/ports.h"

namespace vdarray {

struct ClusterOptions {
    std::filesystem::path directory;
    std::optional<std::string> profile;
    std::optional<size_t> drive_count;
    std::optional<uint16_t> base_port;
    std::vector<std::string> settings;  // For apply_setting.
    bool is_https = false;
    std::optional<size_t> spare_count;
    bool adds_replica = false;
};

struct ClusterPlan {
    std::filesystem::path directory;  // Absolute.
    Config config;
    ClusterFile cluster;
    std::vector<FileDescriptor> port_reservations;

    std::filesystem::path get_config_path() const { return directory / kClusterConfigName; }
    bool is_stand_in_https() const;
    std::vector<NodePort> list_node_ports(const ClusterNode& node) const;
    std::vector<ClusterNode*> list_stopped_nodes();
};

// Reads the array in `directory` as it is. The recorded paths are brought up to date, as the directory may have moved.
Result<ClusterPlan> load_cluster_plan(const std::filesystem::path& directory);
// Applies `options` to the array in their directory, or to a new array if that is empty.
Result<ClusterPlan> make_cluster_plan(const ClusterOptions& options);

}  // namespace vdarray
