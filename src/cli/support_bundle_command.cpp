#include <absl/cleanup/cleanup.h>
#include <fmt/chrono.h>

#include <future>

#include "cli/api_command.h"
#include "common/config_file.h"
#include "common/files.h"
#include "local/cluster_file.h"
#include "local/process.h"

namespace vdarray {
namespace {

namespace fs = std::filesystem;

// By file name. A file that could not be collected holds its error, as a bundle is needed most when nodes are down.
using BundleFiles = std::map<std::string, Result<std::string>>;

Result<std::string> convert_to_text(const Result<Json>& value) {
    RETURN_IF_ERROR(value.status());
    return format_json(*value);
}

struct AdminNode {
    std::string name;
    std::string url;
    bool is_controller = false;
};

// If no controller responds, the drives of the configuration file can still have the cause in their logs.
std::vector<AdminNode> list_nodes(const AdminClient& client, const Result<Json>& status) {
    std::vector<AdminNode> nodes;
    if (!status.ok()) {
        for (const auto& [name, url] : client.get_endpoints().drive_urls) nodes.push_back({name, url});
        return nodes;
    }
    for (const std::string role : {"controllers", "drives", "spares"}) {
        for (const Json& node : status->value(role, Json::array())) {
            nodes.push_back({fs::path(node.at("name")).filename(), node.at("admin_url"), role == "controllers"});
        }
    }
    return nodes;
}

BundleFiles collect_node_files(const AdminClient& client, const AdminNode& node) {
    BundleFiles files = {{node.name + ".metrics.txt", client.fetch_text(node.url + "/metrics")},
                         {node.name + ".recent-log.json", client.fetch_text(node.url + "/v1/log")}};
    if (node.is_controller) {
        files[node.name + ".status.json"] = client.fetch_text(node.url + "/v1/status");
        files[node.name + ".config.json"] = client.fetch_text(node.url + "/v1/config");
    }
    return files;
}

BundleFiles collect_api_files(const AdminClient& client, const Result<Json>& status) {
    std::vector<std::future<BundleFiles>> node_files;
    for (const AdminNode& node : list_nodes(client, status)) {
        node_files.push_back(std::async(std::launch::async, collect_node_files, client, node));
    }
    BundleFiles files = {{"status.json", convert_to_text(status)}};
    if (status.ok()) {
        files["volumes.json"] = convert_to_text(client.call("GET", "/v1/volumes"));
        files["volume-statistics.json"] = convert_to_text(client.call("GET", "/v1/volume-statistics"));
        files["history.json"] = convert_to_text(client.call("GET", "/v1/history"));
        files["events.json"] = convert_to_text(client.call("GET", "/v1/events?count=1000"));
        files["hosts.json"] = convert_to_text(client.call("GET", "/v1/hosts"));
    }
    for (auto& future : node_files) files.merge(future.get());
    return files;
}

// A shell command can contain a token or a key.
Result<std::string> read_redacted_config(const fs::path& path) {
    Result<Config> config = load_config_file(path);
    RETURN_IF_ERROR(config.status());
    for (std::string* command : {&config->encryption.key_command, &config->object_store.credential_process,
                                 &config->replica.credential_process}) {
        if (!command->empty()) *command = "(redacted)";
    }
    return format_config(*config);
}

BundleFiles collect_local_files(const fs::path& directory) {
    BundleFiles files;
    files.emplace(kClusterFileName, read_whole_file(directory / kClusterFileName));
    files.emplace(kClusterConfigName, read_redacted_config(directory / kClusterConfigName));
    for (const fs::path& path : fs::directory_iterator(directory / kClusterLogDirectoryName)) {
        files.emplace(path.filename(), read_whole_file(path));
    }
    return files;
}

Status write_archive(const BundleFiles& files, const fs::path& output_path) {
    std::string staging_path = fs::temp_directory_path() / "vdarray-XXXXXX";
    if (mkdtemp(staging_path.data()) == nullptr) return make_system_error(errno, "cannot create {}", staging_path);
    const absl::Cleanup remover = [&] { fs::remove_all(staging_path); };
    const fs::path content_directory = fs::path(staging_path) / "vdarray-support";
    fs::create_directory(content_directory);
    for (const auto& [name, content] : files) {
        RETURN_IF_ERROR(content.ok()
                            ? write_whole_file(content_directory / name, *content)
                            : write_whole_file(content_directory / (name + ".error"), get_message(content.status())));
    }
    return run_program({"tar", "--create", "--gzip", "--file", fs::absolute(output_path), "--directory", staging_path,
                        content_directory.filename()});
}

Result<Json> write_support_bundle(const AdminClient& client, const ArrayTarget& target,
                                  const std::string& output_path) {
    const Result<Json> status = client.get_status();
    if (client.get_endpoints().drive_urls.empty()) RETURN_IF_ERROR(status.status());
    BundleFiles files = collect_api_files(client, status);
    if (!target.directory.empty()) files.merge(collect_local_files(target.directory));
    RETURN_IF_ERROR(write_archive(files, output_path));
    return Json{{"path", output_path}};
}

}  // namespace

void add_support_bundle_command(CLI::App& app) {
    CLI::App& command = *app.add_subcommand("support-bundle", "Collect status, logs, metrics and configuration");
    const auto path = add_value<std::string>(command, "--output", "FILE", "The archive [vdarray-support-TIME.tar.gz]");
    *path = fmt::format("vdarray-support-{:%Y%m%dT%H%M%SZ}.tar.gz", fmt::gmtime(std::time(nullptr)));
    const auto request = [path](const AdminClient& client, const ArrayTarget& target) {
        return write_support_bundle(client, target, *path);
    };
    set_api_request(command, request, [path](const Json&) {
        fmt::print("Wrote {}. It holds names and addresses, but no secrets or volume data.\n", *path);
    });
}

}  // namespace vdarray
