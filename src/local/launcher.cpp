#include "local/launcher.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/file.h>

#include "admin/endpoints.h"
#include "common/config_file.h"
#include "common/error_code.h"
#include "common/files.h"
#include "common/units.h"
#include "drive/slots/strip_file_import.h"
#include "encryption/key_file.h"
#include "format/object_keys.h"
#include "io/file_disk.h"
#include "io/system_random.h"
#include "local/array_setup.h"
#include "local/certificate.h"
#include "local/process.h"
#include "local/wait.h"

namespace vdarray {
namespace {

namespace fs = std::filesystem;

constexpr Duration kListenTimeout = 10min;  // A drive first writes or scans its whole log device.
constexpr Duration kServiceTimeout = 60s;
constexpr Duration kHealthTimeout = 5s;
// Its threads block in file operations, and one would fall seconds behind when the array drains its logs.
constexpr size_t kMinObjectStoreThreadCount = 4;
constexpr size_t kMaxObjectStoreThreadCount = 8;

Result<FileDescriptor> lock_directory(const fs::path& directory) {
    FileDescriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!lock.is_valid() && errno == ENOENT) RETURN_IF_ERROR(read_cluster_file(directory).status());
    if (!lock.is_valid() || flock(lock.get(), LOCK_EX) != 0)
        return make_system_error(errno, "cannot lock {}", directory.string());
    return lock;
}

Status create_missing_secret(const fs::path& path) {
    if (fs::exists(path)) return {};
    SystemRandom random;
    std::string secret;
    for (int word = 0; word < 4; ++word) secret += fmt::format("{:016x}", random.generate_uint64());
    return write_whole_file(path, secret + "\n");
}

// A new key cannot replace a lost one, so an array that has had a key file gets none.
bool needs_new_key_file(const ClusterPlan& plan) {
    if (plan.config.encryption.key_file.empty()) return false;
    const Result<Config> saved_config = load_config_file(plan.get_config_path());
    return !plan.cluster.is_array_created || (saved_config.ok() && saved_config->encryption.key_file.empty());
}

Status save_plan(const ClusterPlan& plan) {
    RETURN_IF_ERROR(write_cluster_file(plan.directory, plan.cluster));
    RETURN_IF_ERROR(create_missing_secret(plan.directory / plan.config.array.secret_file));
    RETURN_IF_ERROR(create_missing_secret(plan.directory / plan.config.admin.token_file));
    const fs::path key_path = plan.directory / plan.config.encryption.key_file;
    if (needs_new_key_file(plan)) RETURN_IF_ERROR(create_missing_secret(key_path));
    if (!plan.config.encryption.key_file.empty()) RETURN_IF_ERROR(read_key_file(key_path).status());
    if (const fs::path path = plan.directory / kStandInCertificateName; plan.is_stand_in_https() && !fs::exists(path)) {
        RETURN_IF_ERROR(create_certificate(kLoopbackHost, path, plan.directory / kStandInKeyName));
    }
    return write_whole_file(plan.get_config_path(), format_config(plan.config));
}

fs::path get_output_path(const ClusterPlan& plan, const ClusterNode& node) {
    return plan.directory / kClusterLogDirectoryName / (node.name + ".log");
}

std::vector<std::string> make_arguments(const ClusterPlan& plan, const ClusterNode& node) {
    if (node.role != NodeRole::kObjectStore) {
        const char* command = node.role == NodeRole::kController ? "controller" : "drive";
        return {command, "--config", plan.get_config_path(), "--name", node.name};
    }
    const std::vector<int>& cpus = plan.config.controllers.front().background_cpus;
    std::vector<std::string> arguments = {
        "object-store", "--config=" + plan.get_config_path().string(), "--data-directory=" + node.data_directory,
        fmt::format("--port={}", node.s3_port),
        fmt::format("--threads={}", std::clamp(cpus.size(), kMinObjectStoreThreadCount, kMaxObjectStoreThreadCount))};
    if (node.name == kReplicaStoreName) arguments.emplace_back("--no-preallocation");
    if (!cpus.empty()) arguments.push_back("--cpus=" + format_cpu_list(cpus));
    if (plan.is_stand_in_https()) {
        arguments.insert(arguments.end(), {"--certificate-file", plan.directory / kStandInCertificateName, "--key-file",
                                           plan.directory / kStandInKeyName});
    }
    return arguments;
}

Status check_is_running(const ClusterPlan& plan, const ClusterNode& node) {
    if (is_process_running(node.process)) return {};
    std::string output = read_whole_file(get_output_path(plan, node)).value_or("");
    absl::StripAsciiWhitespace(&output);
    return make_error(StatusCode::kAborted, "{} exited. The last line of {} is:\n{}", node.name,
                      get_output_path(plan, node).string(), output.substr(output.rfind('\n') + 1));
}

// Waits for a drive's log port, which opens after recovery, and for the first port of another node.
Status wait_until_listening(const ClusterPlan& plan, const ClusterNode& node) {
    const NodePort port = plan.list_node_ports(node).at(node.role == NodeRole::kDrive ? 1 : 0);
    if (wait_until([&] { return is_port_listening(port.address) || !is_process_running(node.process); },
                   kListenTimeout)) {
        return check_is_running(plan, node);
    }
    return make_error(StatusCode::kDeadlineExceeded, "{} does not listen on port {}; see {}", node.name,
                      port.address.port, get_output_path(plan, node).string());
}

Status start_nodes(ClusterPlan& plan, const std::vector<ClusterNode*>& nodes) {
    if (nodes.empty()) return {};
    fs::create_directories(plan.directory / kClusterLogDirectoryName);
    Status status;
    for (ClusterNode* node : nodes) {
        if (node->role == NodeRole::kDrive) fs::create_directories(fs::path(node->log_path).parent_path());
        const Result<ProcessId> process = spawn_self(make_arguments(plan, *node), get_output_path(plan, *node));
        status.Update(process.status());
        if (process.ok()) node->process = *process;
    }
    status.Update(write_cluster_file(plan.directory, plan.cluster));
    RETURN_IF_ERROR(status);
    for (const ClusterNode* node : nodes) RETURN_IF_ERROR(wait_until_listening(plan, *node));
    return {};
}

Status create_local_array(ClusterPlan& plan) {
    Result<Config> config = load_controller_config(plan.get_config_path());
    RETURN_IF_ERROR(config.status());
    RETURN_IF_ERROR(run_create_array(*config).status());
    plan.cluster.is_array_created = true;
    return write_cluster_file(plan.directory, plan.cluster);
}

Status start_nodes_in_order(ClusterPlan& plan, const std::vector<ClusterNode*>& nodes) {
    for (const NodeRole role : {NodeRole::kObjectStore, NodeRole::kDrive, NodeRole::kController}) {
        if (role == NodeRole::kController && !plan.cluster.is_array_created) RETURN_IF_ERROR(create_local_array(plan));
        std::vector<ClusterNode*> selected;
        std::ranges::copy_if(nodes, std::back_inserter(selected), [&](auto* node) { return node->role == role; });
        RETURN_IF_ERROR(start_nodes(plan, selected));
    }
    return {};
}

Status kill_nodes(const std::vector<ClusterNode*>& nodes) {
    std::vector<ProcessId> processes(nodes.size());
    std::ranges::transform(nodes, processes.begin(), &ClusterNode::process);
    return kill_processes(processes);
}

// Succeeds if both controllers accept clients, and each reports the array as healthy, or as degraded if that suffices.
Status check_service(const ClusterPlan& plan, const AdminClient& client, bool is_degraded_accepted) {
    for (const ControllerNodeConfig& node : plan.config.controllers) {
        const Result<Json> status = client.restrict_to(get_admin_url(plan.config, node)).get_status();
        RETURN_IF_ERROR(status.status());
        const std::string health = status->at("health");
        if (status->value("has_copied_logs", false)) {
            const Json& problem = status->at("problems")[0];
            return make_error(StatusCode::kFailedPrecondition, "the nodes are running, but {}. {}",
                              problem.value("description", ""), problem.value("action", ""));
        }
        if (health == "stalled" || (health == "degraded" && !is_degraded_accepted)) {
            return make_error(StatusCode::kUnavailable, "{}", status->at("problems")[0].value("description", ""));
        }
        const auto is_down = [](const Json& spare) { return spare.at("state") == "down"; };
        if (!is_degraded_accepted && std::ranges::any_of(status->value("spares", Json::array()), is_down))
            return make_error(StatusCode::kUnavailable, "a spare has not announced itself to {}", node.name);
        if (!is_port_listening({node.host, node.nbd_port}) || !is_port_listening({node.host, node.nvme_port})) {
            return make_error(StatusCode::kUnavailable, "{} has not opened its client ports", node.name);
        }
    }
    return {};
}

Status wait_for_service(const ClusterPlan& plan) {
    const Result<AdminEndpoints> endpoints = load_admin_endpoints(plan.get_config_path());
    RETURN_IF_ERROR(endpoints.status());
    const AdminClient client(*endpoints);
    Status service;
    Status processes;
    const auto is_refused = [&] { return absl::IsFailedPrecondition(service) || absl::IsUnauthenticated(service); };
    const auto is_finished = [&](bool is_degraded_accepted) {
        for (const ClusterNode& node : plan.cluster.nodes) processes.Update(check_is_running(plan, node));
        service = check_service(plan, client, is_degraded_accepted);
        return service.ok() || is_refused() || !processes.ok();
    };
    if (!wait_until([&] { return is_finished(true); }, kServiceTimeout, 25ms)) {
        return make_error(
            StatusCode::kDeadlineExceeded,
            "the nodes are running, but after {} s the array does not serve I/O: {}; see `vdarray status`",
            kServiceTimeout / 1s, get_message(service));
    }
    // Shard owners and drive membership settle moments later. A long refill is not waited for.
    wait_until([&] { return is_finished(false); }, kHealthTimeout, 25ms);
    return is_refused() ? service : processes;
}

Result<ClusterNode*> find_node(ClusterFile& cluster, const std::string& name) {
    const auto node = std::ranges::find(cluster.nodes, name, &ClusterNode::name);
    if (node != cluster.nodes.end()) return &*node;
    return make_error(StatusCode::kNotFound,
                      "the array has no node {:?}; use a name from cluster.json, such as drive-00", name);
}

// `directory` is a user's setting, and can hold files that the drive did not create.
void remove_strip_files(const fs::path& directory) {
    if (!fs::is_directory(directory)) return;
    for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
        const std::string name = entry.path().filename();
        if (entry.is_regular_file() && (name == kBlankSlotFileName || parse_slot_file_name(name) ||
                                        parse_file_name(name) || name.starts_with(kTemporaryStripFilePrefix))) {
            fs::remove(entry.path());
        }
    }
}

