#include "admin/drive_list.h"

#include <fmt/format.h>

#include "common/config_table.h"

namespace vdarray {
namespace {

constexpr std::array<std::string_view, 5> kFieldNames = {"name", "host", "admin_port", "log_port", "bulk_port"};

Status parse_drive(const Json& object, DriveNodeConfig& drive) {
    if (!object.is_object() || !object.contains("name") || !object.contains("host")) {
        return absl::InvalidArgumentError("give an object with at least name and host");
    }
    const std::vector<ConfigKey> keys = bind_keys(drive);
    for (const auto& field : object.items()) {
        if (std::ranges::count(kFieldNames, field.key()) == 0) {
            return make_error(StatusCode::kInvalidArgument, "unknown field {:?}; use {}", field.key(),
                              fmt::join(kFieldNames, ", "));
        }
        const ConfigKey& key = *std::ranges::find(keys, field.key(), &ConfigKey::name);
        const Status status = key.parse_value(key.is_quoted ? field.value().get<std::string>() : field.value().dump());
        if (!status.ok()) return make_error(StatusCode::kInvalidArgument, "{}: {}", key.name, get_message(status));
    }
    return {};
}

}  // namespace

Json format_drive_list(const std::vector<DriveNodeConfig>& drives) {
    Json list = Json::array();
    for (const DriveNodeConfig& drive : drives) {
        list.push_back({{"name", drive.name},
                        {"host", drive.host},
                        {"admin_port", drive.admin_port},
                        {"log_port", drive.log_port},
                        {"bulk_port", drive.bulk_port}});
    }
    return list;
}

Result<std::vector<DriveNodeConfig>> parse_drive_list(const Json& list) {
    if (!list.is_array()) return absl::InvalidArgumentError("drives must be an array");
    std::vector<DriveNodeConfig> drives(list.size());
    for (size_t index = 0; index < drives.size(); ++index) {
        if (const Status status = parse_drive(list[index], drives[index]); !status.ok()) {
            return make_error(StatusCode::kInvalidArgument, "drives[{}]: {}", index, get_message(status));
        }
    }
    return drives;
}

}  // namespace vdarray
