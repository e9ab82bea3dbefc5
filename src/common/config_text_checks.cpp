#include "common/config_text_checks.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <netdb.h>

#include <algorithm>
#include <climits>

#include "common/config_table.h"
#include "common/files.h"

namespace vdarray {
namespace {

// Returns an empty text for a usable `path`.
std::string_view describe_path_error(const std::string& path, bool is_directory) {
    if (path.empty()) return "";
    if (std::ranges::any_of(path, absl::ascii_iscntrl))
        return "has a control character; in double quotes, a backslash starts an escape";
    if (absl::StripAsciiWhitespace(path) != path || path.starts_with(kNonBreakingSpace) ||
        path.ends_with(kNonBreakingSpace))
        return "starts or ends with a space; remove it";
    if (path.starts_with('~') || path.starts_with('$') || path.find("${") != std::string::npos)
        return "needs a shell to expand it; write the whole path";
    if (path.find("://") != std::string::npos) return "is a URL; give a path on the node";
    if (!is_directory && path.ends_with('/')) return "names a directory; give a file";
    const auto has_long_name = [](const std::filesystem::path& name) { return name.native().size() > NAME_MAX; };
    if (path.size() >= PATH_MAX || std::ranges::any_of(std::filesystem::path(path), has_long_name))
        return "is too long";
    return "";
}

Status validate_paths(const std::vector<ConfigKey>& keys, const std::string& prefix) {
    for (const ConfigKey& key : keys) {
        const bool is_directory = key.name.ends_with("_directory");
        if (!is_directory && !key.name.ends_with("_file") && !key.name.ends_with("_path")) continue;
        const std::string path = key.format_value();
        // The value can be a secret that was pasted in place of its path.
        if (const std::string_view error = describe_path_error(path, is_directory); !error.empty())
            return make_error(StatusCode::kInvalidArgument, "{}{} {}", prefix, key.name, error);
    }
    return {};
}

bool is_numeric_address(const std::string& host) {
    // The interface of a link-local address exists only on the node.
    const std::string address = host.substr(0, host.find('%'));
    const addrinfo hints{.ai_flags = AI_NUMERICHOST};
    addrinfo* addresses = nullptr;
    if (getaddrinfo(address.c_str(), nullptr, &hints, &addresses) != 0) return false;
    freeaddrinfo(addresses);
    return std::ranges::all_of(host, absl::ascii_isgraph);
}

bool is_dns_name(std::string host) {
    constexpr size_t kMaxNameLength = 253;
    constexpr size_t kMaxLabelLength = 63;
    if (host.ends_with('.')) host.pop_back();
    const std::vector<std::string> labels = absl::StrSplit(host, '.');
    const auto is_valid_label = [](const std::string& label) {
        const auto is_allowed = [](char character) {
            return absl::ascii_isalnum(character) || character == '-' || character == '_';
        };
        return !label.empty() && label.size() <= kMaxLabelLength && std::ranges::all_of(label, is_allowed);
    };
    // A numeric last label is a mistyped IPv4 address.
    return host.size() <= kMaxNameLength && std::ranges::all_of(labels, is_valid_label) &&
           !std::ranges::all_of(labels.back(), absl::ascii_isdigit);
}

Status validate_host(const NodeConfig& node) {
    if (is_numeric_address(node.host) || is_dns_name(node.host)) return {};
    return make_error(
        StatusCode::kInvalidArgument,
        "{}.host is {:?}; use an IP address or a DNS name, without a port, scheme, prefix length, brackets or spaces",
        node.name, node.host);
}

}  // namespace

Status validate_paths_and_hosts(Config config) {
    Status status = validate_paths(bind_keys(config), "");
    visit_nodes(config, [&](auto& node) {
        status.Update(validate_paths(bind_keys(node), node.name + '.'));
        status.Update(validate_host(node));
    });
    return status;
}

}  // namespace vdarray
