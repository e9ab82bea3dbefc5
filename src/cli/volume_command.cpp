#include "cli/api_command.h"
#include "cli/output.h"
#include "common/units.h"

namespace vdarray {
namespace {

void print_volumes(const Json& volumes) {
    Table table = {
        {"NAME", "SIZE", "ALLOCATED", "STORED", "OWNER", "GROUP", "ATTACHED", "IOPS LIMIT", "BANDWIDTH LIMIT"}};
    for (const Json& volume : volumes) {
        const uint64_t bandwidth_limit = volume.at("bandwidth_limit");
        table.push_back({volume.at("name"), format_size(volume.at("size_bytes")),
                         format_size_cell(volume.at("allocated_bytes")), format_size_cell(volume.at("stored_bytes")),
                         format_cell(volume.at("owner")), format_cell(volume.at("group")),
                         volume.at("is_attached") == true ? "yes" : "no",
                         volume.at("iops_limit") == 0 ? "-" : format_cell(volume.at("iops_limit")),
                         bandwidth_limit == 0 ? "-" : format_size(bandwidth_limit) + "/s"});
    }
    print_table(table);
}

void print_volume(const Json& volume) { print_volumes(Json::array({volume})); }

std::shared_ptr<uint64_t> add_size_option(CLI::App& command, const std::string& description) {
    auto size = add_value<uint64_t>(command, "--size", "SIZE", description + ", such as 300GB, 300G or 1.5TiB");
    command.get_option("--size")->transform(make_size_parser())->required();
    return size;
}

// In `--size 5000 GB`, the unit arrives as a name.
Status check_names_are_not_units(const std::vector<std::string>& names, const std::string& size_text) {
    for (const std::string& name : names) {
        if (name.empty() || !parse_size(fmt::format("{} {}", size_text, name)).ok()) continue;
        return make_error(StatusCode::kInvalidArgument,
                          "{1:?} would be a volume name; write --size {0}{1} without a space, or {0}B for bytes",
                          size_text, name);
    }
    return {};
}

void add_create_command(CLI::App& group) {
    CLI::App& command = *group.add_subcommand("create", "Create thin volumes, all or none");
    const auto names = add_value<std::vector<std::string>>(command, "names", "NAME", "Names of the new volumes");
    const auto size = add_size_option(command, "Size of each volume");
    const auto size_text = std::make_shared<std::string>();
    command.get_option("--size")->transform([size_text](const std::string& text) { return *size_text = text; });
    const auto volume_group =
        add_value<std::string>(command, "--group", "GROUP", "Volumes of one group share a shard and a write order");
    const auto request = [=](const AdminClient& client) -> Result<Json> {
        RETURN_IF_ERROR(check_names_are_not_units(*names, *size_text));
        return client.call("POST", "/v1/volumes", {{"names", *names}, {"size_bytes", *size}, {"group", *volume_group}});
    };
    set_api_request(command, request, print_volumes);
}

void add_resize_command(CLI::App& group) {
    CLI::App& command = *group.add_subcommand("resize", "Grow a volume, also while it is attached");
    const auto name = add_value<std::string>(command, "name", "NAME", "Name of the volume");
    const auto size = add_size_option(command, "New size");
    const auto request = [=](const AdminClient& client) {
        return call_resource(client, "PATCH", "volume", *name, "", {{"size_bytes", *size}});
    };
    set_api_request(command, request, print_volume);
}

void add_limit_command(CLI::App& group) {
    CLI::App& command = *group.add_subcommand("limit", "Limit a volume's request rate or bandwidth, per controller");
    const auto name = add_value<std::string>(command, "name", "NAME", "Name of the volume");
    const auto iops =
        add_value<std::optional<uint32_t>>(command, "--iops", "COUNT", "Requests per second; 0: no limit");
    const auto bandwidth = add_value<std::optional<uint64_t>>(command, "--bandwidth", "SIZE",
                                                              "Bytes per second, such as 100MB; 0: no limit");
    command.get_option("--bandwidth")->transform(make_size_parser());
    const auto request = [=](const AdminClient& client) {
        Json changes = Json::object();
        if (*iops) changes["iops_limit"] = **iops;
        if (*bandwidth) changes["bandwidth_limit"] = **bandwidth;
        return call_resource(client, "PATCH", "volume", *name, "", changes);
    };
    set_api_request(command, request, print_volume);
}

void add_delete_command(CLI::App& group) {
    CLI::App& command = *group.add_subcommand("delete", "Delete a volume and its data. This cannot be undone");
    const auto name = add_value<std::string>(command, "name", "NAME", "Name of the volume");
    const auto is_forced = add_flag(command, "--force", "Delete it although clients are attached");
    const auto request = [=](const AdminClient& client) {
        return call_resource(client, "DELETE", "volume", *name, *is_forced ? "?force=true" : "");
    };
    set_api_request(command, request, [name](const Json&) { fmt::print("Deleted volume {}.\n", *name); });
}

}  // namespace

void add_volume_command(CLI::App& app) {
    CLI::App& group = *app.add_subcommand("volume", "Create, list, grow, limit and delete volumes");
    group.require_subcommand(1);
    add_create_command(group);
    set_api_request(
        *group.add_subcommand("list", "List the volumes"),
        [](const AdminClient& client) { return client.call("GET", "/v1/volumes"); }, print_volumes);
    add_resize_command(group);
    add_limit_command(group);
    add_delete_command(group);
}

}  // namespace vdarray
