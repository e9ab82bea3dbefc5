#include "local/cluster_plan.h"

#include <map>

#include "common/config_file.h"
#include "io/cpu_affinity.h"
#include "io/cpu_topology.h"
#include "local/process.h"
#include "local/profiles.h"

namespace vdarray {
namespace {

namespace fs = std::filesystem;

std::string get_stand_in_url(uint16_t port, bool is_https) {
    return fmt::format("{}://{}:{}", is_https ? "https" : "http", kLoopbackHost, port);
}

// Returns 0 if the array has no such stand-in.
uint16_t get_s3_port(const ClusterPlan& plan, std::string_view name = kObjectStoreName) {
    const auto node = std::ranges::find_if(plan.cluster.nodes, [&](const ClusterNode& candidate) {
        return candidate.role == NodeRole::kObjectStore && candidate.name == name;
    });
    return node == plan.cluster.nodes.end() ? 0 : node->s3_port;
}

ClusterNode make_stand_in(const ClusterPlan& plan, const char* name, uint16_t s3_port) {
    return {.name = name, .role = NodeRole::kObjectStore, .s3_port = s3_port, .data_directory = plan.directory / name};
}

// Derives cluster.nodes from the configuration, and keeps the processes.
void update_nodes(ClusterPlan& plan, uint16_t s3_port) {
    std::vector<ClusterNode> nodes;
    nodes.reserve(plan.config.controllers.size() + plan.config.drives.size() + plan.config.spares.size() + 1);
    for (const ControllerNodeConfig& node : plan.config.controllers) {
        nodes.push_back({.name = node.name,
                         .role = NodeRole::kController,
                         .admin_port = node.admin_port,
                         .nbd_port = node.nbd_port,
                         .nvme_port = node.nvme_port});
    }
    for (size_t index = 0; index < plan.config.drives.size() + plan.config.spares.size(); ++index) {
        const DriveNodeConfig& node = plan.config.get_drive_node(index);
        nodes.push_back(
            {.name = node.name,
             .role = NodeRole::kDrive,
             .admin_port = node.admin_port,
             .drive_group = index < plan.config.drives.size() ? static_cast<int>(index / kDriveGroupSize) : -1,
             .log_path = plan.directory / node.log_path,
             .data_directory = plan.directory / node.data_directory});
    }
    nodes.push_back(make_stand_in(plan, kObjectStoreName, s3_port));
    if (const uint16_t port = get_s3_port(plan, kReplicaStoreName); port != 0)
        nodes.push_back(make_stand_in(plan, kReplicaStoreName, port));
    // Nodes can have been renamed, and drives and spares appended to their lists.
    const auto get_list_key = [](const ClusterNode& node) { return std::pair(node.role, node.drive_group < 0); };
    std::multimap<std::pair<NodeRole, bool>, ProcessId> processes;
    for (const ClusterNode& node : plan.cluster.nodes) processes.emplace(get_list_key(node), node.process);
    for (ClusterNode& node : nodes) {
        const auto [first, last] = processes.equal_range(get_list_key(node));
        if (first != last) node.process = processes.extract(first).mapped();
    }
    plan.cluster.nodes = std::move(nodes);
}

// Adds the second stand-in, or makes it follow the ports and the scheme of the first.
void update_replica_store(ClusterPlan& plan, bool adds_replica, bool is_running) {
    const uint16_t old_port = get_s3_port(plan, kReplicaStoreName);
    if (old_port == 0 && !adds_replica) return;
    const uint16_t port = get_replica_store_port(plan.config.controllers.front().nbd_port);
    if (old_port == 0) plan.cluster.nodes.push_back(make_stand_in(plan, kReplicaStoreName, port));
    if (!is_running) plan.cluster.nodes.back().s3_port = port;
    Config::Replica& replica = plan.config.replica;
    if (!adds_replica && replica.endpoint != get_stand_in_url(old_port, true) &&
        replica.endpoint != get_stand_in_url(old_port, false))
        return;
    replica.endpoint = get_stand_in_url(plan.cluster.nodes.back().s3_port, plan.is_stand_in_https());
    if (plan.is_stand_in_https()) replica.ca_file = kStandInCertificateName;
    if (adds_replica) replica.bucket = plan.config.object_store.bucket;
}

void move_ports(ClusterPlan& plan, uint16_t base_port) {
    std::string& endpoint = plan.config.object_store.endpoint;
    const bool is_https = plan.is_stand_in_https();
    const bool is_stand_in_used = endpoint.empty() || endpoint == get_stand_in_url(get_s3_port(plan), is_https);
    update_nodes(plan, assign_ports(plan.config, base_port));
    if (is_stand_in_used) endpoint = get_stand_in_url(get_s3_port(plan), is_https);
}

std::vector<NodePort> list_stopped_node_ports(ClusterPlan& plan) {
    std::vector<NodePort> ports;
    for (const ClusterNode* node : plan.list_stopped_nodes()) {
        std::ranges::move(plan.list_node_ports(*node), std::back_inserter(ports));
    }
    return ports;
}

Status make_running_error(std::string_view change) {
    return make_error(StatusCode::kFailedPrecondition,
                      "cannot change {} while nodes are running; run `vdarray cluster down` first", change);
}

Status check_base_port(const Config& config, uint16_t base_port) {
    if (base_port + count_ports(config) <= UINT16_MAX) return {};
    return make_error(StatusCode::kInvalidArgument, "the array needs {} ports; use a --base-port of at most {}",
                      count_ports(config), UINT16_MAX - count_ports(config));
}

Status choose_ports(ClusterPlan& plan, std::optional<uint16_t> base_port, bool is_running) {
    if (base_port) {
        if (is_running && *base_port != plan.config.controllers.front().nbd_port) {
            return make_running_error(fmt::format("the base port to {}", *base_port));
        }
        RETURN_IF_ERROR(check_base_port(plan.config, *base_port));
        plan.cluster.has_fixed_ports = true;
        if (!is_running) move_ports(plan, *base_port);
        return {};
    }
    if (is_running || plan.cluster.has_fixed_ports) return {};
    if (!plan.cluster.nodes.empty() && check_ports_are_free(list_stopped_node_ports(plan)).ok()) return {};
    Result<PortRange> range = find_free_ports(count_ports(plan.config));
    RETURN_IF_ERROR(range.status());
    move_ports(plan, range->base_port);
    plan.port_reservations = std::move(range->reservations);
    return {};
}

Status enable_https(ClusterPlan& plan, bool is_running) {
    if (plan.is_stand_in_https()) return {};
    if (is_running) return make_running_error("the object store to HTTPS");
    Config::ObjectStore& store = plan.config.object_store;
    if (store.endpoint != get_stand_in_url(get_s3_port(plan), false)) {
        return make_error(StatusCode::kFailedPrecondition, "the array uses {} and not the stand-in; omit --https",
                          store.endpoint);
    }
    store.endpoint = get_stand_in_url(get_s3_port(plan), true);
    store.ca_file = kStandInCertificateName;
    return {};
}

Status apply_settings(Config& config, const std::vector<std::string>& settings) {
    for (const std::string& setting : settings) RETURN_IF_ERROR(apply_setting(config, setting));
    return {};
}

Status configure_nodes(ClusterPlan& plan, const std::vector<std::string>& settings, bool is_running) {
    const Config::Controller old_settings = plan.config.controller;
    RETURN_IF_ERROR(apply_settings(plan.config, settings));
    const bool have_threads_changed =
        plan.config.controller.worker_count != old_settings.worker_count ||
        plan.config.controller.append_thread_count != old_settings.append_thread_count ||
        plan.config.controller.reserve_failover_workers != old_settings.reserve_failover_workers;
    if (is_running && have_threads_changed)
        return make_running_error(
            "controller.worker_count, controller.append_thread_count or controller.reserve_failover_workers");

    const Result<Profile> profile = find_profile(plan.cluster.profile);
    RETURN_IF_ERROR(profile.status());
    const std::vector<int> cpus = get_allowed_cpus();
    if (profile->is_pinned && !is_running && (have_threads_changed || cpus != plan.cluster.cpus)) {
        plan.cluster.cpus = cpus;
        plan.cluster.client_cpus = assign_cpus(plan.config, sort_cpus_by_core(cpus, detect_cpu_topology()));
        // The layout depends on the settings, and the settings override the layout.
        RETURN_IF_ERROR(apply_settings(plan.config, settings));
    }
    update_nodes(plan, get_s3_port(plan));
    return validate_config(plan.config);
}

void add_local_spares(Config& config, size_t spare_count) {
    for (size_t index = config.spares.size(); index < spare_count; ++index) {
        DriveNodeConfig& spare = config.spares.emplace_back();
        spare.name = fmt::format("spare-{:02}", index);
        spare.log_path = spare.name + "/log";
        spare.data_directory = spare.name + "/data";
    }
}

// Spares follow the drives in a new array, so the spares of `current` can have the ports of new drives. Gives the new
// nodes of `expanded` those of its ports that no node of `current` uses.
void reassign_used_ports(Config& expanded, const Config& current) {
    std::vector<DriveNodeConfig> port_sources(expanded.drives.begin() + std::ssize(current.drives),
                                              expanded.drives.end());
    std::ranges::copy(expanded.spares, std::back_inserter(port_sources));
    std::erase_if(port_sources, [&](const DriveNodeConfig& node) {
        return std::ranges::count(current.spares, node.log_port, &DriveNodeConfig::log_port) > 0;
    });
    auto source = port_sources.begin();
    for (const auto new_nodes : {std::span(expanded.drives).subspan(current.drives.size()),
                                 std::span(expanded.spares).subspan(current.spares.size())}) {
        for (DriveNodeConfig& node : new_nodes) {
            std::tie(node.admin_port, node.log_port, node.bulk_port) =
                std::tie(source->admin_port, source->log_port, source->bulk_port);
            ++source;
        }
    }
}

// The new nodes get the ports and CPUs that they would have in a new array. The other nodes keep theirs.
Status add_drives(ClusterPlan& plan, size_t drive_count, size_t spare_count) {
    Config expanded = plan.config;
    add_local_drives(expanded, drive_count);
    add_local_spares(expanded, spare_count);
    const uint16_t base_port = plan.config.controllers.front().nbd_port;
    // Release 0.1.0 gave the whole first port block to an array of one drive group, so the next group's ports are
    // taken.
    const size_t skipped_count = assign_ports(expanded, base_port) == get_s3_port(plan) ? 0 : kDriveGroupSize;
    expanded.drives.insert(expanded.drives.begin(), skipped_count, {});
    RETURN_IF_ERROR(check_base_port(expanded, base_port));
    assign_ports(expanded, base_port);
    expanded.drives.erase(expanded.drives.begin(), expanded.drives.begin() + skipped_count);
    reassign_used_ports(expanded, plan.config);
    assign_cpus(expanded, sort_cpus_by_core(plan.cluster.cpus, detect_cpu_topology()));
    std::vector<DriveNodeConfig>& drives = plan.config.drives;
    drives.insert(drives.end(), expanded.drives.begin() + std::ssize(drives), expanded.drives.end());
    std::vector<DriveNodeConfig>& spares = plan.config.spares;
    spares.insert(spares.end(), expanded.spares.begin() + std::ssize(spares), expanded.spares.end());
    update_nodes(plan, get_s3_port(plan));
    return {};
}

// A first `cluster up` that was interrupted may have written cluster.json but not the configuration file.
Result<bool> is_new_directory(const fs::path& directory) {
    const Result<ClusterFile> cluster = read_cluster_file(directory);
    if (cluster.ok()) return !cluster->is_array_created && !fs::exists(directory / kClusterConfigName);
    if (!absl::IsNotFound(cluster.status())) return cluster.status();
    for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
        if (entry.path().filename() == "lost+found" || entry.path().stem() == kClusterFileName) continue;
        return make_error(StatusCode::kFailedPrecondition,
                          "{} is not empty and holds no array; give an empty or absent directory", directory.string());
    }
    return true;
}

Result<ClusterPlan> make_initial_plan(const ClusterOptions& options) {
    const Result<Profile> profile = find_profile(options.profile.value_or("dev"), get_allowed_cpus().size());
    RETURN_IF_ERROR(profile.status());
    const Result<bool> is_new = is_new_directory(options.directory);
    RETURN_IF_ERROR(is_new.status());
    if (!*is_new) return load_cluster_plan(options.directory);
    Config config = make_local_config(*profile, options.drive_count.value_or(kDefaultDriveCount));
    add_local_spares(config, options.spare_count.value_or(0));
    return ClusterPlan{fs::canonical(options.directory), std::move(config), {.profile = profile->name}};
}

}  // namespace

