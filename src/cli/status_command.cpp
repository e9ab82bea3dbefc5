#include <fmt/format.h>
#include "admin/upgrade_check.h"
#include "cli/api_command.h"
#include "cli/output.h"
#include "cli/traffic_output.h"
#include "common/units.h"
#include "local/wait.h"

namespace vdarray {
namespace {

std::string format_fill(const Json& used, const Json& capacity) {
    if (capacity == 0) return "-";
    return fmt::format("{:.0f}% of {}", 100 * used.get<double>() / capacity.get<double>(), format_size_cell(capacity));
}

std::string format_drive_group_fills(const Json& capacity) {
    std::string text;
    for (const Json& drive_group : capacity.at("drive_groups")) {
        text += (text.empty() ? "" : ", ") + format_fill(drive_group.at("used_bytes"), drive_group.at("total_bytes"));
    }
    const Json& remaining_bytes = capacity.at("rebalance_remaining_bytes");
    if (remaining_bytes != 0) text += fmt::format("; rebalancing, {} to move", format_size_cell(remaining_bytes));
    return text;
}

std::string format_slowest_volumes(const Json& volumes) {
    std::vector<std::string> entries(std::min<size_t>(volumes.size(), 3));
    for (size_t index = 0; index < entries.size(); ++index) {
        entries[index] = fmt::format("{} ({})", format_cell(volumes[index].at("name")),
                                     format_worst_latency(volumes[index].at("traffic")));
    }
    return fmt::format("{}", fmt::join(entries, ", "));
}

std::string format_lag(const Json& object_store) {
    std::string lag = fmt::format("{:.1f} s behind", object_store.at("lag_seconds").get<double>());
    if (!object_store.value("is_restore_point_known", true)) lag = "unknown while a shard has no owner";
    const Json& seconds = object_store.at("seconds_until_stall");
    if (!seconds.is_null()) lag += fmt::format("; writes would stall {} s after flush stops", format_cell(seconds));
    return lag;
}

std::string format_replica(const Json& replica) {
    if (replica.is_null()) return "none";
    std::string text = "no known restore point";
    if (!replica.at("restore_point").is_null()) {
        text = fmt::format("{:.1f} s behind, at {}", replica.at("lag_seconds").get<double>(),
                           format_cell(replica.at("restore_point")));
    }
    if (!replica.at("oldest_restore_point").is_null())
        text += "; restorable back to " + format_cell(replica.at("oldest_restore_point"));
    if (replica.at("remaining_bytes") != 0)
        text += fmt::format("; {} to copy", format_size_cell(replica.at("remaining_bytes")));
    return text;
}

std::string format_encryption(const Json& encryption) {
    if (encryption.is_null()) return "-";
    const Json& state = encryption.at("state");
    if (state == "off") return "off; all volume data is stored in plaintext";
    std::string text = fmt::format("on, with key {} since {}", format_cell(encryption.at("key_id")),
                                   format_cell(encryption.at("key_change_time")));
    if (encryption.at("is_key_pending")) text += "; that key takes effect once the bucket has the catalog";
    if (state == "on") return text;
    return fmt::format("{}; up to {} still plaintext, {}", text, format_size_cell(encryption.at("plaintext_bytes")),
                       state == "converting" ? "encrypting earlier data" : "erasing free space");
}

void print_recovery(const Json& status) {
    if (const Json& restore = status.at("restore"); !restore.is_null()) {
        fmt::print("\nRestored from array {}{}. The source is {} needed.\n", format_cell(restore.at("source_array_id")),
                   restore.at("is_drill") ? " as a drill" : "", restore.at("is_source_needed") ? "still" : "no longer");
    }
    if (status.at("holds").empty()) return;
    fmt::print("\n");
    print_holds(status.at("holds"));
}

Table make_catalog_rows(const Json& status) {
    if (status.at("has_catalog") != true) return {Table::value_type{"Volumes", "unknown until the catalog is back"}};
    const Json& capacity = status.at("capacity");
    const Json& upgrade = status.at("upgrade");
    const auto format_usage = [is_known = capacity.value("is_usage_known", true)](const std::string& text) {
        return is_known ? text : "unknown while a shard has no owner";
    };
    return {
        {"Capacity", format_usage(fmt::format("{} used ({}), of which {} was live at the last collection",
                                              format_size_cell(capacity.at("used_bytes")),
                                              format_fill(capacity.at("used_bytes"), capacity.at("total_bytes")),
                                              format_size_cell(capacity.at("live_bytes"))))},
        {"Drive groups", format_usage(format_drive_group_fills(capacity))},
        {"Provisioned", fmt::format("{} in {} volume(s)", format_size_cell(capacity.at("provisioned_bytes")),
                                    format_cell(capacity.at("volume_count")))},
        {"Retained",
         format_usage(fmt::format(
             "{} by {} volume snapshot(s), {} by {} deleted volume(s)", format_size_cell(capacity.at("snapshot_bytes")),
             format_cell(capacity.at("snapshot_count")), format_size_cell(capacity.at("deleted_volume_bytes")),
             format_cell(capacity.at("deleted_volume_count"))))},
        {"Restore point", format_lag(status.at("object_store"))},
        {"Replica", format_replica(status.value("replica", Json()))},
        {"Encryption", format_encryption(status.at("encryption"))},
        {"Feature version", format_cell(upgrade.at("feature_version")) +
                                (upgrade.at("is_in_progress") ? "; an upgrade is in progress" : "")},
    };
}

void print_summary(const Json& status) {
    const Json& tolerable = status.at("tolerable_failures");
    Table table = {
        {"Array", fmt::format("{} (id {}), as seen by {}", format_cell(status.at("array_name")),
                              format_cell(status.at("array_id")), format_cell(status.at("reported_by")))},
        {"Health", status.at("health")},
        {"Can still lose", fmt::format("{} controller(s) and any {} drive(s)", format_cell(tolerable.at("controllers")),
                                       format_cell(tolerable.at("drives")))},
        {"Spares", fmt::format("{} available", status.value("available_spare_count", 0))},
    };
    std::ranges::move(make_catalog_rows(status), std::back_inserter(table));
    add_traffic_rows(status.at("traffic"), table);
    if (const Json& volumes = status.at("traffic").at("slowest_volumes"); !volumes.empty()) {
        table.push_back({"Slowest", format_slowest_volumes(volumes)});
    }
    print_table(table);
    print_recovery(status);
    print_problems(status.at("problems"));
}

void print_controllers(const Json& controllers) {
    Table table = {{"CONTROLLER", "STATE", "SHARDS", "UNFLUSHED", "TO REPLAY", "HOST", "NBD", "NVME", "VERSION"}};
    for (const Json& node : controllers) {
        table.push_back({node.at("name"), node.at("state"), format_cell(node.at("shard_count")),
                         format_size_cell(node.at("unflushed_bytes")),
                         format_size_cell(node.at("replay_remaining_bytes")), node.at("host"),
                         format_cell(node.at("nbd_port")), format_cell(node.at("nvme_port")),
                         format_cell(node.at("version"))});
    }
    print_table(table);
}

void print_drives(const Json& drives) {
    Table table = {{"DRIVE", "STATE", "DRIVE GROUP", "LOG", "LOCAL DISK", "VERSION", "ACTIVITY"}};
    for (const Json& node : drives) {
        table.push_back({node.at("name"), node.at("state"), format_cell(node.at("group")),
                         format_fill(node.at("log_used_bytes"), node.at("log_capacity_bytes")),
                         format_fill(node.at("disk_used_bytes"), node.at("disk_capacity_bytes")),
                         format_cell(node.at("version")), format_drive_activity(node)});
    }
    print_table(table);
}

void print_spares(const Json& spares) {
    if (spares.empty()) return;
    Table table = {{"SPARE", "STATE", "VERSION"}};
    for (const Json& node : spares)
        table.push_back({node.at("name"), node.at("state"), format_cell(node.at("version"))});
    fmt::print("\n");
    print_table(table);
}

// Releases before 0.6 lack many members of the status.
void print_status_of_early_release(const Json& status) {
    print_table({{"Array", format_cell(status.at("array_name"))}, {"Health", format_cell(status.at("health"))}});
    print_problems(status.at("problems"));
    fmt::print(
        "\nThe array runs vdarray {}, and this program is {}. Run `vdarray array upgrade check` before you restart any "
        "node.\n",
        format_cell(status.at("version")), get_program_release().version);
}

void print_status(const Json& status) {
    if (!supports_rolling_upgrade(status)) return print_status_of_early_release(status);
    print_summary(status);
    fmt::print("\n");
    print_controllers(status.at("controllers"));
    fmt::print("\n");
    print_drives(status.at("drives"));
    print_spares(status.value("spares", Json::array()));
}

Result<Json> wait_for_status_field(const AdminClient& client, const char* field, const Json& expected,
                                   Duration timeout) {
    Result<Json> status;
    const auto has_finished = [&] {
        status = client.get_status();
        return status.ok() ? status->at(field) == expected : !absl::IsUnavailable(status.status());
    };
    if (wait_until(has_finished, timeout, 100ms) || !status.ok()) return status;
    return make_error(StatusCode::kDeadlineExceeded, "the array is still {} after {}: {}",
                      format_cell(status->at("health")), format_duration(timeout),
                      format_cell(status->at("problems").at(0).at("description")));
}

}  // namespace

void add_status_command(CLI::App& app) {
    CLI::App& command = *app.add_subcommand("status", "Show health, capacity, traffic and the next action");
    const auto timeout =
        add_value<std::optional<uint64_t>>(command, "--wait-until-healthy", "TIMEOUT",
                                           "Fail unless the array becomes healthy within this time, such as 10m");
    command.get_option("--wait-until-healthy")->transform(make_duration_parser());
    const auto redundancy_timeout = add_value<std::optional<uint64_t>>(
        command, "--wait-until-redundant", "TIMEOUT", "The same, but accept a lack of capacity. For rolling restarts");
    command.get_option("--wait-until-redundant")->transform(make_duration_parser())->excludes("--wait-until-healthy");
    const auto request = [timeout, redundancy_timeout](const AdminClient& client) {
        if (*redundancy_timeout)
            return wait_for_status_field(client, "is_redundant", true, Duration(**redundancy_timeout));
        return *timeout ? wait_for_status_field(client, "health", "healthy", Duration(**timeout)) : client.get_status();
    };
    set_api_request(command, request, print_status);
}

}  // namespace vdarray
