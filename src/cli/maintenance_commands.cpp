// Planned maintenance of running nodes.
#include "admin/forced_takeover.h"
#include "cli/api_command.h"
#include "cli/output.h"
#include "cli/progress_bar.h"
#include "local/launcher.h"
#include "local/wait.h"

namespace vdarray {
namespace {

constexpr Duration kPollInterval = 50ms;
// Within this time a takeover has finished, or has reported what it waits for.
constexpr Duration kTakeoverReportTimeout = 6s;

Result<Json> make_node_result(const Status& status, const std::string& name) {
    RETURN_IF_ERROR(status);
    return Json{{"name", name}};
}

// `role` is "controller" or "drive".
Result<Json> get_node_status(const AdminClient& client, const std::string& role, const std::string& name) {
    const Result<Json> status = client.get_status();
    RETURN_IF_ERROR(status.status());
    for (const Json& node : status->at(role + "s")) {
        if (node.at("name") == name) return node;
    }
    // A spare holds nothing, so it can always stop or be replaced.
    for (Json node : role == "drive" ? status->value("spares", Json::array()) : Json::array()) {
        if (node.at("name") != name) continue;
        node.update({{"can_stop", true}, {"replacement_obstacle", ""}, {"device_id", nullptr}});
        return node;
    }
    return make_error(StatusCode::kNotFound, "the array has no {} {:?}; `vdarray status` shows the names", role, name);
}

Result<AdminClient> connect_to_controller(const AdminClient& client, const std::string& name) {
    const Result<Json> node = get_node_status(client, "controller", name);
    RETURN_IF_ERROR(node.status());
    return client.restrict_to(node->at("admin_url"));
}

Status drain_controller(const AdminClient& client, const std::string& name, bool is_forced) {
    constexpr Duration kDrainTimeout = 10min;
    // In a rolling restart the peer has only just returned, and by default Linux reconnects every 10 s.
    constexpr Duration kHostReconnectTimeout = 12s;
    const Result<AdminClient> controller = connect_to_controller(client, name);
    RETURN_IF_ERROR(controller.status());
    const auto have_hosts_reconnected = [&] {
        const Result<Json> status = get_node_status(*controller, "controller", name);
        return !status.ok() || status->at("single_path_hosts").empty();
    };
    if (!is_forced) wait_until(have_hosts_reconnected, kHostReconnectTimeout, kPollInterval);
    RETURN_IF_ERROR(controller->call("POST", fmt::format("/v1/controller/drain?force={}", is_forced)).status());
    ProgressBar progress;
    double initial_shard_count = 1;
    Result<Json> node;
    const auto has_finished = [&] {
        node = get_node_status(*controller, "controller", name);
        if (!node.ok()) return true;
        const double shard_count = node->at("shard_count");
        initial_shard_count = std::max(initial_shard_count, shard_count);
        progress.show_progress(1 - shard_count / initial_shard_count, fmt::format("{} shards to move", shard_count));
        return node->at("state") != "draining";
    };
    wait_until(has_finished, kDrainTimeout, kPollInterval);
    RETURN_IF_ERROR(node.status());
    if (node->at("state") == "drained") return {};
    return make_error(StatusCode::kAborted, "{} is {}, not drained; keep it running, and see `vdarray status`", name,
                      format_cell(node->at("state")));
}

// Only the forced takeover itself finds out whether the logs have room to keep the later writes.
Status check_later_writes_are_kept(const AdminClient& client) {
    Result<Json> status;
    const auto is_decided = [&] {
        status = client.get_status();
        return !status.ok() || !status->value("has_damaged_logs", false);
    };
    wait_until(is_decided, 2 * kTakeoverReportTimeout, kPollInterval);
    return status.ok() && status->value("must_drop_later_writes", false) ? make_later_writes_error() : Status();
}

Result<Json> force_takeover(const AdminClient& client, bool may_drop_later_writes) {
    const Json body{{"drop_later_writes", may_drop_later_writes}};
    Result<Json> status;
    const auto is_decided = [&] {
        status = client.get_status();
        return !status.ok() || status->at("health") != "stalled" || status->at("can_force_takeover") == true;
    };
    wait_until(is_decided, kTakeoverReportTimeout, kPollInterval);
    RETURN_IF_ERROR(status.status());
    Status result = make_error(StatusCode::kUnavailable, "no controller accepted the request; start one and repeat it");
    Json names = Json::array();
    for (const Json& node : status->at("controllers")) {
        const Status reply =
            client.restrict_to(node.at("admin_url")).call("POST", "/v1/controller/force-takeover", body).status();
        if (!result.ok() && !absl::IsUnavailable(reply)) result = reply;
        if (reply.ok()) names.push_back(node.at("name"));
    }
    RETURN_IF_ERROR(result);
    if (!may_drop_later_writes) RETURN_IF_ERROR(check_later_writes_are_kept(client));
    return Json{{"controllers", names}};
}

// Follows a drive from the moment when it has started on a blank log device until it is full again, or is a spare.
// Returns true for a spare.
bool follow_replacement(const AdminClient& client, const std::string& name, const Json& old_device_id) {
    ProgressBar progress;
    for (;; std::this_thread::sleep_for(4 * kPollInterval)) {
        const Result<Json> drive = get_node_status(client, "drive", name);
        if (drive.ok() && drive->at("state") == "available") return true;
        if (!drive.ok() || drive->at("state") != "up" || drive->at("device_id") == old_device_id) {
            progress.show_progress(0, drive.ok() ? "waiting for the replacement" : "waiting for a controller");
            continue;
        }
        if (drive->at("activity") == "none") return false;
        const double used_bytes = drive->at("disk_used_bytes");
        progress.show_progress(used_bytes / (used_bytes + drive->at("refill_remaining_bytes").get<double>() + 1),
                               format_drive_activity(*drive));
    }
}

Result<Json> get_settled_drive_status(const AdminClient& client, const std::string& name) {
    RETURN_IF_ERROR(get_settled_status(client).status());
    return get_node_status(client, "drive", name);
}

Status check_failure_budget(const Json& drive) {
    if (drive.at("can_stop") == true) return {};
    return make_error(StatusCode::kFailedPrecondition, "{}; first restore the drives that `vdarray status` lists",
                      format_cell(drive.at("replacement_obstacle")));
}

Result<Json> replace_drive(const AdminClient& client, const ArrayTarget& target, const std::string& name) {
    const Result<Json> drive = get_settled_drive_status(client, name);
    RETURN_IF_ERROR(drive.status());
    if (!drive->contains("device_id"))
        return absl::FailedPreconditionError("the array runs a release before 0.6; use the vdarray of that release");
    if (const std::string obstacle = drive->at("replacement_obstacle"); !obstacle.empty()) {
        return make_error(StatusCode::kFailedPrecondition, "{}; `vdarray status` shows the next action", obstacle);
    }
    if (target.directory.empty()) {
        fmt::print(stderr,
                   "{0} can be replaced. Stop it, then start {0} with a blank log device.\n"
                   "This command only follows the progress, and can be interrupted.\n",
                   name);
    } else {
        RETURN_IF_ERROR(stop_cluster_node(target.directory, name));
        RETURN_IF_ERROR(start_cluster_node(target.directory, name, true));
    }
    Json result{{"name", name}};
    if (follow_replacement(client, name, drive->at("device_id"))) result["is_spare"] = true;
    return result;
}

}  // namespace

void add_controller_maintenance_commands(CLI::App& parent) {
    CLI::App& drain = *parent.add_subcommand("drain", "Move a controller's shards to its peer, so that it can stop");
    const CLI::Option* force_flag =
        drain.add_flag("--force")->description("Drain it although an NVMe host has no path to its peer");
    const auto name = add_value<std::string>(drain, "name", "NAME", "Name of the controller");
    const auto request_drain = [force_flag, name](const AdminClient& client) {
        return make_node_result(drain_controller(client, *name, force_flag->as<bool>()), *name);
    };
    set_api_request(drain, request_drain, [name](const Json&) {
        fmt::print("{0} is drained and can stop. A restart or `vdarray controller resume {0}` returns its shards.\n",
                   *name);
    });

    CLI::App& resume = *parent.add_subcommand("resume", "Cancel a drain");
    const auto request_resume = [name = add_value<std::string>(resume, "name", "NAME", "Name of the controller")](
                                    const AdminClient& client) -> Result<Json> {
        const Result<AdminClient> controller = connect_to_controller(client, *name);
        RETURN_IF_ERROR(controller.status());
        return make_node_result(controller->call("POST", "/v1/controller/resume").status(), *name);
    };
    set_api_request(resume, request_resume, [](const Json&) {});

    CLI::App& force = *parent.add_subcommand(
        "force-takeover",
        "Serve with 5 restarted drives of 7, without the bucket, or from copied or damaged log devices");
    force.add_flag("--accept-data-loss")
        ->description("Acknowledged writes are lost if a log device is an old copy, or a record is destroyed")
        ->required();
    const CLI::Option* drop_flag =
        force.add_flag("--drop-later-writes")
            ->description("Also give up the intact writes after a lost record, if they cannot be kept");
    const auto request_takeover = [drop_flag](const AdminClient& client) {
        return force_takeover(client, drop_flag->as<bool>());
    };
    set_api_request(force, request_takeover, [](const Json& result) {
        for (const Json& controller : result.at("controllers")) {
            fmt::print("{} proceeds with 5 drives per group, and without the bucket.\n", format_cell(controller));
        }
    });
}

void add_drive_maintenance_commands(CLI::App& parent) {
    CLI::App& check = *parent.add_subcommand("can-stop", "Succeed if stopping a drive stays within the failure budget");
    const auto request_check =
        [name = add_value<std::string>(check, "name", "NAME", "Name of the drive")](const AdminClient& client) {
            const Result<Json> drive = get_settled_drive_status(client, *name);
            return make_node_result(drive.ok() ? check_failure_budget(*drive) : drive.status(), *name);
        };
    set_api_request(check, request_check, [](const Json&) {});

    CLI::App& replace = *parent.add_subcommand(
        "replace", "Check the failure budget, then follow a drive's replacement. With --directory, also carry it out");
    const auto name = add_value<std::string>(replace, "name", "NAME", "Name of the drive");
    const auto request_replacement = [name](const AdminClient& client, const ArrayTarget& target) {
        return replace_drive(client, target, *name);
    };
    set_api_request(replace, request_replacement, [name](const Json& result) {
        fmt::print("{} is replaced and {}.\n", *name,
                   result.contains("is_spare") ? "available as a spare" : "refilled");
    });
}

}  // namespace vdarray