bool ClusterPlan::is_stand_in_https() const {
    return config.object_store.endpoint == get_stand_in_url(get_s3_port(*this), true);
}

std::vector<NodePort> ClusterPlan::list_node_ports(const ClusterNode& node) const {
    std::vector<NodePort> ports = {{node.name, {kLoopbackHost, node.s3_port}}};
    visit_nodes(config, [&](const auto& candidate) {
        if (candidate.name == node.name) ports = list_ports(config, candidate);
    });
    return ports;
}

std::vector<ClusterNode*> ClusterPlan::list_stopped_nodes() {
    std::vector<ClusterNode*> nodes;
    for (ClusterNode& node : cluster.nodes) {
        if (!is_process_running(node.process)) nodes.push_back(&node);
    }
    return nodes;
}

Result<ClusterPlan> load_cluster_plan(const fs::path& directory) {
    Result<ClusterFile> cluster = read_cluster_file(directory);
    RETURN_IF_ERROR(cluster.status());
    Result<Config> config = load_config_file(directory / kClusterConfigName);
    RETURN_IF_ERROR(config.status());
    ClusterPlan plan{fs::canonical(directory), *std::move(config), *std::move(cluster)};
    update_nodes(plan, get_s3_port(plan));
    return plan;
}

Result<ClusterPlan> make_cluster_plan(const ClusterOptions& options) {
    Result<ClusterPlan> plan = make_initial_plan(options);
    RETURN_IF_ERROR(plan.status());
    if (options.profile && *options.profile != plan->cluster.profile) {
        return make_error(StatusCode::kFailedPrecondition,
                          "{} holds a {} array; omit --profile {}, or use another directory", plan->directory.string(),
                          plan->cluster.profile, *options.profile);
    }
    if (options.drive_count && *options.drive_count < plan->config.drives.size()) {
        return make_error(StatusCode::kFailedPrecondition,
                          "{} has {} drives, and none can be removed; omit --drive-count {}, or use another directory",
                          plan->directory.string(), plan->config.drives.size(), *options.drive_count);
    }
    if (options.spare_count && *options.spare_count < plan->config.spares.size()) {
        return make_error(StatusCode::kFailedPrecondition,
                          "{} has {} spares, which may be in use as drives; omit --spare-count {}, or raise it",
                          plan->directory.string(), plan->config.spares.size(), *options.spare_count);
    }
    const bool is_running = plan->list_stopped_nodes().size() < plan->cluster.nodes.size();
    if (options.drive_count > plan->config.drives.size() || options.spare_count > plan->config.spares.size())
        RETURN_IF_ERROR(add_drives(*plan, options.drive_count.value_or(0), options.spare_count.value_or(0)));
    RETURN_IF_ERROR(choose_ports(*plan, options.base_port, is_running));
    if (options.is_https) RETURN_IF_ERROR(enable_https(*plan, is_running));
    update_replica_store(*plan, options.adds_replica, is_running);
    RETURN_IF_ERROR(configure_nodes(*plan, options.settings, is_running));
    RETURN_IF_ERROR(check_ports_are_free(list_stopped_node_ports(*plan)));
    return plan;
}

}  // namespace vdarray
