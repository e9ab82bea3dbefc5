// The settings of an array. Every node reads the same TOML file; member `log.device_size` is that key in the file.
// common/config_table.cpp describes each key and its range. An absent value is "auto"; see io/node_defaults.h.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "common/types.h"

namespace vdarray {

constexpr size_t kMaxDriveCount = 32 * kDriveGroupSize;

using EncryptionKey = std::array<uint8_t, 32>;
using KeyList = std::vector<EncryptionKey>;

inline bool is_loopback_host(const std::string& host) {
    return host.starts_with("127.") || host == "localhost" || host == "::1";
}

// True for a `host` by which other machines cannot reach a node.
inline bool is_local_host(const std::string& host) {
    return is_loopback_host(host) || host == "0.0.0.0" || host == "::";
}

struct Address {
    std::string host;
    uint16_t port = 0;

    auto operator<=>(const Address&) const = default;
};

struct NodeConfig {
    std::string name;
    std::string host = "127.0.0.1";  // The node listens on this address, and other nodes connect to it.
    uint16_t admin_port = 8440;
    std::vector<int> foreground_cpus;  // One per worker, or one for a drive's log thread. Empty: automatic.
    std::vector<int> background_cpus;  // Shared by all other threads. Empty: automatic.
};

struct ControllerNodeConfig : NodeConfig {
    uint16_t nbd_port = 10809;
    uint16_t nvme_port = 4420;
    uint16_t peer_port = 7400;  // Worker `index` also listens on peer_port + 1 + index.

    VDARRAY_FIELDS(name, host, admin_port, nbd_port, nvme_port, peer_port)  // What other nodes need.
};

struct DriveNodeConfig : NodeConfig {
    uint16_t log_port = 7500;   // Log requests and small reads.
    uint16_t bulk_port = 7501;  // Strip transfers.
    std::string log_path;
    std::string data_directory;

    VDARRAY_FIELDS(name, host, admin_port, log_port, bulk_port)  // What other nodes need.
};

struct Config {
    struct Array {
        std::string name = "vdarray";  // Part of the NVMe subsystem NQN.
        uint32_t shard_count = 32;     // Read by `array create` only.
        std::string secret;            // Authenticates nodes to each other. Loaded from array.secret_file.
        std::string secret_file;
        Duration heartbeat_interval = 100ms;
        Duration failure_timeout = 1s;
    } array;

    struct Admin {
        std::string token_file;
        std::string tls_certificate_file;
        std::string tls_key_file;
        bool allow_plaintext = false;
    } admin;

    // Each lifts one of the AccessRules in catalog/catalog.h.
    struct Hosts {
        bool allow_unauthenticated = false;
        bool allow_unrestricted_loopback = false;
    } hosts;

    struct Nbd {
        std::string tls_certificate_file;
        std::string tls_key_file;
        std::string tls_client_ca_file;
        bool require_tls = false;
    } nbd;

    struct Encryption {
        std::string key_file;
        std::string key_command;  // Prints what key_file would contain.
        KeyList keys;             // Loaded from one of them, except by drives.
        bool allow_plaintext = false;

        bool is_enabled() const { return !key_file.empty() || !key_command.empty(); }
    } encryption;

    struct Controller {
        uint32_t worker_count = 8;
        std::optional<uint32_t> append_thread_count;  // Per set of workers. See journal/shared-log-stream.md.
        // Halves the log messages and the workers' capacity while both controllers are up, and keeps both when one
        // fails. See journal/write-path-speed.md.
        bool reserve_failover_workers = true;
        uint32_t balance_threshold = 10000;  // Requests per second on one worker. 0: shards never move for load.
        std::optional<uint32_t> background_thread_count;
        uint32_t nvme_queue_count = 16;
        uint64_t write_buffer_size = 2 * kGiB;  // Per controller, for its own half of the shards.
        uint64_t map_cache_size = 8 * kGiB;     // Per controller, divided among all shards.
        uint64_t memory_bytes = 0;  // Of this controller's machine or container. Detected, and not a key. 0: unknown.
    } controller;

    struct Log {
        uint64_t device_size = 16 * kGiB;
        Duration batch_interval = 120us;
        // Lets a benchmark on several machines keep its logs in memory. Off, because a power failure then loses
        // acknowledged writes. See journal/enforced-caveats.md.
        bool allow_volatile_device = false;
        bool allow_unknown_device = false;
    } log;

    struct Drive {
        uint64_t data_capacity = 7'000'000'000'000;  // Fits an 8 TB disk with its file system's overhead.
        uint64_t refill_min_rate = 750 * kMiB;       // Bytes per second.
        uint64_t refill_max_rate = 1500 * kMiB;
        Duration append_latency_target = 600us;
        Duration scrub_interval = 168h;
        Duration spare_timeout = 10min;  // Longer than the reboot of a VM.
    } drive;

    struct Store {
        static const uint64_t kDefaultStripSize;
        static const uint32_t kDefaultSegmentWidth;

        uint64_t strip_size = kDefaultStripSize;
        uint32_t segment_width = kDefaultSegmentWidth;
        Duration flush_age = 5s;
        uint64_t collection_step_size = 8 * kGiB;
    } store;

