// The settings of an array. Every node reads the same TOML file; member `log.device_size` is that key in the file.
#pragma once

#include <string>
#include <vector>

#include "common/types.h"

namespace vdarray {

struct Address {
    std::string host;
    uint16_t port = 0;

    auto operator<=>(const Address&) const = default;
};

struct NodeConfig {
    std::string name;
    std::string host = "127.0.0.1";  // The node listens on this address, and other nodes connect to it.
    uint16_t admin_port = 8440;
    std::vector<int> foreground_cpus;  // One per worker, or one for a drive's log thread. Empty: not pinned.
    std::vector<int> background_cpus;  // Shared by all other threads. Empty: not pinned.
};

struct ControllerNodeConfig : NodeConfig {
    uint16_t nbd_port = 10809;
    uint16_t nvme_port = 4420;
    uint16_t peer_port = 7400;  // Worker `index` also listens on peer_port + 1 + index.
};

struct DriveNodeConfig : NodeConfig {
    uint16_t log_port = 7500;   // Log requests and small reads.
    uint16_t bulk_port = 7501;  // Strip transfers.
    std::string log_path;
    std::string data_directory;
};

struct Config {
    struct Array {
        std::string name = "vdarray";  // Part of the NVMe subsystem NQN.
        uint32_t shard_count = 32;     // Read by `array create` only.
        std::string secret;            // Authenticates nodes to each other. Loaded from array.secret_file.
        Duration heartbeat_interval = 100ms;
        Duration failure_timeout = 1s;
    } array;

    struct Controller {
        uint32_t worker_count = 8;
        uint32_t background_thread_count = 8;
        uint64_t write_buffer_size = 2 * kGiB;  // Per controller, for its own half of the shards.
        uint64_t map_cache_size = 8 * kGiB;     // Per controller, divided among all shards.
    } controller;

    struct Log {
        uint64_t device_size = 16 * kGiB;
        Duration batch_interval = 60us;
    } log;

    struct Drive {
        uint64_t data_capacity = 8000 * kGiB;
    } drive;

    struct Store {
        uint64_t strip_size = 8 * kMiB;
        Duration flush_age = 30s;
    } store;

    struct ObjectStore {
        std::string endpoint;
        std::string bucket;
        std::string region = "us-east-1";
    } object_store;

    struct Io {
        Duration poll_duration = 0us;  // A foreground thread polls for this long after its last event, then sleeps.
    } io;

    std::vector<ControllerNodeConfig> controllers;
    std::vector<DriveNodeConfig> drives;

    size_t get_group_count() const { return drives.size() / kGroupSize; }
};

}  // namespace vdarray
