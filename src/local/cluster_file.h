// DIR/cluster.json: the processes of a local array.
#pragma once

#include <filesystem>
#include <vector>

#include "common/status.h"
#include "common/types.h"

namespace vdarray {

enum class NodeRole { kController, kDrive, kObjectStore };

// Identifies a process even after its pid has been reused.
struct ProcessId {
    int pid = 0;             // 0: never started.
    std::string start_time;  // The kernel's boot id and the process's start time in clock ticks.
};

struct ClusterNode {
    std::string name;
    NodeRole role = NodeRole::kController;
    ProcessId process;
    uint16_t admin_port = 0;     // Controllers and drives.
    uint16_t nbd_port = 0;       // Controllers.
    uint16_t nvme_port = 0;      // Controllers.
    uint16_t s3_port = 0;        // The object store.
    int drive_group = 0;         // Drives, as the configuration file lists them. -1 for a spare.
    std::string log_path;        // Drives.
    std::string data_directory;  // Drives and the object store.
};

struct ClusterFile {
    std::string profile;
    bool is_array_created = false;   // False until the first `cluster up` has formatted the drives.
    bool has_fixed_ports = false;    // --base-port was given, so the array never moves to other ports by itself.
    std::vector<int> cpus;           // The affinity mask for which the nodes' CPUs were chosen.
    std::vector<int> client_cpus;    // Left free for a load generator. Empty if nodes are not pinned.
    std::vector<ClusterNode> nodes;  // The controllers, the drives, the spares, then the stand-ins.
};

constexpr const char* kObjectStoreName = "object-store";
constexpr const char* kReplicaStoreName = "replica-store";

// The other files of a local array.
constexpr std::string_view kClusterFileName = "cluster.json";
constexpr std::string_view kClusterConfigName = "vdarray.toml";
constexpr std::string_view kClusterLogDirectoryName = "logs";
constexpr std::string_view kStandInCertificateName = "object-store.pem";
constexpr std::string_view kStandInKeyName = "object-store.key";

Result<ClusterFile> read_cluster_file(const std::filesystem::path& directory);
Status write_cluster_file(const std::filesystem::path& directory, const ClusterFile& cluster);

}  // namespace vdarray
