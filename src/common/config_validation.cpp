#include "common/config_validation.h"

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>

#include "common/config_text_checks.h"
#include "common/names.h"
#include "common/thread_layout.h"
#include "common/units.h"

namespace vdarray {
namespace {

template <typename... Arguments>
Status require(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (condition) return {};
    return make_error(StatusCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

Status require_value(const std::string& value, std::string_view key) {
    return require(!value.empty(), "{} is missing; `vdarray config keys` describes it", key);
}

Status validate_node(const Config& config, const ControllerNodeConfig& node) {
    const uint32_t worker_count = config.controller.worker_count;
    RETURN_IF_ERROR(require(node.peer_port + worker_count <= UINT16_MAX,
                            "{}.peer_port {} must be followed by {} more ports; lower it", node.name, node.peer_port,
                            worker_count));
    const size_t cpu_count = node.foreground_cpus.size();
    const size_t min_cpu_count = ThreadLayout(config.controller).get_workers_per_set();
    return require(cpu_count == 0 || cpu_count >= min_cpu_count,
                   "{}.foreground_cpus lists {} CPUs but controller.worker_count is {}; list at least {}, or none",
                   node.name, cpu_count, worker_count, min_cpu_count);
}

Status validate_node(const Config& /*config*/, const DriveNodeConfig& node) {
    RETURN_IF_ERROR(require_value(node.log_path, node.name + ".log_path"));
    RETURN_IF_ERROR(require_value(node.data_directory, node.name + ".data_directory"));
    return require(node.foreground_cpus.size() <= 1, "{}.foreground_cpus lists {} CPUs; list one, or none", node.name,
                   node.foreground_cpus.size());
}

// Two drives that shared a directory would delete each other's strips.
Status validate_drive_paths(const Config& config) {
    std::map<std::pair<std::string, std::filesystem::path>, std::string> path_owners;
    for (size_t index = 0; index < config.drives.size() + config.spares.size(); ++index) {
        const DriveNodeConfig& node = config.get_drive_node(index);
        const std::string data_prefix = (std::filesystem::path(node.data_directory) / "").lexically_normal();
        RETURN_IF_ERROR(
            require(!std::filesystem::path(node.log_path).lexically_normal().string().starts_with(data_prefix),
                    "{}.log_path {} is inside its data_directory, which need not be durable; move it", node.name,
                    node.log_path));
        for (const auto& [key, path] :
             {std::pair(".log_path", node.log_path), {".data_directory", node.data_directory}}) {
            const auto normal_path = (std::filesystem::path(path) / "").lexically_normal();
            const auto [owner, is_new] = path_owners.emplace(std::pair(node.host, normal_path), node.name + key);
            RETURN_IF_ERROR(require(is_new, "{} and {}{} are both {} on {}; change one", owner->second, node.name, key,
                                    path, node.host));
        }
    }
    return {};
}

// A shard's window of uncommitted fragments is its share of a sixteenth of the log device, but it always admits one
// record. If that exceeded the window, takeover could need more than the log device reserves for repair.
Status validate_log_size(const Config& config) {
    constexpr uint64_t kMinLogSizePerShard = uint64_t{16} * kMaxRecordPayload / kDataFragmentCount;
    const uint64_t shards_per_drive_group =
        divide_rounding_up(config.array.shard_count, config.get_drive_group_count());
    const uint64_t min_size = shards_per_drive_group * kMinLogSizePerShard;
    return require(
        config.log.device_size >= min_size,
        "log.device_size {} is too small for {} shards per drive group; raise it to {}, or lower array.shard_count",
        format_size(config.log.device_size), shards_per_drive_group, format_size(min_size));
}

Status validate_nodes(const Config& config) {
    RETURN_IF_ERROR(require(config.controllers.size() == kControllerCount,
                            "found {} [[controllers]] tables; an array has exactly {}", config.controllers.size(),
                            kControllerCount));
    RETURN_IF_ERROR(require(!config.drives.empty() && config.drives.size() % kDriveGroupSize == 0,
                            "found {} [[drives]] tables; list whole drive groups of {}", config.drives.size(),
                            kDriveGroupSize));
    RETURN_IF_ERROR(require(config.drives.size() <= kMaxDriveCount, "found {} [[drives]] tables; the limit is {}",
                            config.drives.size(), kMaxDriveCount));
    Status status;
    std::set<std::string> names;
    std::map<Address, std::string> port_owners;
    visit_nodes(config, [&](const auto& node) {
        status.Update(validate_name(node.name, "node name"));
        status.Update(require(names.insert(node.name).second, "two nodes are named {:?}; rename one", node.name));
        status.Update(require_value(node.host, node.name + ".host"));
        status.Update(validate_node(config, node));
        for (const NodePort& port : list_ports(config, node)) {
            const auto [owner, is_new] = port_owners.emplace(port.address, port.description);
            status.Update(require(is_new, "{} and {} both use port {} on {}; change one", owner->second,
                                  port.description, port.address.port, port.address.host));
        }
    });
    return status;
}

Status validate_replica(const Config& config) {
    const Config::Replica& replica = config.replica;
    if (!replica.is_enabled() && replica.bucket.empty()) return {};
    RETURN_IF_ERROR(validate_object_store(replica, "replica"));
    return require(replica.endpoint != config.object_store.endpoint || replica.bucket != config.object_store.bucket,
                   "[replica] and [object_store] both name bucket {:?} at {}; give the replica another bucket",
                   replica.bucket, replica.endpoint);
}

}  // namespace

std::vector<NodePort> list_ports(const Config& config, const ControllerNodeConfig& node) {
    std::vector<NodePort> ports = {{node.name + ".admin_port", {node.host, node.admin_port}},
                                   {node.name + ".nbd_port", {node.host, node.nbd_port}},
                                   {node.name + ".nvme_port", {node.host, node.nvme_port}}};
    for (uint32_t offset = 0; offset <= config.controller.worker_count; ++offset) {
        ports.push_back({fmt::format("{}.peer_port + {}", node.name, offset),
                         {node.host, static_cast<uint16_t>(node.peer_port + offset)}});
    }
    return ports;
}

std::vector<NodePort> list_ports(const Config& /*config*/, const DriveNodeConfig& node) {
    return {{node.name + ".admin_port", {node.host, node.admin_port}},
            {node.name + ".log_port", {node.host, node.log_port}},
            {node.name + ".bulk_port", {node.host, node.bulk_port}}};
}

Status validate_config(const Config& config) {
    RETURN_IF_ERROR(validate_name(config.array.name, "array.name"));
    RETURN_IF_ERROR(require_value(config.array.secret_file, "array.secret_file"));
    RETURN_IF_ERROR(require_value(config.admin.token_file, "admin.token_file"));
    RETURN_IF_ERROR(validate_object_store(config.object_store));
    RETURN_IF_ERROR(validate_replica(config));
    if (const auto source = config.get_source_object_store()) {
        RETURN_IF_ERROR(validate_object_store(*source, "restore_source"));
    }
    RETURN_IF_ERROR(require(config.encryption.key_file.empty() || config.encryption.key_command.empty(),
                            "encryption.key_file and encryption.key_command are both set; remove one"));
    RETURN_IF_ERROR(require(config.admin.tls_certificate_file.empty() == config.admin.tls_key_file.empty(),
                            "set both admin.tls_certificate_file and admin.tls_key_file, or neither"));
    RETURN_IF_ERROR(require(config.nbd.tls_certificate_file.empty() == config.nbd.tls_key_file.empty(),
                            "set both nbd.tls_certificate_file and nbd.tls_key_file, or neither"));
    RETURN_IF_ERROR(
        require(config.nbd.tls_client_ca_file.empty() || (config.nbd.require_tls && !config.nbd.tls_key_file.empty()),
                "nbd.tls_client_ca_file needs nbd.tls_certificate_file and nbd.require_tls = true"));
    RETURN_IF_ERROR(require(config.array.failure_timeout >= 2 * config.array.heartbeat_interval,
                            "array.failure_timeout {} must be at least twice array.heartbeat_interval {}",
                            format_duration(config.array.failure_timeout),
                            format_duration(config.array.heartbeat_interval)));
    const uint32_t width = config.store.segment_width;
    RETURN_IF_ERROR(require(width == kNarrowSegmentWidth || width == kWideSegmentWidth,
                            "store.segment_width is {}; it must be {} or {}", width, kNarrowSegmentWidth,
                            kWideSegmentWidth));
    RETURN_IF_ERROR(validate_nodes(config));
    RETURN_IF_ERROR(validate_paths_and_hosts(config));
    RETURN_IF_ERROR(validate_log_size(config));
    const std::string& slow_drive = config.injection.slow_drive;
    RETURN_IF_ERROR(require(slow_drive.empty() || std::ranges::count(config.drives, slow_drive, &NodeConfig::name) > 0,
                            "injection.slow_drive is {:?}; it must be empty or the name of a drive", slow_drive));
    return validate_drive_paths(config);
}

}  // namespace vdarray
