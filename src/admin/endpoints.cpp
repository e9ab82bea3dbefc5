#include "admin/endpoints.h"

#include "common/config_file.h"
#include "common/files.h"

namespace vdarray {

std::string get_admin_url(const Config& config, const NodeConfig& node) {
    const bool is_ipv6 = node.host.find(':') != std::string::npos;
    return fmt::format("{}://{}:{}", config.admin.tls_certificate_file.empty() ? "http" : "https",
                       is_ipv6 ? "[" + node.host + "]" : node.host, node.admin_port);
}

Result<AdminEndpoints> load_admin_endpoints(const std::filesystem::path& config_path, const std::string& token) {
    const Result<Config> config = load_config_file(config_path);
    RETURN_IF_ERROR(config.status());
    const Result<std::string> used_token =
        token.empty() ? read_secret_file(config_path.parent_path() / config->admin.token_file) : token;
    RETURN_IF_ERROR(used_token.status());
    AdminEndpoints endpoints{.token = *used_token};
    for (const NodeConfig& node : config->controllers) endpoints.urls.push_back(get_admin_url(*config, node));
    for (const NodeConfig& node : config->drives) endpoints.drive_urls[node.name] = get_admin_url(*config, node);
    for (const NodeConfig& node : config->spares) endpoints.drive_urls[node.name] = get_admin_url(*config, node);
    if (!config->admin.tls_certificate_file.empty()) {
        endpoints.ca_file = config_path.parent_path() / config->admin.tls_certificate_file;
    }
    return endpoints;
}

}  // namespace vdarray
