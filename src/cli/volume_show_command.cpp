#include <fmt/format.h>

#include "cli/api_command.h"
#include "cli/label_options.h"
#include "cli/traffic_output.h"
#include "common/units.h"

namespace vdarray {
namespace {

std::string format_limits(const Json& volume) {
    std::vector<std::string> limits;
    if (volume.at("iops_limit") != 0) limits.push_back(format_cell(volume.at("iops_limit")) + " requests/s");
    if (volume.at("bandwidth_limit") != 0) limits.push_back(format_size(volume.at("bandwidth_limit")) + "/s");
    return limits.empty() ? "none" : fmt::format("{} per controller", fmt::join(limits, " and "));
}

std::string format_used_space(const Json& volume) {
    std::string text = format_size_cell(volume.at("used_bytes")) + " with its snapshots";
    if (volume.at("quota_bytes") != 0) text += ", of a quota of " + format_size(volume.at("quota_bytes"));
    if (volume.at("reserved_bytes") != 0) text += "; " + format_size(volume.at("reserved_bytes")) + " reserved";
    return text;
}

void print_paths(const Json& paths) {
    if (paths.empty()) return;
    Table table = {{"HOST", "ADDRESS", "PROTOCOL", "CONTROLLER"}};
    for (const Json& path : paths) {
        table.push_back({path.at("host"), path.at("address"), path.at("protocol"), path.at("controller")});
    }
    fmt::print("\n");
    print_table(table);
}

void print_volume_details(const Json& volume) {
    Table table = {
        {"Volume", fmt::format("{} (id {})", format_cell(volume.at("name")), format_cell(volume.at("id")))},
        {"WWID", format_cell(volume.at("wwid"))},
        {"Labels", format_labels(volume.at("labels"))},
        {"Size", format_size(volume.at("size_bytes"))},
        {"Space",
         fmt::format("{} allocated and {} stored, as of the last flush", format_size_cell(volume.at("allocated_bytes")),
                     format_size_cell(volume.at("stored_bytes")))},
        {"Used", format_used_space(volume)},
        {"Owner", fmt::format("{}, shard {}", format_cell(volume.at("owner")), format_cell(volume.at("shard")))},
        {"Volume group", format_cell(volume.at("group"))},
        {"Limits", format_limits(volume)},
    };
    if (!volume.at("origin").is_null()) table.push_back({"Clone of", volume.at("origin")});
    add_traffic_rows(volume.at("traffic"), table);
    table.push_back({"Hosts", format_cell(volume.at("hosts"))});
    table.push_back({"Paths", format_cell(volume.at("path_count"))});
    print_table(table);
    print_paths(volume.at("paths"));
    if (volume.at("snapshots").empty()) return;
    fmt::print("\n");
    print_snapshots(volume.at("snapshots"));
}

}  // namespace

void add_volume_show_command(CLI::App& parent) {
    CLI::App& command =
        *parent.add_subcommand("show", "Show a volume's rate, latency, space, hosts, paths and snapshots");
    const auto name = add_value<std::string>(command, "name", "NAME", "Name of the volume");
    set_api_request(
        command, [=](const AdminClient& client) { return call_resource(client, "GET", "volume", *name); },
        print_volume_details);
}

}  // namespace vdarray
