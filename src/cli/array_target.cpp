#include "cli/array_target.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include "admin/endpoints.h"
#include "common/files.h"
#include "local/cluster_file.h"

namespace vdarray {
namespace {

// Empty if none is given.
Result<std::string> read_given_token(const ArrayTarget& target) {
    if (!target.token_path.empty()) return read_secret_file(target.token_path);
    const char* token = std::getenv("VDARRAY_TOKEN");
    return std::string(absl::StripAsciiWhitespace(token == nullptr ? "" : token));
}

Result<AdminEndpoints> find_endpoints(const ArrayTarget& target, const std::string& token) {
    if (!target.directory.empty()) {
        RETURN_IF_ERROR(read_cluster_file(target.directory).status());
        return load_admin_endpoints(target.get_config_path(), token);
    }
    if (!target.config_path.empty() && target.urls.empty()) return load_admin_endpoints(target.config_path, token);
    if (!target.urls.empty()) {
        AdminEndpoints endpoints{.token = token};
        for (const std::string& url : target.urls) endpoints.urls.emplace_back(absl::StripSuffix(url, "/"));
        return endpoints;
    }
    if (std::error_code error; std::filesystem::exists(kDefaultConfigPath, error) || error) {
        return load_admin_endpoints(kDefaultConfigPath, token);
    }
    return make_error(StatusCode::kInvalidArgument,
                      "no array is selected; give --directory DIR, --endpoint URL or --config FILE");
}

}  // namespace

std::string ArrayTarget::get_config_path() const {
    if (!directory.empty()) return std::filesystem::path(directory) / kClusterConfigName;
    return config_path.empty() ? kDefaultConfigPath : config_path;
}

void add_target_options(CLI::App& command, ArrayTarget& target) {
    const auto add_option = [&](const char* name, auto& value, const char* type, const std::string& description) {
        return command.add_option(name, value, description)
            ->type_name(type)
            ->check(make_non_empty_check())
            ->group("Array selection");
    };
    CLI::Option* directory = add_option("--directory", target.directory, "DIR", "Directory of a local array");
    CLI::Option* endpoint =
        add_option("--endpoint", target.urls, "URL", "Admin URL of a controller; repeat it for the other one");
    endpoint->allow_extra_args(false)->excludes(directory);
    add_option("--config", target.config_path, "FILE", fmt::format("Configuration file [{}]", kDefaultConfigPath))
        ->excludes(directory, endpoint);
    add_option("--token-file", target.token_path, "FILE", "Token to use; or set VDARRAY_TOKEN [admin.token_file]");
    add_option("--ca-file", target.ca_path, "FILE", "Certificate authority of the admin port");
}

Result<AdminClient> make_admin_client(const ArrayTarget& target) {
    const Result<std::string> token = read_given_token(target);
    RETURN_IF_ERROR(token.status());
    Result<AdminEndpoints> endpoints = find_endpoints(target, *token);
    RETURN_IF_ERROR(endpoints.status());
    if (!target.ca_path.empty()) endpoints->ca_file = target.ca_path;
    return AdminClient(*std::move(endpoints));
}

}  // namespace vdarray
