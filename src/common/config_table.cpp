#include "common/config_table.h"

namespace vdarray {
namespace {

constexpr uint64_t kTiB = 1024 * kGiB;

ConfigKey bind_port(std::string name, uint16_t& port, std::string description) {
    return bind_number(std::move(name), port, 1, UINT16_MAX, std::move(description));
}

ConfigKey bind_probability(std::string name, double& probability, std::string description) {
    return bind_number(std::move(name), probability, 0, 1, std::move(description));
}

void append_keys(std::vector<ConfigKey>& keys, const std::vector<ConfigKey>& added_keys) {
    keys.insert(keys.end(), added_keys.begin(), added_keys.end());
}

std::vector<ConfigKey> bind_object_store_keys(const std::string& table, Config::ObjectStore& settings) {
    return {
        bind_text(table + ".endpoint", settings.endpoint, "URL of the S3 service. Required."),
        bind_text(table + ".bucket", settings.bucket, "Name of an existing bucket. Required."),
        bind_text(table + ".region", settings.region, "Region for request signatures."),
        bind_text(table + ".credentials_file", settings.credentials_file,
                  "File in the format of ~/.aws/credentials. Empty: the AWS_* environment variables."),
        bind_text(table + ".credential_process", settings.credential_process,
                  "Shell command that prints credentials as JSON, as for the AWS CLI's credential_process."),
        bind_text(table + ".instance_metadata_endpoint", settings.instance_metadata_endpoint,
                  "URL of the EC2 instance metadata service. Setting it selects the instance role's credentials."),
        bind_text(table + ".web_identity_token_file", settings.web_identity_token_file,
                  "File with an OpenID Connect token that is exchanged for credentials."),
        bind_text(table + ".role_arn", settings.role_arn, "Role that the web identity assumes."),
        bind_text(table + ".sts_endpoint", settings.sts_endpoint,
                  "URL of the Security Token Service that accepts the web identity token."),
        bind_text(table + ".ca_file", settings.ca_file, "Certificate authority of the endpoint. Empty: the system's."),
        bind_text(table + ".server_side_encryption", settings.server_side_encryption, "Empty, AES256 or aws:kms."),
        bind_text(table + ".kms_key_id", settings.kms_key_id, "Empty: the bucket's default key."),
        bind_duration(table + ".request_timeout", settings.request_timeout, 10ms, 1h,
                      "Time without a transferred byte after which a request is abandoned and retried."),
    };
}

std::vector<ConfigKey> bind_replica_keys(Config::Replica& replica) {
    std::vector<ConfigKey> keys = bind_object_store_keys("replica", replica);
    for (ConfigKey& key : keys) key.description = "As in [object_store], whose value it does not inherit.";
    keys[0].description = "URL of the S3 service of the second bucket. Empty: no replica.";
    keys[1].description = "Name of an existing bucket other than that of [object_store].";
    append_keys(
        keys,
        {
            bind_duration("replica.interval", replica.interval, 10ms, 24h,
                          "Minimum time between the starts of two copies of a restore point."),
            bind_duration(
                "replica.retention", replica.retention, 1s, 87600h,
                "Time for which the replica keeps a restore point after a later one. It always keeps the newest."),
            bind_size(
                "replica.pin_limit", replica.pin_limit, 0, 1024 * kTiB,
                "Garbage that the first bucket keeps for the restore point that is being copied. Above it, the copy "
                "continues with the newest one."),
        });
    return keys;
}

std::vector<ConfigKey> bind_node_keys(NodeConfig& node, const std::vector<ConfigKey>& role_keys) {
    std::vector<ConfigKey> keys = {
        bind_text("name", node.name, "Unique name of the node."),
        bind_text("host", node.host, "Address on which the node listens and to which other nodes connect."),
        bind_port("admin_port", node.admin_port, "HTTP port for metrics and, on a controller, the admin API."),
        bind_cpu_list("foreground_cpus", node.foreground_cpus,
                      "For each set of a controller's workers, their CPUs and then those of its append threads; a "
                      "shorter list repeats. For a drive, the CPU of its log thread. Empty: automatic."),
        bind_cpu_list("background_cpus", node.background_cpus, "CPUs shared by all other threads. Empty: automatic."),
    };
    append_keys(keys, role_keys);
    return keys;
}

}  // namespace

const uint64_t Config::Store::kDefaultStripSize = 8 * kMiB;
const uint32_t Config::Store::kDefaultSegmentWidth = kWideSegmentWidth;

std::vector<ConfigKey> bind_keys(Config& config) {
    std::vector<ConfigKey> keys = {
        bind_text("array.name", config.array.name, "Name of the array, and part of its NVMe subsystem NQN."),
        bind_number("array.shard_count", config.array.shard_count, 1, kMaxShardCount,
                    "Number of data shards. Read by `array create` only."),
        bind_text("array.secret_file", config.array.secret_file,
                  "File with the secret by which nodes authenticate each other. Required."),
        bind_duration("array.heartbeat_interval", config.array.heartbeat_interval, 1ms, 10s,
                      "Time between heartbeats."),
        bind_duration("array.failure_timeout", config.array.failure_timeout, 10ms, 10min,
                      "Silence after which a node counts as failed."),

        bind_text("admin.token_file", config.admin.token_file, "File with the admin API's bearer token. Required."),
        bind_text("admin.tls_certificate_file", config.admin.tls_certificate_file,
                  "PEM certificate chain of the admin port. Empty: plain HTTP."),
        bind_text("admin.tls_key_file", config.admin.tls_key_file, "PEM private key of that certificate."),
        bind_flag("admin.allow_plaintext", config.admin.allow_plaintext,
                  "Let `array create` or `array restore` do without admin TLS although not all nodes are on loopback."),

        bind_flag("hosts.allow_unauthenticated", config.hosts.allow_unauthenticated,
                  "Permit grants to hosts without a secret, as a local array does."),
        bind_flag("hosts.allow_unrestricted_loopback", config.hosts.allow_unrestricted_loopback,
                  "Show every volume to the loopback clients of a controller, as a local array does."),

        bind_text("nbd.tls_certificate_file", config.nbd.tls_certificate_file,
                  "PEM certificate chain of the NBD port. Empty: TLS only with the pre-shared keys of hosts."),
        bind_text("nbd.tls_key_file", config.nbd.tls_key_file, "PEM private key of that certificate."),
        bind_text("nbd.tls_client_ca_file", config.nbd.tls_client_ca_file,
                  "PEM authorities. If set, an NBD client needs a certificate from one of them, or a pre-shared key."),
        bind_flag("nbd.require_tls", config.nbd.require_tls, "Refuse every NBD client that does not use TLS."),

        bind_text(
            "encryption.key_file", config.encryption.key_file,
            "File with the key that protects volume data, on the controllers only. Setting it turns encryption on."),
        bind_text("encryption.key_command", config.encryption.key_command,
                  "Shell command that prints the contents of a key file. An alternative to encryption.key_file."),
        bind_flag("encryption.allow_plaintext", config.encryption.allow_plaintext,
                  "Let `array create` make an array without a key although its nodes are not all on loopback."),

        bind_number("controller.worker_count", config.controller.worker_count, 1, 64,
                    "Threads per controller that serve requests."),
        bind_automatic(
            bind_number<uint32_t>, "controller.append_thread_count", config.controller.append_thread_count, 0,
            kDriveGroupSize,
            "Threads per set of workers that merge and send their log appends. 0: each worker sends its own."),
        bind_automatic(bind_number<uint32_t>, "controller.background_thread_count",
                       config.controller.background_thread_count, 1, 64,
                       "Threads per controller for flush and garbage collection."),
        bind_flag("controller.reserve_failover_workers", config.controller.reserve_failover_workers,
                  "Whether half of the workers are kept for the other controller's shards, so that a failover does not "
                  "change latency."),
        bind_number("controller.balance_threshold", config.controller.balance_threshold, 0, 10000000,
                    "Requests per second on a worker above which shards move to even out the load. 0: they never do."),
        bind_number("controller.nvme_queue_count", config.controller.nvme_queue_count, 1, 64,
                    "Most I/O queues that a controller grants to an NVMe host. Linux asks for one per CPU."),
        bind_size("controller.write_buffer_size", config.controller.write_buffer_size, kMiB, kTiB,
                  "Memory for unflushed writes, per controller for its own half of the shards."),
        bind_size("controller.map_cache_size", config.controller.map_cache_size, kMiB, kTiB,
                  "Memory for block map pages, per controller."),

        bind_size("log.device_size", config.log.device_size, 32 * kMiB, kTiB,
                  "Size of each drive's log device. At least 512KiB for each shard of its drive group."),
        bind_duration("log.batch_interval", config.log.batch_interval, 0us, 10ms,
                      "Minimum time between two sends from a worker to a drive."),
        bind_flag("log.allow_volatile_device", config.log.allow_volatile_device,
                  "Whether drives on several machines accept log devices in memory. For benchmarks only."),
        bind_flag("log.allow_unknown_device", config.log.allow_unknown_device,
                  "Whether drives on several machines format log devices whose model is not known to be durable."),

        bind_size("drive.data_capacity", config.drive.data_capacity, 16 * kMiB, 1024 * kTiB,
                  "Space for strips on each drive's local disk."),
        bind_size("drive.refill_min_rate", config.drive.refill_min_rate, kKiB, kTiB,
                  "Bytes per second that refill may use whatever the latency of log appends."),
        bind_size("drive.refill_max_rate", config.drive.refill_max_rate, kKiB, kTiB,
                  "Bytes per second that refill never exceeds. Takes precedence over the minimum."),
        bind_duration("drive.append_latency_target", config.drive.append_latency_target, 1us, 1min,
                      "A drive slows its background transfers while over 1% of its log appends take longer than this."),
        bind_duration("drive.scrub_interval", config.drive.scrub_interval, 1s, 8760h,
                      "Time in which a drive verifies all its local strips and objects once."),
        bind_duration("drive.spare_timeout", config.drive.spare_timeout, 1s, 8760h,
                      "Time for which a drive must have failed before a spare replaces it."),

        bind_size("store.strip_size", config.store.strip_size, 64 * kKiB, 64 * kMiB,
                  "Largest strip, and so the largest object."),
        bind_number("store.segment_width", config.store.segment_width, kNarrowSegmentWidth, kWideSegmentWidth,
                    "Strips of a new segment, 2 of which are parity: 7 on one drive group, or 14 on a pair of them."),
        bind_size("store.collection_step_size", config.store.collection_step_size, 4 * kKiB, kTiB,
                  "Data that garbage collection moves between two checkpoints of its progress. At least a segment."),
        bind_duration("store.flush_age", config.store.flush_age, 10ms, 24h,
                      "Age by which a write is flushed, although its segment is not full, and gets a restore point."),

    };
    append_keys(keys, bind_object_store_keys("object_store", config.object_store));
    append_keys(keys, bind_replica_keys(config.replica));
    const std::vector<ConfigKey> later_keys = {
        bind_text("restore_source.endpoint", config.restore_source.endpoint,
                  "S3 service from which a restore reads. Empty: object_store.endpoint."),
        bind_text("restore_source.bucket", config.restore_source.bucket,
                  "Bucket from which a restore reads. Empty: object_store.bucket."),
        bind_text("restore_source.region", config.restore_source.region, "Empty: object_store.region."),
        bind_text("restore_source.credentials_file", config.restore_source.credentials_file,
                  "Credentials that may list and get the source's objects. Empty: those of object_store."),
        bind_text("restore_source.ca_file", config.restore_source.ca_file, "Empty: object_store.ca_file."),

        bind_automatic(
            bind_duration, "io.poll_duration", config.io.poll_duration, 0us, 1h,
            "Time for which a foreground thread polls after its last event before it sleeps. Under sustained "
            "load, 50 times as long."),
        bind_flag("io.yield_when_idle", config.io.yield_when_idle,
                  "Whether a polling thread yields when it finds no work. For threads that share a CPU."),

        bind_automatic(
            bind_size, "preallocation.controller_memory", config.preallocation.controller_memory, 0, kTiB,
            "Heap that a controller claims after its start, on huge pages. Twice the write buffer plus 3 GiB "
            "avoids page faults."),
        bind_automatic(bind_size, "preallocation.drive_memory", config.preallocation.drive_memory, 0, kTiB,
                       "The same for a drive."),
        bind_size("preallocation.local_disk", config.preallocation.local_disk, 0, kTiB,
                  "Space that a drive allocates at start-up and never returns. For a local disk on tmpfs."),
        bind_size("preallocation.bucket", config.preallocation.bucket, 0, kTiB,
                  "The same for the object store stand-in."),

        bind_duration(
            "injection.log_latency", config.injection.log_latency, 0us, 1min,
            "Minimum duration of a log read or write. Injection is for benchmarks and tests; 0 disables each key."),
        bind_duration("injection.log_jitter", config.injection.log_jitter, 0us, 1min,
                      "Mean of an exponential delay that is added to a log read or write."),
        bind_probability("injection.log_stall_probability", config.injection.log_stall_probability,
                         "Probability that a log read or write stalls."),
        bind_duration("injection.log_stall_duration", config.injection.log_stall_duration, 0us, 1min,
                      "Duration of that stall."),
        bind_number("injection.log_queue_depth", config.injection.log_queue_depth, 0, 4096,
                    "Most log reads and writes in flight per device."),
        bind_size("injection.log_bandwidth", config.injection.log_bandwidth, 0, kTiB,
                  "Bytes per second per log device."),
        bind_number("injection.log_iops", config.injection.log_iops, 0, 10'000'000,
                    "Operations per second per log device. Each 256 KiB of a read or write counts as one."),
        bind_text("injection.slow_drive", config.injection.slow_drive, "Name of a drive with a slower log device."),
        bind_duration("injection.slow_drive_latency", config.injection.slow_drive_latency, 0us, 1min,
                      "Delay that is added to that drive's log reads and writes."),
        bind_number("injection.flush_block_count", config.injection.flush_block_count, 0, 64,
                    "Blocks after which a flush ends its segment. Small segments are then not combined."),
        bind_duration("injection.object_latency", config.injection.object_latency, 0us, 1min,
                      "Minimum duration of a request to the object store stand-in."),
        bind_duration("injection.object_jitter", config.injection.object_jitter, 0us, 1min,
                      "Mean of an exponential delay that is added to that request."),
        bind_probability("injection.object_stall_probability", config.injection.object_stall_probability,
                         "Probability that a request stalls."),
        bind_duration("injection.object_stall_duration", config.injection.object_stall_duration, 0us, 1min,
                      "Delay that is added to a request that stalls."),
        bind_size("injection.object_bandwidth", config.injection.object_bandwidth, 0, kTiB,
                  "Bytes per second per connection to the stand-in."),
        bind_probability("injection.object_error_probability", config.injection.object_error_probability,
                         "Probability that a request is answered with 503."),
        bind_probability("injection.object_timeout_probability", config.injection.object_timeout_probability,
                         "Probability that a request is never answered."),
        bind_probability("injection.object_lost_reply_probability", config.injection.object_lost_reply_probability,
                         "Probability that a PUT or DELETE is applied and its reply is lost."),
        bind_probability("injection.object_truncation_probability", config.injection.object_truncation_probability,
                         "Probability that a response body ends halfway."),
        bind_probability("injection.object_listing_error_probability",
                         config.injection.object_listing_error_probability,
                         "Probability that a listing is answered with 500."),
        bind_number("injection.object_page_size", config.injection.object_page_size, 1, 1000,
                    "Most keys in a page of the stand-in's listings."),
        bind_number("injection.upload_wait_controller_mask", config.injection.upload_wait_controller_mask, 0, 3,
                    "Bit N makes the flush of controller N wait for the bucket, so that an outage keeps its writes "
                    "only in the log."),
    };
    append_keys(keys, later_keys);
    return keys;
}

std::vector<ConfigKey> bind_keys(ControllerNodeConfig& node) {
    const std::vector<ConfigKey> keys = {
        bind_port("nbd_port", node.nbd_port, "Port for NBD clients."),
        bind_port("nvme_port", node.nvme_port, "Port for NVMe/TCP hosts."),
        bind_port("peer_port", node.peer_port,
                  "First of `worker_count + 1` ports for the other controller. Drives use the first."),
    };
    return bind_node_keys(node, keys);
}

std::vector<ConfigKey> bind_keys(DriveNodeConfig& node) {
    const std::vector<ConfigKey> keys = {
        bind_port("log_port", node.log_port, "Port for log requests and small reads."),
        bind_port("bulk_port", node.bulk_port, "Port for strip transfers."),
        bind_text("log_path", node.log_path, "File or block device on durable storage. Required."),
        bind_text("data_directory", node.data_directory, "Directory on the local disk. Required."),
    };
    return bind_node_keys(node, keys);
}

}  // namespace vdarray
