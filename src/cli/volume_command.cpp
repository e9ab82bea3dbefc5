#include <fmt/format.h>

#include "admin/upgrade_check.h"
#include "cli/api_command.h"
#include "cli/label_options.h"
#include "cli/output.h"
#include "common/units.h"

namespace vdarray {
namespace {

std::string format_limit(uint64_t size) { return size == 0 ? "-" : format_size(size); }

void print_volume_groups(const Json& volume_groups) {
    Table table = {{"VOLUME GROUP", "USED", "QUOTA", "RESERVED", "VOLUMES"}};
    for (const Json& entry : volume_groups) {
        table.push_back({entry.at("name"), format_size_cell(entry.at("used_bytes")),
                         format_limit(entry.at("quota_bytes")), format_limit(entry.at("reserved_bytes")),
                         format_cell(entry.at("volumes"))});
    }
    print_table(table);
}

void print_volumes(const Json& volumes) {
    Table table = {{"NAME", "SIZE", "ALLOCATED", "STORED", "OWNER", "VOLUME GROUP", "ATTACHED", "IOPS LIMIT",
                    "BANDWIDTH LIMIT", "USED", "QUOTA", "RESERVED"}};
    for (const Json& volume : volumes) {
        const uint64_t bandwidth_limit = volume.at("bandwidth_limit");
        table.push_back({volume.at("name"), format_size(volume.at("size_bytes")),
                         format_size_cell(volume.at("allocated_bytes")), format_size_cell(volume.at("stored_bytes")),
                         format_cell(volume.at("owner")), format_cell(volume.at("group")),
                         volume.at("is_attached") == true ? "yes" : "no",
                         volume.at("iops_limit") == 0 ? "-" : format_cell(volume.at("iops_limit")),
                         bandwidth_limit == 0 ? "-" : format_size(bandwidth_limit) + "/s",
                         format_size_cell(volume.at("used_bytes")), format_limit(volume.at("quota_bytes")),
                         format_limit(volume.at("reserved_bytes"))});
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

void add_create_command(CLI::App& parent) {
    CLI::App& command = *parent.add_subcommand("create", "Create thin volumes, all or none");
    const auto names = add_value<std::vector<std::string>>(command, "names", "NAME", "Names of the new volumes");
    const auto size = add_size_option(command, "Size of each volume");
    const auto size_text = std::make_shared<std::string>();
    command.get_option("--size")->transform([size_text](const std::string& text) { return *size_text = text; });
    const auto volume_group = add_value<std::string>(command, "--group", "GROUP",
                                                     "Volumes of one volume group share a shard and a write order");
    const auto set_labels = add_label_option(command);
    const auto request = [=](const AdminClient& client) -> Result<Json> {
        RETURN_IF_ERROR(check_names_are_not_units(*names, *size_text));
        Json body = {{"names", *names}, {"size_bytes", *size}, {"group", *volume_group}};
        set_labels(body);
        return client.call("POST", "/v1/volumes", body);
    };
    set_api_request(command, request, print_volumes);
}

void add_resize_command(CLI::App& parent) {
    CLI::App& command = *parent.add_subcommand("resize", "Grow a volume, also while it is attached");
    const auto name = add_value<std::string>(command, "name", "NAME", "Name of the volume");
    const auto size = add_size_option(command, "New size");
    const auto request = [=](const AdminClient& client) {
        return call_resource(client, "PATCH", "volume", *name, "", {{"size_bytes", *size}});
    };
    set_api_request(command, request, print_volume);
}

std::shared_ptr<std::optional<uint64_t>> add_optional_size(CLI::App& command, const std::string& name,
                                                           const std::string& description) {
    auto size = add_value<std::optional<uint64_t>>(command, name, "SIZE", description);
    command.get_option(name)->transform(make_size_parser());
    return size;
}

void add_limit_command(CLI::App& parent) {
    CLI::App& command =
        *parent.add_subcommand("limit", "Limit a volume's request rate, bandwidth or space, or reserve space");
    const auto name = add_value<std::string>(command, "name", "NAME", "Name of the volume");
    command.get_option("name")->required(false);
    const auto iops = add_value<std::optional<uint32_t>>(command, "--iops", "COUNT",
                                                         "Requests per second and controller; 0: no limit");
    const auto bandwidth =
        add_optional_size(command, "--bandwidth", "Bytes per second and controller, such as 100MB; 0: no limit");
    const auto quota = add_optional_size(command, "--quota", "Writes fail while it uses this much space; 0: no limit");
    const auto reservation = add_optional_size(command, "--reserve", "Space that other volumes cannot take; 0: none");
    const auto volume_group = add_volume_group_option(command, "Set the quota or reservation of this volume group");
    command.get_option("--group")->excludes("name", "--iops", "--bandwidth");
    const auto request = [=](const AdminClient& client) -> Result<Json> {
        Json changes = Json::object();
        if (*iops) changes["iops_limit"] = **iops;
        if (*bandwidth) changes["bandwidth_limit"] = **bandwidth;
        if (*quota) changes["quota_bytes"] = **quota;
        if (*reservation) changes["reserved_bytes"] = **reservation;
        if (!volume_group->empty()) return call_resource(client, "PATCH", "volume-group", *volume_group, "", changes);
        if (name->empty()) return make_error(StatusCode::kInvalidArgument, "give the name of a volume, or --group");
        return call_resource(client, "PATCH", "volume", *name, "", changes);
    };
    set_api_request(command, request, [=](const Json& result) {
        volume_group->empty() ? print_volume(result) : print_volume_groups(Json::array({result}));
    });
}

void print_deleted_volumes(const Json& volumes) {
    Table table = {{"NAME", "ID", "SIZE", "STORED", "SNAPSHOTS", "DELETED", "TIME LEFT"}};
    for (const Json& volume : volumes) {
        const int64_t minute_count = volume.at("remaining_seconds").get<int64_t>() / 60;
        table.push_back({volume.at("name"), format_cell(volume.at("id")), format_size(volume.at("size_bytes")),
                         format_size_cell(volume.at("stored_bytes")), format_cell(volume.at("snapshot_count")),
                         volume.at("deletion_time"), fmt::format("{}h{:02}m", minute_count / 60, minute_count % 60)});
    }
    print_table(table);
}

void add_list_command(CLI::App& parent) {
    CLI::App& command = *parent.add_subcommand("list", "List the volumes");
    const auto is_deleted = add_flag(command, "--deleted", "List those that `volume undelete` can restore");
    const auto filter_volumes = add_label_filter(command);
    command.get_option("--label")->excludes("--deleted");
    set_api_request(
        command,
        [=](const AdminClient& client) {
            return filter_volumes(client.call("GET", *is_deleted ? "/v1/deleted-volumes" : "/v1/volumes"));
        },
        [=](const Json& volumes) { *is_deleted ? print_deleted_volumes(volumes) : print_volumes(volumes); });
}

void add_rename_command(CLI::App& parent) {
    CLI::App& command =
        *parent.add_subcommand("rename", "Rename a volume. Its connections, grants and snapshots remain");
    const auto name = add_value<std::string>(command, "name", "NAME", "Name of the volume");
    const auto new_name = add_value<std::string>(command, "new_name", "NEW_NAME", "Its new name");
    const auto request = [=](const AdminClient& client) {
        return call_resource(client, "PATCH", "volume", *name, "", {{"name", *new_name}});
    };
    set_api_request(command, request, [](const Json& volume) {
        print_volume(volume);
        if (volume.at("is_attached") == true) fmt::print("Its NBD clients need the new name when they reconnect.\n");
    });
}

void add_clone_command(CLI::App& parent) {
    CLI::App& command = *parent.add_subcommand("clone", "Create a writable volume with the contents of a snapshot");
    const auto snapshot = add_value<std::string>(command, "snapshot", "VOLUME@NAME", "Name of the snapshot");
    const auto name = add_value<std::string>(command, "new_volume", "NEW_VOLUME", "Name of the new volume");
    const auto volume_group = add_volume_group_option(command, "Clone every volume of this volume group");
    const auto quota = add_optional_size(command, "--quota", "The space that the new volume or volume group may use");
    command.footer("With --group, the arguments are NAME NEW_GROUP, and each clone is named NEW_GROUP-VOLUME.");
    const auto set_labels = add_label_option(command);
    const auto request = [=](const AdminClient& client) {
        Json body = {{"snapshot", *snapshot}, {"name", *name}};
        set_labels(body);
        if (*quota) body["quota_bytes"] = **quota;
        return volume_group->empty() ? client.call("POST", "/v1/clones", body)
                                     : call_resource(client, "POST", "volume-group", *volume_group, "/clone", body);
    };
    set_api_request(command, request,
                    [](const Json& result) { result.is_array() ? print_volumes(result) : print_volume(result); });
}

void print_rollback(const Json& result) {
    constexpr size_t kMaxNameCount = 8;
    const std::vector<std::string> undo_names = result.at("undo_snapshots");
    const std::vector<std::string> omitted_names = result.at("omitted_volumes");
    fmt::print(
        "Rolled back {} volume(s). A snapshot keeps the previous contents until you delete it. To undo:\n"
        "  vdarray volume rollback {}\n",
        undo_names.size(), fmt::join(undo_names, " "));
    if (omitted_names.empty()) return;
    fmt::print(
        "Warning: the snapshot has other volumes, which were not rolled back: {}{}\n"
        "A database needs all of its volumes from the same snapshot.\n",
        fmt::join(std::span(omitted_names).first(std::min(omitted_names.size(), kMaxNameCount)), ", "),
        omitted_names.size() > kMaxNameCount ? ", ..." : "");
}

void add_rollback_command(CLI::App& parent) {
    CLI::App& command =
        *parent.add_subcommand("rollback", "Return volumes to snapshots, all or none. It can be undone");
    const auto names =
        add_value<std::vector<std::string>>(command, "snapshots", "VOLUME@NAME", "One snapshot of each volume");
    const auto is_forced = add_flag(command, "--force", "Although clients are attached. Unmount the volumes first");
    const auto volume_group =
        add_volume_group_option(command, "Return every volume of this volume group to snapshot NAME");
    const auto request = [=](const AdminClient& client) -> Result<Json> {
        const std::string query = fmt::format("?force={}", *is_forced);
        if (volume_group->empty()) return client.call("POST", "/v1/rollbacks" + query, {{"snapshots", *names}});
        if (names->size() > 1) return make_error(StatusCode::kInvalidArgument, "with --group, give one snapshot name");
        return call_resource(client, "POST", "volume-group", *volume_group, "/rollback" + query,
                             {{"snapshot", names->front()}});
    };
    set_api_request(command, request, print_rollback);
}

// Release 0.5 ignores purge=false.
Status check_array_can_undelete(const AdminClient& client) {
    const Result<Json> status = client.get_status();
    RETURN_IF_ERROR(status.status());
    if (supports_rolling_upgrade(*status)) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "the array runs vdarray {}, which cannot undelete a volume; upgrade it first, or add --purge to "
                      "destroy the volume",
                      format_cell(status->at("version")));
}

void add_delete_command(CLI::App& parent) {
    CLI::App& command =
        *parent.add_subcommand("delete", "Delete a volume and its snapshots. It can be undone for 24 hours");
    const auto name = add_value<std::string>(command, "name", "NAME", "Name of the volume");
    const auto is_forced = add_flag(command, "--force", "Delete it although clients are attached");
    const auto should_purge = add_flag(command, "--purge", "Free its space now. This cannot be undone");
    const auto request = [=](const AdminClient& client) -> Result<Json> {
        if (!*should_purge) RETURN_IF_ERROR(check_array_can_undelete(client));
        return call_resource(client, "DELETE", "volume", *name,
                             fmt::format("?force={}&purge={}", *is_forced, *should_purge));
    };
    set_api_request(command, request, [=](const Json&) {
        if (*should_purge) return fmt::print("Deleted and purged volume {}.\n", *name);
        fmt::print(
            "Deleted volume {0}.\n`vdarray volume undelete {0}` restores it for 24 hours, unless the array is "
            "nearly full.\n",
            *name);
    });
}

std::shared_ptr<std::optional<uint32_t>> add_id_option(CLI::App& command, const std::string& default_text) {
    auto id =
        add_value<std::optional<uint32_t>>(command, "--id", "ID", "From `volume list --deleted`. " + default_text);
    command.get_option("--id")->check(make_non_empty_check());
    return id;
}

void add_undelete_command(CLI::App& parent) {
    CLI::App& command = *parent.add_subcommand("undelete", "Restore a deleted volume, with its snapshots and grants");
    const auto name = add_value<std::string>(command, "name", "NAME", "Name of the deleted volume");
    const auto new_name = add_value<std::optional<std::string>>(command, "--as", "NEW_NAME", "Another name for it");
    const auto id = add_id_option(command, "Default: the last one deleted under that name");
    const auto request = [=](const AdminClient& client) {
        Json body = {{"name", new_name->value_or(*name)}};
        if (*id) body["id"] = **id;
        return call_resource(client, "POST", "deleted-volume", *name, "/undelete", body);
    };
    set_api_request(command, request, [](const Json& volume) {
        print_volume(volume);
        if (volume.at("released_reservation_bytes") == 0) return;
        fmt::print("warning: its reservation of {} no longer fits, and is removed; see `vdarray volume limit`.\n",
                   format_size(volume.at("released_reservation_bytes")));
    });
}

void add_purge_command(CLI::App& parent) {
    CLI::App& command = *parent.add_subcommand("purge", "Free the space of a deleted volume. This cannot be undone");
    const auto name = add_value<std::string>(command, "name", "NAME", "Name of the deleted volume");
    const auto id = add_id_option(command, "Needed if several have that name");
    const auto request = [=](const AdminClient& client) {
        return call_resource(client, "DELETE", "deleted-volume", *name, *id ? fmt::format("?id={}", **id) : "");
    };
    set_api_request(command, request, [name](const Json&) { fmt::print("Purged the deleted volume {}.\n", *name); });
}

}  // namespace

void add_volume_command(CLI::App& app) {
    CLI::App& parent = *app.add_subcommand("volume", "Create, show, change, clone, roll back and delete volumes");
    parent.require_subcommand(1);
    add_create_command(parent);
    add_list_command(parent);
    set_api_request(
        *parent.add_subcommand("groups", "List the volume groups, with their space and its limits"),
        [](const AdminClient& client) { return client.call("GET", "/v1/volume-groups"); }, print_volume_groups);
    add_volume_show_command(parent);
    add_resize_command(parent);
    add_limit_command(parent);
    add_label_command(parent, "label", "volume");
    add_rename_command(parent);
    add_clone_command(parent);
    add_volume_export_command(parent);
    add_rollback_command(parent);
    add_delete_command(parent);
    add_undelete_command(parent);
    add_purge_command(parent);
}

}  // namespace vdarray