    struct ObjectStore {
        std::string endpoint;
        std::string bucket;
        std::string region = "us-east-1";
        std::string credentials_file;        // In the format of ~/.aws/credentials. Empty: the AWS_* variables.
        std::string ca_file;                 // Empty: the system's certificate authorities.
        std::string server_side_encryption;  // Empty, "AES256" or "aws:kms".
        std::string kms_key_id;              // Empty: the bucket's default key.
        Duration request_timeout = 15s;
        // Alternatives to credentials_file. The endpoints have no default, so only a configured service is contacted.
        std::string credential_process;
        std::string instance_metadata_endpoint;
        std::string web_identity_token_file;
        std::string role_arn;
        std::string sts_endpoint;
    } object_store;

    // Where a restore reads its source. An empty member has the value that it has in `object_store`.
    struct RestoreSource {
        std::string endpoint;
        std::string bucket;
        std::string region;
        std::string credentials_file;
        std::string ca_file;
    } restore_source;

    // The second bucket. It inherits nothing from `object_store`. See docs/disaster-recovery.md.
    struct Replica : ObjectStore {
        Duration interval = 10s;
        Duration retention = 24h;
        uint64_t pin_limit = 1024 * kGiB;

        bool is_enabled() const { return !endpoint.empty(); }
    } replica;

    struct Io {
        std::optional<Duration> poll_duration;  // A foreground thread polls for this long after its last event.
        bool yield_when_idle = false;           // For polling threads that share a CPU.
    } io;

    // Claimed at start-up, so that the data path takes no page faults. See journal/preallocation.md.
    struct Preallocation {
        std::optional<uint64_t> controller_memory;
        std::optional<uint64_t> drive_memory;
        uint64_t local_disk = 0;
        uint64_t bucket = 0;  // For the object store stand-in.
    } preallocation;

    // Device models and faults, for benchmarks and tests. Zero disables each.
    struct Injection {
        Duration log_latency = 0us;
        Duration log_jitter = 0us;  // The mean of an exponential delay that is added to log_latency.
        double log_stall_probability = 0;
        Duration log_stall_duration = 0us;
        uint32_t log_queue_depth = 0;
        uint64_t log_bandwidth = 0;  // Bytes per second.
        uint32_t log_iops = 0;
        std::string slow_drive;  // The name of a drive whose log writes take slow_drive_latency longer.
        Duration slow_drive_latency = 20ms;
        uint32_t flush_block_count = 0;  // Gives a small array the strip count of a large one.

        // These apply to the object store stand-in.
        Duration object_latency = 0us;
        Duration object_jitter = 0us;
        double object_stall_probability = 0;
        Duration object_stall_duration = 0us;
        uint64_t object_bandwidth = 0;                // Bytes per second and connection.
        double object_error_probability = 0;          // A request is answered with 503.
        double object_timeout_probability = 0;        // A request is never answered.
        double object_lost_reply_probability = 0;     // A PUT or DELETE is applied, then its connection is closed.
        double object_truncation_probability = 0;     // A response body ends halfway.
        double object_listing_error_probability = 0;  // A listing is answered with 500.
        uint32_t object_page_size = 1000;             // The most keys in a page of a listing.
        uint32_t upload_wait_controller_mask = 0;     // Bit N: controller N commits no local checkpoints.
    } injection;

    std::vector<ControllerNodeConfig> controllers;
    std::vector<DriveNodeConfig> drives;
    std::vector<DriveNodeConfig> spares;

    // `index` counts the drives, then the spares.
    const DriveNodeConfig& get_drive_node(size_t index) const {
        return index < drives.size() ? drives[index] : spares[index - drives.size()];
    }
    DriveNodeConfig& get_drive_node(size_t index) {
        return index < drives.size() ? drives[index] : spares[index - drives.size()];
    }

    // Returns nothing if every member of `restore_source` is empty.
    std::optional<ObjectStore> get_source_object_store() const {
        std::optional<ObjectStore> source;
        const auto apply_value = [&](std::string ObjectStore::* member, const std::string& value) {
            if (!value.empty()) (source ? *source : source.emplace(object_store)).*member = value;
        };
        apply_value(&ObjectStore::endpoint, restore_source.endpoint);
        apply_value(&ObjectStore::bucket, restore_source.bucket);
        apply_value(&ObjectStore::region, restore_source.region);
        apply_value(&ObjectStore::credentials_file, restore_source.credentials_file);
        apply_value(&ObjectStore::ca_file, restore_source.ca_file);
        if (!restore_source.credentials_file.empty()) {
            source->credential_process = source->instance_metadata_endpoint = "";
            source->web_identity_token_file = source->role_arn = source->sts_endpoint = "";
        }
        return source;
    }

    size_t get_drive_group_count() const { return drives.size() / kDriveGroupSize; }
    // The bytes of data that one drive group holds, without parity.
    uint64_t get_drive_group_capacity() const { return drive.data_capacity * kNarrowDataStripCount; }
};

// Calls `visitor` with each controller, then each drive, then each spare.
void visit_nodes(auto& config, auto&& visitor) {
    for (auto& node : config.controllers) visitor(node);
    for (auto& node : config.drives) visitor(node);
    for (auto& node : config.spares) visitor(node);
}

// True if every node is on loopback. A node on a wildcard address accepts connections from other machines.
inline bool is_local_array(const Config& config) {
    bool is_local = true;
    visit_nodes(config, [&](const NodeConfig& node) { is_local &= is_loopback_host(node.host); });
    return is_local;
}

}  // namespace vdarray