Status wipe_node(const ClusterNode& node) {
    if (node.role == NodeRole::kObjectStore) {
        return make_error(StatusCode::kInvalidArgument, "{} {} the only copy of flushed data; start it without --wipe",
                          node.name, node.name == kReplicaStoreName ? "can hold" : "holds");
    }
    if (node.role == NodeRole::kController) return {};
    if (fs::is_block_file(node.log_path)) {
        return make_error(StatusCode::kInvalidArgument, "{} is a block device; zero it, and start {} without --wipe",
                          node.log_path, node.name);
    }
    std::vector<FileDescriptor> locks;
    for (const std::string& path : {node.log_path, node.data_directory}) {
        const FileDescriptor& file = locks.emplace_back(open(path.c_str(), O_RDONLY | O_CLOEXEC));
        if (!file.is_valid() && errno != ENOENT) return make_system_error(errno, "cannot open {}", path);
        if (file.is_valid()) RETURN_IF_ERROR(lock_exclusively(file.get(), path));
    }
    fs::remove(node.log_path);
    remove_strip_files(node.data_directory);
    return {};
}

}  // namespace

Result<ClusterPlan> start_cluster(const ClusterOptions& options) {
    const bool is_directory_new = fs::create_directories(options.directory);
    const Result<FileDescriptor> lock = lock_directory(options.directory);
    RETURN_IF_ERROR(lock.status());
    Result<ClusterPlan> plan = make_cluster_plan(options);
    if (!plan.ok() && is_directory_new) rmdir(options.directory.c_str());
    RETURN_IF_ERROR(plan.status());
    RETURN_IF_ERROR(save_plan(*plan));
    const std::vector<ClusterNode*> nodes = plan->list_stopped_nodes();
    if (Status status = start_nodes_in_order(*plan, nodes); !status.ok()) {
        status.Update(kill_nodes(nodes));
        return status;
    }
    RETURN_IF_ERROR(wait_for_service(*plan));
    return plan;
}

