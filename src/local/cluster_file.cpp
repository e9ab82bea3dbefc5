#include "local/cluster_file.h"

#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "common/files.h"

namespace vdarray {

using OrderedJson = nlohmann::ordered_json;

NLOHMANN_JSON_SERIALIZE_ENUM(NodeRole, {{NodeRole::kController, "controller"},
                                        {NodeRole::kDrive, "drive"},
                                        {NodeRole::kObjectStore, "object_store"}})

namespace {

constexpr int kClusterFileVersion = 1;

// Visits the name and the member of each field that the role of `node` has. `role` comes before the fields it selects.
void visit_node_fields(auto& node, auto visit) {
    visit("name", node.name);
    visit("role", node.role);
    visit("pid", node.process.pid);
    visit("start_time", node.process.start_time);
    if (node.role == NodeRole::kObjectStore) visit("s3_port", node.s3_port);
    if (node.role != NodeRole::kObjectStore) visit("admin_port", node.admin_port);
    if (node.role == NodeRole::kController) {
        visit("nbd_port", node.nbd_port);
        visit("nvme_port", node.nvme_port);
    }
    if (node.role == NodeRole::kDrive) {
        visit("group", node.drive_group);
        visit("log_path", node.log_path);
    }
    if (node.role != NodeRole::kController) visit("data_directory", node.data_directory);
}

// Differs in a copy of `directory`, and survives a rename.
std::string get_directory_id(const std::filesystem::path& directory) {
    struct stat file_status{};
    ::stat(directory.c_str(), &file_status);
    return fmt::format("{}/{}", file_status.st_dev, file_status.st_ino);
}

ClusterFile convert_from_json(const OrderedJson& document, const std::string& directory_id) {
    ClusterFile cluster{document.at("profile"), document.at("is_array_created"), document.at("has_fixed_ports"),
                        document.at("cpus"), document.at("client_cpus")};
    for (const OrderedJson& entry : document.at("nodes")) {
        visit_node_fields(cluster.nodes.emplace_back(),
                          [&](const char* name, auto& member) { entry.at(name).get_to(member); });
        // The processes that a copy lists belong to the original.
        if (document.value("directory_id", directory_id) != directory_id) cluster.nodes.back().process = {};
    }
    return cluster;
}

}  // namespace

Result<ClusterFile> read_cluster_file(const std::filesystem::path& directory) {
    const std::filesystem::path path = directory / kClusterFileName;
    const Result<std::string> text = read_whole_file(path);
    if (absl::IsNotFound(text.status())) {
        return make_error(StatusCode::kNotFound,
                          "{0} holds no local array; create one with `vdarray cluster up --directory {0}`",
                          directory.string());
    }
    RETURN_IF_ERROR(text.status());
    try {
        const OrderedJson document = OrderedJson::parse(*text);
        const int version = document.at("version");
        if (version <= kClusterFileVersion) return convert_from_json(document, get_directory_id(directory));
        return make_error(StatusCode::kFailedPrecondition,
                          "{} has format version {}, and this program reads up to {}; upgrade vdarray", path.string(),
                          version, kClusterFileVersion);
    } catch (const OrderedJson::exception& error) {
        return make_error(StatusCode::kDataLoss, "{} is malformed: {}", path.string(), error.what());
    }
}

Status write_cluster_file(const std::filesystem::path& directory, const ClusterFile& cluster) {
    OrderedJson document = {{"version", kClusterFileVersion},
                            {"directory_id", get_directory_id(directory)},
                            {"profile", cluster.profile},
                            {"is_array_created", cluster.is_array_created},
                            {"has_fixed_ports", cluster.has_fixed_ports},
                            {"cpus", cluster.cpus},
                            {"client_cpus", cluster.client_cpus}};
    for (const ClusterNode& node : cluster.nodes) {
        OrderedJson& entry = document["nodes"].emplace_back();
        visit_node_fields(node, [&](const char* name, const auto& member) { entry[name] = member; });
    }
    return write_whole_file(directory / kClusterFileName, document.dump(2) + "\n");
}

}  // namespace vdarray
