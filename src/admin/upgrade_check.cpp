#include "admin/upgrade_check.h"

#include <fmt/format.h>

#include <algorithm>

#include "rpc/frame.h"

namespace vdarray {
namespace {

// Each has the form "CAUSE; ADVICE".
using Obstacles = std::vector<std::string>;

std::string get_node_name(const Json& node) { return node.at("name"); }

void append_new_obstacles(Obstacles& obstacles, const Obstacles& additions) {
    for (const std::string& obstacle : additions) {
        if (std::ranges::count(obstacles, obstacle) == 0) obstacles.push_back(obstacle);
    }
}

// These apply to the restart of one node and of all nodes.
Obstacles list_array_obstacles(const Json& status, const Release& release) {
    Obstacles obstacles;
    if (status.at("health") == "stalled")
        obstacles.emplace_back("the array is stalled; first follow the advice of `vdarray status`");
    if (status.value(Json::json_pointer("/object_store/is_unavailable"), false) ||
        !status.value(Json::json_pointer("/redundancy/wrong_bucket_nodes"), Json::array()).empty()) {
        obstacles.emplace_back(
            "restarted drives need the array's bucket, which the nodes do not reach; first follow the advice of "
            "`vdarray status`");
    }
    const Json version = status.value(Json::json_pointer("/upgrade/feature_version"), Json());
    if (version.is_null()) return obstacles;
    if (const Status support = check_feature_version("a restarted node", release, version); !support.ok())
        obstacles.emplace_back(get_message(support));
    return obstacles;
}

// Such a drive has converted its log device, and answers as soon as the other nodes run this release.
bool is_refused_for_this_release(const Json& status, const Json& drive) {
    const std::string prefix =
        fmt::format("{} is refused: the peer uses protocol version {} ", get_node_name(drive), kProtocolVersion);
    return std::ranges::any_of(status.at("problems"), [&](const Json& problem) {
        return problem.at("description").get<std::string>().starts_with(prefix);
    });
}

// After every drive of a drive group has restarted, takeover needs all 7 to answer. See log/recovery_plan.cpp.
Obstacles list_full_restart_obstacles(const Json& status) {
    Obstacles obstacles;
    for (const Json& drive : status.at("drives")) {
        if (is_refused_for_this_release(status, drive)) continue;
        if (drive.at("state") != "up") {
            obstacles.push_back(fmt::format(
                "{0} is down, and an array whose nodes have all stopped serves again only once every drive answers; "
                "start {0} with vdarray {1}, on a blank log device if its own is destroyed",
                get_node_name(drive), status.at("version").get<std::string>()));
        } else if (drive.at("is_member") != true && status.at("health") != "stalled") {
            obstacles.push_back(
                fmt::format("{} is not a member of its drive group; wait until it has joined", get_node_name(drive)));
        }
    }
    return obstacles;
}

Obstacles list_drive_obstacles(const Json& drive) {
    if (drive.at("state") != "up" || drive.at("can_stop") == true) return {};
    return {
        fmt::format("drive group {} cannot lose another drive; first restore the drives that `vdarray status` lists",
                    drive.at("group").get<int>())};
}

Obstacles list_controller_obstacles(const Json& controller, const Json& peer) {
    const std::string name = get_node_name(controller);
    Obstacles obstacles;
    if (controller.at("state") == "down") return obstacles;
    if (peer.at("state") != "up") {
        obstacles.push_back(fmt::format("{1} is {2}, so it cannot serve in place of {0}; start or resume {1}", name,
                                        get_node_name(peer), peer.at("state").get<std::string>()));
    }
    if (controller.value("is_key_missing", false)) {
        obstacles.push_back(
            fmt::format("the encryption.key_file or key_command of {} lacks the array's key; put the key back", name));
    }
    if (const auto hosts = controller.value("single_path_hosts", std::vector<std::string>()); !hosts.empty()) {
        obstacles.push_back(
            fmt::format("{} has the only path of these hosts: {}; connect them as `vdarray host connect-command` shows",
                        name, fmt::join(hosts, ", ")));
    }
    return obstacles;
}

}  // namespace

bool supports_rolling_upgrade(const Json& status) { return status.contains("upgrade"); }

Result<Json> assess_upgrade(const Json& status, const Release& release, const std::string& node_name) {
    const bool is_rolling = supports_rolling_upgrade(status);
    Obstacles common_obstacles = list_array_obstacles(status, release);
    Obstacles upgrade_obstacles = common_obstacles;
    if (!is_rolling) {
        append_new_obstacles(upgrade_obstacles, list_full_restart_obstacles(status));
        common_obstacles.push_back(
            fmt::format("vdarray {0} cannot run beside {1}; stop every node before you start any with {0}",
                        release.version, status.at("version").get<std::string>()));
    }

    Json nodes = Json::array();
    std::optional<Obstacles> named_node_obstacles;
    const auto add_node = [&](const Json& node, const Obstacles& own_obstacles) {
        Obstacles obstacles = common_obstacles;
        append_new_obstacles(obstacles, own_obstacles);
        nodes.push_back({{"name", node.at("name")},
                         {"version", node.at("state") == "down" ? Json() : node.value("version", status.at("version"))},
                         {"can_stop", own_obstacles.empty()},
                         {"can_restart", obstacles.empty()}});
        if (is_rolling) append_new_obstacles(upgrade_obstacles, obstacles);
        if (node.at("name") == node_name) named_node_obstacles = obstacles;
    };
    for (const Json& drive : status.at("drives")) add_node(drive, list_drive_obstacles(drive));
    for (const Json& spare : status.value("spares", Json::array())) add_node(spare, {});
    const Json& controllers = status.at("controllers");
    for (size_t index = 0; index < kControllerCount; ++index)
        add_node(controllers.at(index), list_controller_obstacles(controllers.at(index), controllers.at(1 - index)));
    if (!node_name.empty() && !named_node_obstacles) {
        return make_error(StatusCode::kNotFound, "the array has no node {:?}; `vdarray status` shows the names",
                          node_name);
    }
    const Obstacles obstacles = named_node_obstacles.value_or(upgrade_obstacles);
    return Json{{"can_proceed", obstacles.empty()},
                {"version", release.version},
                {"method", is_rolling ? "rolling" : "stop_all"},
                {"obstacles", obstacles},
                {"nodes", nodes},
                {"problems", status.at("problems")}};
}

}  // namespace vdarray