Status start_cluster_node(const fs::path& directory, const std::string& name, bool is_wiped) {
    const Result<FileDescriptor> lock = lock_directory(directory);
    RETURN_IF_ERROR(lock.status());
    Result<ClusterPlan> plan = load_cluster_plan(directory);
    RETURN_IF_ERROR(plan.status());
    const Result<ClusterNode*> node = find_node(plan->cluster, name);
    RETURN_IF_ERROR(node.status());
    if (is_process_running((*node)->process)) {
        const Status error =
            make_error(StatusCode::kFailedPrecondition,
                       "{0} is running as process {1}; stop it with `vdarray cluster stop-node {0}` first", name,
                       (*node)->process.pid);
        return is_wiped ? error : mark_already_applied(error);
    }
    RETURN_IF_ERROR(check_ports_are_free(plan->list_node_ports(**node)));
    if (is_wiped) RETURN_IF_ERROR(wipe_node(**node));
    return start_nodes(*plan, {*node});
}

Status stop_cluster_node(const fs::path& directory, const std::string& name) {
    const Result<FileDescriptor> lock = lock_directory(directory);
    RETURN_IF_ERROR(lock.status());
    Result<ClusterFile> cluster = read_cluster_file(directory);
    RETURN_IF_ERROR(cluster.status());
    const Result<ClusterNode*> node = find_node(*cluster, name);
    RETURN_IF_ERROR(node.status());
    return kill_nodes({*node});
}

Status stop_cluster(const fs::path& directory) {
    const Result<FileDescriptor> lock = lock_directory(directory);
    RETURN_IF_ERROR(lock.status());
    Result<ClusterFile> cluster = read_cluster_file(directory);
    RETURN_IF_ERROR(cluster.status());
    std::vector<ClusterNode*> nodes;
    for (ClusterNode& node : cluster->nodes) nodes.push_back(&node);
    return kill_nodes(nodes);
}

}  // namespace vdarray
