#include "common/config_file.h"

#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include <sstream>

#include "common/config_table.h"
#include "common/config_validation.h"
#include "common/files.h"
#include "common/toml_document.h"

namespace vdarray {
namespace {

std::string_view get_section(std::string_view key_name) { return key_name.substr(0, key_name.find('.') + 1); }

Status make_unknown_key_error(const std::vector<ConfigKey>& keys, std::string_view name) {
    std::vector<std::string_view> siblings;
    for (const ConfigKey& key : keys) {
        if (get_section(key.name) == get_section(name)) siblings.push_back(key.name);
    }
    const std::string fix = siblings.empty() ? "`vdarray config keys` lists the keys"
                                             : fmt::format("use one of {}", fmt::join(siblings, ", "));
    return make_error(StatusCode::kInvalidArgument, "unknown configuration key {:?}; {}", name, fix);
}

Status set_key(const std::vector<ConfigKey>& keys, std::string_view name, std::string_view text) {
    if (name == "controller.network_thread_count") return {};  // Files of releases up to 0.5 can have it.
    const auto key = std::ranges::find(keys, name, &ConfigKey::name);
    if (key == keys.end()) return make_unknown_key_error(keys, name);
    const Status status = key->parse_value(text);
    return status.ok() ? status : make_error(status.code(), "{}: {}", name, get_message(status));
}

// Returns the value as --set would give it.
std::string convert_to_text(const toml::node& node) {
    if (const auto* text = node.as_string()) return text->get();
    if (const auto* integer = node.as_integer()) return fmt::to_string(integer->get());
    if (const auto* array = node.as_array()) {
        return absl::StrJoin(*array, ",", [](std::string* output, auto& item) { *output += convert_to_text(item); });
    }
    std::ostringstream stream;
    node.visit([&](const auto& value) { stream << value; });
    return stream.str();
}

Status add_line_number(const Status& status, const toml::node& node) {
    return status.ok() ? status
                       : make_error(status.code(), "line {}: {}", node.source().begin.line, get_message(status));
}

Status read_table(const toml::table& table, const std::string& prefix, const std::vector<ConfigKey>& keys) {
    for (const auto& [key, node] : table) {
        const std::string name = prefix + std::string(key.str());
        RETURN_IF_ERROR(node.is_table() ? read_table(*node.as_table(), name + ".", keys)
                                        : add_line_number(set_key(keys, name, convert_to_text(node)), node));
    }
    return {};
}

// Removes the array `name` from `document`.
template <typename Node>
Status extract_nodes(toml::table& document, std::string_view name, std::vector<Node>& nodes) {
    const toml::node* entries = document.get(name);
    if (entries == nullptr) return {};
    if (!entries->is_array_of_tables()) {
        return add_line_number(make_error(StatusCode::kInvalidArgument, "write one [[{}]] table per node", name),
                               *entries);
    }
    for (const toml::node& entry : *entries->as_array()) {
        RETURN_IF_ERROR(read_table(*entry.as_table(), "", bind_keys(nodes.emplace_back())));
    }
    document.erase(name);
    return {};
}

Status read_document(std::string_view text, NodeTables node_tables, Config& config) {
    Result<toml::table> parsed = parse_toml_document(text);
    RETURN_IF_ERROR(parsed.status());
    toml::table& document = *parsed;
    RETURN_IF_ERROR(extract_nodes(document, "controllers", config.controllers));
    RETURN_IF_ERROR(extract_nodes(document, "drives", config.drives));
    RETURN_IF_ERROR(extract_nodes(document, "spares", config.spares));
    RETURN_IF_ERROR(read_table(document, "", bind_keys(config)));
    if (node_tables == NodeTables::kRequired || !config.controllers.empty() || !config.drives.empty())
        return validate_config(config);
    RETURN_IF_ERROR(validate_object_store(config.object_store));
    const std::optional<Config::ObjectStore> source = config.get_source_object_store();
    return source ? validate_object_store(*source, "restore_source") : Status();
}

template <typename Settings>
std::string format_changed_keys(Settings& settings) {
    Settings defaults;
    const std::vector<ConfigKey> default_keys = bind_keys(defaults);
    const std::vector<ConfigKey> keys = bind_keys(settings);
    std::ostringstream output;
    for (size_t index = 0; index < keys.size(); ++index) {
        const std::string value = keys[index].format_value();
        if (value == default_keys[index].format_value()) continue;
        output << keys[index].name << " = ";
        if (keys[index].is_quoted) {
            output << toml::toml_formatter(toml::value(value), toml::format_flags::allow_unicode_strings) << "\n";
        } else {
            output << value << "\n";
        }
    }
    return output.str();
}

}  // namespace

Result<Config> parse_config(std::string_view text, const std::string& source_name, NodeTables node_tables) {
    Config config;
    const Status status = read_document(text, node_tables, config);
    if (status.ok()) return config;
    return make_error(status.code(), "{}: {}", source_name, get_message(status));
}

Result<Config> load_config_file(const std::filesystem::path& path, NodeTables node_tables) {
    const Result<std::string> text = read_whole_file(path);
    RETURN_IF_ERROR(text.status());
    return parse_config(*text, path, node_tables);
}

std::string format_config(Config config) {
    std::string text = format_changed_keys(config);
    for (auto& node : config.controllers) text += "\n[[controllers]]\n" + format_changed_keys(node);
    for (auto& node : config.drives) text += "\n[[drives]]\n" + format_changed_keys(node);
    for (auto& node : config.spares) text += "\n[[spares]]\n" + format_changed_keys(node);
    return text;
}

Status apply_setting(Config& config, std::string_view assignment) {
    const size_t separator_index = assignment.find('=');
    if (separator_index == std::string_view::npos) {
        return make_error(StatusCode::kInvalidArgument,
                          "setting {:?} has no value; write KEY=VALUE, such as log.device_size=1GiB", assignment);
    }
    std::vector<ConfigKey> keys = bind_keys(config);
    visit_nodes(config, [&](auto& node) {
        for (ConfigKey& key : bind_keys(node)) {
            key.name = node.name + "." + key.name;
            keys.push_back(std::move(key));
        }
    });
    return set_key(keys, assignment.substr(0, separator_index), assignment.substr(separator_index + 1));
}

}  // namespace vdarray
