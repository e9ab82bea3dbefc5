#include <fmt/format.h>
#include "admin/http_transport.h"
#include "cli/command.h"
#include "cli/drive_storage_checks.h"
#include "common/config_file.h"
#include "common/config_table.h"
#include "common/files.h"
#include "encryption/key_file.h"
#include "io/socket.h"
#include "s3/credentials.h"
#include "tls/tls_context.h"

namespace vdarray {
namespace {

template <typename Settings>
void print_keys(std::string_view title) {
    Settings defaults;
    fmt::print("## {}\n\n| Key | Default | Meaning |\n|---|---|---|\n", title);
    for (const ConfigKey& key : bind_keys(defaults)) {
        fmt::print("| `{}` | {} | {} |\n", key.name, key.format_value(), key.description);
    }
    fmt::print("\n");
}

// Reads them as a node does. Returns false if none of them exists, as when a file is checked away from its nodes.
Result<bool> check_referenced_files(const Config& config, const std::filesystem::path& directory) {
    using FileCheck = Status (*)(const std::string&);
    const FileCheck check_secret = [](const std::string& path) { return read_secret_file(path).status(); };
    const FileCheck check_credentials = [](const std::string& path) { return load_s3_credentials(path).status(); };
    const FileCheck check_text = [](const std::string& path) { return read_text_file(path).status(); };
    const Config::ObjectStore source = config.get_source_object_store().value_or(config.object_store);
    const std::pair<std::string, FileCheck> files[] = {{config.array.secret_file, check_secret},
                                                       {config.admin.token_file, check_secret},
                                                       {config.object_store.credentials_file, check_credentials},
                                                       {source.credentials_file, check_credentials},
                                                       {config.object_store.web_identity_token_file, check_text},
                                                       {config.object_store.ca_file, check_text},
                                                       {source.ca_file, check_text},
                                                       {config.replica.credentials_file, check_credentials},
                                                       {config.replica.web_identity_token_file, check_text},
                                                       {config.replica.ca_file, check_text},
                                                       {config.admin.tls_certificate_file, check_text},
                                                       {config.admin.tls_key_file, check_text}};
    Status status;
    bool has_any_file = false;
    for (const auto& [name, check_file] : files) {
        if (name.empty()) continue;
        const Status file_status = check_file(directory / name);
        has_any_file |= !absl::IsNotFound(file_status);
        status.Update(file_status);
    }
    if (has_any_file) RETURN_IF_ERROR(status);
    return has_any_file;
}

// The file is absent on drives.
Result<std::string> describe_key_file(const Config& config, const std::filesystem::path& directory) {
    if (!config.encryption.key_command.empty()) return "Not checked: encryption.key_command, which is not run here.";
    if (config.encryption.key_file.empty())
        return "encryption.key_file is not set, so volume data is stored in plaintext.";
    const Result<KeyList> keys = read_key_file(directory / config.encryption.key_file);
    if (absl::IsNotFound(keys.status()))
        return "Not checked: encryption.key_file, which does not exist here. Controllers need it.";
    RETURN_IF_ERROR(keys.status());
    return fmt::format("Ids of the keys in encryption.key_file: {:016x}", fmt::join(compute_key_ids(*keys), ", "));
}

// Other machines cannot reach a node at a loopback or wildcard address, and `host` has one by default.
Status check_hosts_are_reachable(const Config& config) {
    const NodeConfig* local_node = nullptr;
    std::vector<const NodeConfig*> other_nodes;
    visit_nodes(config, [&](const NodeConfig& node) {
        const bool is_local = is_local_host(node.host);
        if (is_local) local_node = &node;
        if (!is_local) other_nodes.push_back(&node);
    });
    if (local_node == nullptr) return {};
    for (const NodeConfig* node : other_nodes) {
        if (open_listening_socket({node->host, 0}).ok()) continue;
        return make_error(StatusCode::kInvalidArgument,
                          "{}.host is {}, which {} on {} cannot reach; set it to the address of the node's machine",
                          local_node->name, local_node->host, node->name, node->host);
    }
    return {};
}

Status check_admin_certificate(Config::Admin admin, const std::filesystem::path& directory) {
    if (admin.tls_certificate_file.empty()) return {};
    admin.tls_certificate_file = directory / admin.tls_certificate_file;
    admin.tls_key_file = directory / admin.tls_key_file;
    return check_tls_files(admin);
}

// The files are absent on drives.
Status check_nbd_tls_files(Config::Nbd settings, const std::filesystem::path& directory) {
    bool has_any_file = false;
    for (std::string* name : {&settings.tls_certificate_file, &settings.tls_key_file, &settings.tls_client_ca_file}) {
        if (name->empty()) continue;
        *name = directory / *name;
        has_any_file |= !absl::IsNotFound(read_text_file(*name).status());
    }
    return has_any_file ? load_client_port_context(settings).status() : Status();
}

Status check_config_file(const std::filesystem::path& path) {
    const Result<Config> config = load_config_file(path);
    RETURN_IF_ERROR(config.status());
    for (const DriveNodeConfig& drive : config->drives) RETURN_IF_ERROR(check_log_path_is_stable(drive));
    for (const DriveNodeConfig& spare : config->spares) RETURN_IF_ERROR(check_log_path_is_stable(spare));
    const Result<bool> has_files = check_referenced_files(*config, path.parent_path());
    RETURN_IF_ERROR(has_files.status());
    if (*has_files) RETURN_IF_ERROR(check_admin_certificate(config->admin, path.parent_path()));
    RETURN_IF_ERROR(check_hosts_are_reachable(*config));
    const Result<std::string> key_description = describe_key_file(*config, path.parent_path());
    RETURN_IF_ERROR(key_description.status());
    RETURN_IF_ERROR(check_nbd_tls_files(config->nbd, path.parent_path()));
    fmt::print("{}\n# {}\n", format_config(*config), *key_description);
    if (!*has_files) fmt::print("\n# Not checked: the secret and credentials files, of which none exists here.\n");
    return {};
}

}  // namespace

void add_config_command(CLI::App& app) {
    CLI::App& parent = *app.add_subcommand("config", "Check a configuration file, or list its keys");
    parent.require_subcommand(1);

    set_action(*parent.add_subcommand("keys", "List every key with its default and meaning"), [] {
        print_keys<Config>("Array-wide keys");
        print_keys<ControllerNodeConfig>("Keys of a `[[controllers]]` table");
        print_keys<DriveNodeConfig>("Keys of a `[[drives]]` or `[[spares]]` table");
        return Status();
    });

    CLI::App& check = *parent.add_subcommand(
        "check", "Validate a file and its secret files, and print the values that are not defaults");
    const auto path = std::make_shared<std::string>();
    add_config_option(check, *path);
    set_action(check, [path] { return check_config_file(*path); });
}

}  // namespace vdarray
