#include <algorithm>
#include <span>

#include "catalog/catalog.h"
#include "cli/api_command.h"
#include "cli/label_options.h"
#include "cli/output.h"
#include "common/names.h"
#include "common/units.h"

namespace vdarray {
namespace {

constexpr const char* kLockDescription = "For this long, such as 7d, nobody can delete the snapshot or its volumes";

std::string format_scheduled_volumes(const Json& schedule) {
    if (schedule.at("has_all_volumes") == true) return "(all)";
    const std::string volume_group = schedule.at("group");
    return format_cell(schedule.at("volumes")) + (volume_group.empty() ? "" : " (volume group " + volume_group + ")");
}

void print_schedules(const Json& schedules) {
    Table table = {{"SCHEDULE", "EVERY", "KEEP", "LOCK", "NEXT", "VOLUMES"}};
    for (const Json& schedule : schedules) {
        const int64_t lock_seconds = schedule.at("lock_seconds");
        table.push_back({schedule.at("name"), format_duration(schedule.at("interval_seconds").get<int64_t>() * 1s),
                         format_cell(schedule.at("keep_count")),
                         lock_seconds == 0 ? "-" : format_duration(lock_seconds * 1s),
                         schedule.at("is_at_limit") == true ? "none: too many snapshots" : schedule.at("next_time"),
                         format_scheduled_volumes(schedule)});
    }
    print_table(table);
}

// Returns a function that makes the request's body from the name and the volumes.
std::function<Json()> add_name_and_volumes(CLI::App& command, const std::string& name_description) {
    const auto name = add_value<std::string>(command, "name", "NAME", name_description);
    const auto volumes = add_value<std::vector<std::string>>(command, "volumes", "VOLUME", "Names of the volumes");
    command.get_option("volumes")->required(false);
    const auto has_all_volumes = add_flag(command, "--all", "Every volume that exists when the snapshot is taken");
    const auto volume_group = add_volume_group_option(command, "Every volume that this volume group then has");
    const auto set_lock = add_seconds_option(command, "--lock", "lock_seconds", kLockDescription);
    const auto set_labels = add_label_option(command);
    return [=] {
        Json body = {
            {"name", *name}, {"volumes", *volumes}, {"group", *volume_group}, {"has_all_volumes", *has_all_volumes}};
        set_lock(body);
        set_labels(body);
        return body;
    };
}

void add_create_command(CLI::App& parent) {
    CLI::App& command = *parent.add_subcommand("create", "Take one crash-consistent snapshot of several volumes");
    const auto make_body = add_name_and_volumes(command, "Name of the snapshot. Each volume's part is VOLUME@NAME");
    const auto request = [=](const AdminClient& client) -> Result<Json> {
        const Json body = make_body();
        const std::optional<SnapshotName> parts = SnapshotName::parse(body.at("name").get<std::string>());
        if (!parts) return client.call("POST", "/v1/snapshots", body);
        return make_error(StatusCode::kInvalidArgument,
                          "give the name and then the volumes: vdarray snapshot create {} {}", parts->snapshot,
                          parts->volume);
    };
    set_api_request(command, request, print_snapshots);
}

// Returns them oldest first.
Result<Json> fetch_volume_snapshots(const AdminClient& client, const std::vector<std::string>& volumes) {
    constexpr size_t kBatchSize = 100;  // The longest names then fit in a URL of 8 KiB.
    for (const std::string& volume : volumes) RETURN_IF_ERROR(validate_name(volume, "volume name"));
    std::vector<Json> snapshots;
    for (size_t offset = 0; offset < volumes.size(); offset += kBatchSize) {
        const auto names = std::span(volumes).subspan(offset, std::min(kBatchSize, volumes.size() - offset));
        const Result<Json> batch = client.call("GET", fmt::format("/v1/snapshots?volume={}", fmt::join(names, ",")));
        RETURN_IF_ERROR(batch.status());
        snapshots.insert(snapshots.end(), batch->begin(), batch->end());
    }
    std::ranges::sort(snapshots, {}, [](const Json& snapshot) {
        return std::pair(snapshot.at("id").get<uint64_t>(), snapshot.at("volume").get<std::string_view>());
    });
    return Json(std::move(snapshots));
}

void add_list_command(CLI::App& parent) {
    CLI::App& command = *parent.add_subcommand("list", "List the snapshots, and the space that only each one uses");
    const auto volumes =
        add_value<std::vector<std::string>>(command, "volumes", "VOLUME", "Only those of these volumes");
    command.get_option("volumes")->required(false);
    const auto volume_group = add_volume_group_option(command, "Only those of this volume group");
    command.get_option("--group")->excludes("volumes");
    const auto request = [=](const AdminClient& client) -> Result<Json> {
        if (!volume_group->empty()) {
            RETURN_IF_ERROR(validate_name(*volume_group, "group name"));
            return client.call("GET", "/v1/snapshots?group=" + *volume_group);
        }
        return volumes->empty() ? client.call("GET", "/v1/snapshots") : fetch_volume_snapshots(client, *volumes);
    };
    const auto filter_snapshots = add_label_filter(command);
    set_api_request(
        command, [=](const AdminClient& client) { return filter_snapshots(request(client)); }, print_snapshots);
}

// Turns `NAME VOLUME...` into VOLUME@NAME. The results need no percent-encoding.
Result<std::vector<std::string>> expand_snapshot_names(std::vector<std::string> names) {
    if (const std::string first = names.front(); !SnapshotName::parse(first)) {
        RETURN_IF_ERROR(validate_name(first, "snapshot name"));
        if (names.size() == 1) return names;
        names.erase(names.begin());
        for (std::string& name : names) {
            RETURN_IF_ERROR(validate_name(name, "volume name"));
            name += '@' + first;
        }
    }
    for (const std::string& name : names) {
        const std::optional<SnapshotName> parts = SnapshotName::parse(name);
        if (!parts)
            return make_error(StatusCode::kInvalidArgument, "{:?} does not have the form VOLUME@SNAPSHOT", name);
        RETURN_IF_ERROR(validate_name(parts->volume, "volume name"));
        RETURN_IF_ERROR(validate_name(parts->snapshot, "snapshot name"));
    }
    return names;
}

Result<Json> delete_snapshots(const AdminClient& client, const std::vector<std::string>& arguments, bool is_forced) {
    const Result<std::vector<std::string>> names = expand_snapshot_names(arguments);
    RETURN_IF_ERROR(names.status());
    const std::string path = is_forced ? "/v1/snapshot-deletions?force=true" : "/v1/snapshot-deletions";
    RETURN_IF_ERROR(client.call("POST", path, {{"snapshots", *names}}).status());
    return Json(*names);
}

void add_delete_command(CLI::App& parent) {
    CLI::App& command =
        *parent.add_subcommand("delete", "Delete snapshots, all or none. Their clones remain. This cannot be undone");
    const auto names = add_value<std::vector<std::string>>(
        command, "names", "NAME", "Either VOLUME@NAME..., or NAME VOLUME..., or NAME alone for all its volumes");
    const auto is_forced = add_flag(command, "--force", "Delete them although clients are attached");
    set_api_request(
        command, [=](const AdminClient& client) { return delete_snapshots(client, *names, *is_forced); },
        [](const Json& deleted_names) {
            for (const Json& name : deleted_names) fmt::print("Deleted snapshot {}.\n", format_cell(name));
        });
}

void add_lock_command(CLI::App& parent) {
    CLI::App& command = *parent.add_subcommand("lock", "Protect a snapshot from deletion. This cannot be undone");
    const auto name =
        add_value<std::string>(command, "name", "NAME", "NAME or VOLUME@NAME. All its volumes are locked");
    const auto set_lock = add_seconds_option(command, "--for", "lock_seconds", kLockDescription);
    command.get_option("--for")->required();
    const auto is_forced = add_flag(command, "--force", "Accept VOLUME@NAME although the snapshot has other volumes");
    const auto request = [=](const AdminClient& client) -> Result<Json> {
        RETURN_IF_ERROR(expand_snapshot_names({*name}).status());
        Json body;
        set_lock(body);
        return client.call("POST", "/v1/snapshots/" + *name + (*is_forced ? "/lock?force=true" : "/lock"), body);
    };
    set_api_request(command, request, [name](const Json& result) {
        fmt::print("Snapshot {} is locked until {}.\n", *name, format_cell(result.at("lock_end_time")));
    });
}

void add_schedule_command(CLI::App& parent) {
    CLI::App& command = *parent.add_subcommand("schedule", "Add or replace a schedule of snapshots");
    command.footer("The first snapshot is taken at once. `vdarray snapshot schedules` lists the schedules.");
    const auto make_body = add_name_and_volumes(command, "Name of the schedule. Its snapshots are named NAME-TIME");
    const auto interval_ns = add_value<int64_t>(command, "--every", "DURATION",
                                                "Such as 15m or 1d. Snapshots are taken at its multiples in UTC");
    command.get_option("--every")->transform(make_duration_parser())->required();
    const auto keep_count =
        add_value<uint32_t>(command, "--keep", "COUNT", "Older snapshots of the schedule are deleted");
    command.get_option("--keep")->required();
    const auto may_replace =
        add_flag(command, "--replace", "Replace the schedule of that name. Volumes that leave it keep their snapshots");
    const auto request = [=](const AdminClient& client) -> Result<Json> {
        const Duration interval(*interval_ns);
        if (interval % 1s != 0s) {
            return make_error(StatusCode::kInvalidArgument, "--every {} is not a whole number of seconds",
                              format_duration(interval));
        }
        Json body = make_body();
        body.update({{"interval_seconds", interval / 1s}, {"keep_count", *keep_count}, {"may_replace", *may_replace}});
        return client.call("POST", "/v1/schedules", body);
    };
    set_api_request(command, request, [](const Json& schedule) { print_schedules(Json::array({schedule})); });
}

void add_unschedule_command(CLI::App& parent) {
    CLI::App& command = *parent.add_subcommand("unschedule", "Remove a schedule, and keep its snapshots");
    const auto name = add_value<std::string>(command, "name", "NAME", "Name of the schedule");
    set_api_request(
        command, [name](const AdminClient& client) { return call_resource(client, "DELETE", "schedule", *name); },
        [name](const Json&) {
            fmt::print("Removed schedule {}. Its snapshots remain until you delete them.\n", *name);
        });
}

}  // namespace

void add_snapshot_command(CLI::App& app) {
    CLI::App& parent = *app.add_subcommand("snapshot", "Take, list, delete, lock and schedule snapshots");
    parent.footer(
        "`vdarray volume clone` and `vdarray volume rollback` use them, and `vdarray host grant` exports them.");
    parent.require_subcommand(1);
    add_create_command(parent);
    add_list_command(parent);
    add_delete_command(parent);
    add_lock_command(parent);
    add_label_command(parent, "label", "snapshot");
    add_label_command(parent, "label-schedule", "schedule");
    add_schedule_command(parent);
    set_api_request(
        *parent.add_subcommand("schedules", "List the schedules"),
        [](const AdminClient& client) { return client.call("GET", "/v1/schedules"); }, print_schedules);
    add_unschedule_command(parent);
}

}  // namespace vdarray
