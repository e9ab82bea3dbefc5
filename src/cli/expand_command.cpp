#include "admin/drive_list.h"
#include "cli/api_command.h"
#include "common/config_file.h"
#include "local/cluster_file.h"

namespace vdarray {
namespace {

Status expand_array(const AdminClient& client, const ArrayTarget& target, bool is_json) {
    std::filesystem::path path = target.config_path.empty() ? kDefaultConfigPath : target.config_path;
    if (!target.directory.empty()) path = std::filesystem::path(target.directory) / kClusterConfigName;
    const Result<Config> config = load_config_file(path);
    RETURN_IF_ERROR(config.status());
    const Result<Json> result =
        client.call("POST", "/v1/array/expand", {{"drives", format_drive_list(config->drives)}});
    RETURN_IF_ERROR(result.status());
    const size_t added_count = result->at("added_drive_count");
    if (is_json) {
        fmt::print("{}\n", format_json(*result));
    } else if (added_count == 0) {
        fmt::print("The array already has the {} drives that {} lists.\n", config->drives.size(), path.string());
    } else {
        fmt::print("Added {} drives; the array has {}. Logs and data move in the background; see `vdarray status`.\n",
                   added_count, config->drives.size());
    }
    return {};
}

}  // namespace

void add_expand_command(CLI::App& array) {
    CLI::App& command = *array.add_subcommand("expand", "Add the drive groups that the configuration file newly lists");
    command.footer("The new drives must be running and blank. Drives cannot be removed later.");
    const auto is_json = add_flag(command, "--json", "Print the result as JSON");
    set_api_action(command, [is_json](const AdminClient& client, const ArrayTarget& target) {
        return expand_array(client, target, *is_json);
    });
    // With --endpoint, the file supplies only the drives.
    command.get_option("--config")->remove_excludes(command.get_option("--endpoint"));
    command.get_option("--endpoint")->remove_excludes(command.get_option("--config"));
}

}  // namespace vdarray
