#include "cli/state_file.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <span>

#include "common/toml_document.h"
#include "common/units.h"

namespace vdarray {
namespace {

enum class ValueType : uint8_t { kText, kTextList, kFlag, kCount, kSize, kSeconds, kLabels };

struct KeyDefinition {
    std::string_view key;
    const char* field;  // In the request.
    ValueType type;
};

constexpr KeyDefinition kNameKey{"name", "name", ValueType::kText};
constexpr KeyDefinition kGroupKey{"group", "group", ValueType::kText};
constexpr KeyDefinition kQuotaKey{"quota", "quota_bytes", ValueType::kSize};
constexpr KeyDefinition kReserveKey{"reserve", "reserved_bytes", ValueType::kSize};
constexpr KeyDefinition kVolumesKey{"volumes", "volumes", ValueType::kTextList};
constexpr KeyDefinition kLabelsKey{"labels", "labels", ValueType::kLabels};

constexpr KeyDefinition kVolumeKeys[] = {kNameKey,
                                         {"size", "size_bytes", ValueType::kSize},
                                         kGroupKey,
                                         {"iops", "iops_limit", ValueType::kCount},
                                         {"bandwidth", "bandwidth_limit", ValueType::kSize},
                                         kQuotaKey,
                                         kReserveKey,
                                         kLabelsKey};
constexpr KeyDefinition kVolumeGroupKeys[] = {kNameKey, kQuotaKey, kReserveKey};
constexpr KeyDefinition kHostKeys[] = {kNameKey,
                                       {"nqn", "nqn", ValueType::kText},
                                       {"addresses", "addresses", ValueType::kTextList},
                                       {"multi_conn", "multi_conn", ValueType::kFlag},
                                       kVolumesKey,
                                       kLabelsKey};
constexpr KeyDefinition kScheduleKeys[] = {kNameKey,
                                           kVolumesKey,
                                           kGroupKey,
                                           {"all", "has_all_volumes", ValueType::kFlag},
                                           {"every", "interval_seconds", ValueType::kSeconds},
                                           {"keep", "keep_count", ValueType::kCount},
                                           {"lock", "lock_seconds", ValueType::kSeconds},
                                           kLabelsKey};

std::span<const KeyDefinition> get_table_keys(std::string_view table_name) {
    if (table_name == "volumes") return kVolumeKeys;
    if (table_name == "groups") return kVolumeGroupKeys;
    if (table_name == "hosts") return kHostKeys;
    if (table_name == "schedules") return kScheduleKeys;
    return {};
}

Status make_line_error(const toml::node& node, std::string_view message) {
    return make_error(StatusCode::kInvalidArgument, "line {}: {}", node.source().begin.line, message);
}

// Returns a string or an integer as the command line would give it, and otherwise an empty string.
std::string get_argument_text(const toml::node& node) {
    return node.is_integer() ? fmt::to_string(node.as_integer()->get()) : node.value_or(std::string());
}

Result<Json> convert_seconds(const std::string& text) {
    const Result<Duration> duration = parse_duration(text);
    RETURN_IF_ERROR(duration.status());
    if (*duration % 1s == 0s) return Json(*duration / 1s);
    return make_error(StatusCode::kInvalidArgument, "{} is not a whole number of seconds", text);
}

Result<Json> convert_labels(const toml::node& node) {
    Status error = absl::InvalidArgumentError(
        R"(write it as { team = "payments" }, with quotes around each value and around a key that has a dot)");
    if (!node.is_table()) return error;
    Json labels = Json::object();
    for (const auto& [key, value] : *node.as_table()) {
        if (!value.is_string()) return error;
        labels[std::string(key.str())] = value.as_string()->get();
    }
    return labels;
}

Result<Json> convert_value(const toml::node& node, ValueType type) {
    switch (type) {
        case ValueType::kText:
            if (node.is_string()) return Json(node.as_string()->get());
            return absl::InvalidArgumentError("write one text in quotes");
        case ValueType::kTextList: {
            const toml::array* array = node.as_array();
            if (array == nullptr || !(array->empty() || array->is_homogeneous<std::string>()))
                return absl::InvalidArgumentError(R"(write a list of texts in quotes, such as ["a", "b"])");
            Json texts = Json::array();
            for (const toml::node& item : *array) texts.push_back(item.as_string()->get());
            return texts;
        }
        case ValueType::kFlag:
            if (node.is_boolean()) return Json(node.as_boolean()->get());
            return absl::InvalidArgumentError("write true or false, without quotes");
        case ValueType::kCount:
            if (uint32_t count = 0; absl::SimpleAtoi(get_argument_text(node), &count)) return Json(count);
            return make_error(StatusCode::kInvalidArgument, "write an integer from 0 to {}", UINT32_MAX);
        case ValueType::kSize: {
            if (get_argument_text(node).empty()) return absl::InvalidArgumentError(R"(write a size such as "300GB")");
            const Result<uint64_t> size = parse_size(get_argument_text(node));
            RETURN_IF_ERROR(size.status());
            return Json(*size);
        }
        case ValueType::kSeconds:
            return convert_seconds(get_argument_text(node));
        case ValueType::kLabels:
            break;
    }
    return convert_labels(node);
}

Status read_entry(const toml::table& table, const std::string& table_name, StateFile& file) {
    const std::span<const KeyDefinition> keys = get_table_keys(table_name);
    const std::string pointer = fmt::format("/{}/{}", table_name, file.request[table_name].size());
    file.line_numbers[pointer] = table.source().begin.line;
    Json entry = Json::object();
    for (const auto& [key, node] : table) {
        const auto definition = std::ranges::find(keys, key.str(), &KeyDefinition::key);
        if (definition == keys.end()) {
            std::vector<std::string_view> names;
            for (const KeyDefinition& known : keys) names.push_back(known.key);
            return make_line_error(
                node, fmt::format("unknown key {:?} in [[{}]]; use {}", key.str(), table_name, fmt::join(names, ", ")));
        }
        Result<Json> value = convert_value(node, definition->type);
        if (!value.ok()) return make_line_error(node, fmt::format("{}: {}", key.str(), get_message(value.status())));
        if (key == "lock" && *value == 0) continue;
        entry[definition->field] = *std::move(value);
        const std::string field_pointer = fmt::format("{}/{}", pointer, definition->field);
        file.line_numbers[field_pointer] = node.source().begin.line;
        for (size_t index = 0; node.is_array() && index < node.as_array()->size(); ++index)
            file.line_numbers[fmt::format("{}/{}", field_pointer, index)] =
                node.as_array()->at(index).source().begin.line;
    }
    if (!entry.contains("name"))
        return make_line_error(table, fmt::format("this [[{}]] table has no name", table_name));
    file.request[table_name].push_back(std::move(entry));
    return {};
}

Status read_document(std::string_view text, StateFile& file) {
    const Result<toml::table> document = parse_toml_document(text);
    RETURN_IF_ERROR(document.status());
    for (const auto& [key, node] : *document) {
        const std::string name(key.str());
        if (get_table_keys(name).empty()) {
            return make_line_error(
                node, fmt::format("unknown table {:?}; use [[volumes]], [[groups]], [[hosts]] or [[schedules]]", name));
        }
        if (!node.is_array() || !(node.is_array_of_tables() || node.as_array()->empty()))
            return make_line_error(node, fmt::format("write one [[{}]] table, with a name, for each object", name));
        file.request[name] = Json::array();
        file.line_numbers['/' + name] = node.source().begin.line;
        for (const toml::node& entry : *node.as_array()) RETURN_IF_ERROR(read_entry(*entry.as_table(), name, file));
    }
    return {};
}

}  // namespace

Status StateFile::locate_error(const Status& error) const {
    const std::string_view message = get_message(error);
    const size_t pointer_size = message.find(": ");
    if (!message.starts_with('/') || pointer_size == std::string_view::npos) return error;
    // A field that the file omits has the line of its table.
    for (std::string pointer(message.substr(0, pointer_size)); !pointer.empty(); pointer.resize(pointer.rfind('/'))) {
        if (const auto entry = line_numbers.find(pointer); entry != line_numbers.end())
            return make_error(error.code(), "{}: line {}{}", name, entry->second, message.substr(pointer_size));
    }
    return error;
}

Result<StateFile> parse_state_file(std::string_view text, const std::string& name) {
    StateFile file{.name = name, .request = Json::object()};
    const Status status = read_document(text, file);
    if (status.ok()) return file;
    return make_error(status.code(), "{}: {}", name, get_message(status));
}

}  // namespace vdarray
