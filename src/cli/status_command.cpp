#include "cli/api_command.h"
#include "cli/output.h"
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

std::string format_traffic(const Json& traffic, const std::string& operation) {
    const double p99_seconds = traffic.at(operation + "_p99_seconds");
    return fmt::format("{}/s, {}/s, {}", format_cell(traffic.at(operation + "s_per_second")),
                       format_size_cell(traffic.at(operation + "_bytes_per_second")),
                       p99_seconds > 0 ? fmt::format("p99 {:.2f} ms", 1000 * p99_seconds) : "none completed");
}

std::string format_lag(const Json& object_store) {
    std::string lag = fmt::format("{:.1f} s behind", object_store.at("lag_seconds").get<double>());
    if (!object_store.value("is_restore_point_known", true)) lag = "unknown while a shard has no owner";
    const Json& seconds = object_store.at("seconds_until_stall");
    if (!seconds.is_null()) lag += fmt::format("; writes would stall {} s after flush stops", format_cell(seconds));
    return lag;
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

void print_summary(const Json& status) {
    const Json& capacity = status.at("capacity");
    const Json& tolerable = status.at("tolerable_failures");
    print_table({
        {"Array", fmt::format("{} (id {}), as seen by {}", format_cell(status.at("array_name")),
                              format_cell(status.at("array_id")), format_cell(status.at("reported_by")))},
        {"Health", status.at("health")},
        {"Can still lose", fmt::format("{} controller(s) and any {} drive(s)", format_cell(tolerable.at("controllers")),
                                       format_cell(tolerable.at("drives")))},
        {"Capacity", fmt::format("{} used ({}), of which {} was live at the last collection",
                                 format_size_cell(capacity.at("used_bytes")),
                                 format_fill(capacity.at("used_bytes"), capacity.at("total_bytes")),
                                 format_size_cell(capacity.at("live_bytes")))},
        {"Drive groups", format_drive_group_fills(capacity)},
        {"Provisioned", fmt::format("{} in {} volume(s)", format_size_cell(capacity.at("provisioned_bytes")),
                                    format_cell(capacity.at("volume_count")))},
        {"Restore point", format_lag(status.at("object_store"))},
        {"Writes", format_traffic(status.at("traffic"), "write")},
        {"Reads", format_traffic(status.at("traffic"), "read")},
    });
    print_recovery(status);
    for (const Json& problem : status.at("problems")) {
        fmt::print("\n{}: {}\n  Next: {}\n", format_cell(problem.at("severity")),
                   format_cell(problem.at("description")), format_cell(problem.at("action")));
    }
}

void print_controllers(const Json& controllers) {
    Table table = {{"CONTROLLER", "STATE", "SHARDS", "UNFLUSHED", "TO REPLAY", "HOST", "NBD", "NVME"}};
    for (const Json& node : controllers) {
        table.push_back({node.at("name"), node.at("state"), format_cell(node.at("shard_count")),
                         format_size_cell(node.at("unflushed_bytes")),
                         format_size_cell(node.at("replay_remaining_bytes")), node.at("host"),
                         format_cell(node.at("nbd_port")), format_cell(node.at("nvme_port"))});
    }
    print_table(table);
}

void print_drives(const Json& drives) {
    Table table = {{"DRIVE", "STATE", "GROUP", "LOG", "LOCAL DISK", "ACTIVITY"}};
    for (const Json& node : drives) {
        table.push_back({node.at("name"), node.at("state"), format_cell(node.at("group")),
                         format_fill(node.at("log_used_bytes"), node.at("log_capacity_bytes")),
                         format_fill(node.at("disk_used_bytes"), node.at("disk_capacity_bytes")),
                         format_drive_activity(node)});
    }
    print_table(table);
}

void print_status(const Json& status) {
    print_summary(status);
    fmt::print("\n");
    print_controllers(status.at("controllers"));
    fmt::print("\n");
    print_drives(status.at("drives"));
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
