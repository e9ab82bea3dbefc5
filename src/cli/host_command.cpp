#include "cli/api_command.h"
#include "cli/host_secret_commands.h"
#include "cli/label_options.h"
#include "cli/output.h"

namespace vdarray {
namespace {

constexpr const char* kMultiConnDescription =
    "Let several NBD connections write to a volume. A delayed write can then overwrite newer data";

void print_hosts(const Json& hosts) {
    Table table = {{"NAME", "NQN", "ADDRESSES", "MULTI-CONN", "SECRETS", "VOLUMES"}};
    for (const Json& host : hosts) {
        Json volumes = host.at("volumes");
        for (const Json& name : host.value("deleted_volumes", Json::array()))
            volumes.push_back(format_cell(name) + " (deleted)");
        table.push_back({host.at("name"), format_cell(host.at("nqn")), format_cell(host.at("addresses")),
                         host.at("multi_conn") == true ? "yes" : "no",
                         format_cell(host.value("secret_ids", Json::array())), format_cell(volumes)});
    }
    print_table(table);
}

void print_host(const Json& host) { print_hosts(Json::array({host})); }

std::shared_ptr<std::string> add_host_name(CLI::App& command) {
    return add_value<std::string>(command, "host", "HOST", "Name of the host");
}

void add_registration_command(CLI::App& parent) {
    CLI::App& command = *parent.add_subcommand("add", "Register a host by its NQN, its addresses, or both");
    const auto name = add_host_name(command);
    const auto nqn = add_value<std::string>(command, "--nqn", "NQN", "For NVMe/TCP: the content of /etc/nvme/hostnqn");
    const auto addresses =
        add_value<std::vector<std::string>>(command, "--address", "IP", "For NBD: a source address. Can be repeated");
    command.get_option("--address")->allow_extra_args(false);
    const auto allows_multi_conn = add_flag(command, "--multi-conn", kMultiConnDescription);
    const auto set_labels = add_label_option(command);
    const auto request = [=](const AdminClient& client) {
        Json body = {{"name", *name}, {"nqn", *nqn}, {"addresses", *addresses}, {"multi_conn", *allows_multi_conn}};
        set_labels(body);
        return client.call("POST", "/v1/hosts", body);
    };
    set_api_request(command, request, print_host);
}

void add_set_command(CLI::App& parent) {
    CLI::App& command = *parent.add_subcommand("set", "Change a host's NBD mode, which closes its NBD connections");
    const auto name = add_host_name(command);
    const auto allows_multi_conn = add_flag(command, "--multi-conn", kMultiConnDescription);
    const auto is_exclusive =
        add_flag(command, "--exclusive", "An NBD connection's first write fences the host's older connections");
    const auto request = [=](const AdminClient& client) -> Result<Json> {
        if (*allows_multi_conn == *is_exclusive)
            return make_error(StatusCode::kInvalidArgument, "give either --multi-conn or --exclusive");
        return call_resource(client, "PATCH", "host", *name, "", {{"multi_conn", *allows_multi_conn}});
    };
    set_api_request(command, request, print_host);
}

void print_sessions(const Json& sessions) {
    Table table = {{"EXPORT", "VOLUME ID", "HOST", "ADDRESS", "CONNECTIONS", "OUTDATED"}};
    for (const Json& session : sessions) {
        table.push_back({session.at("export_name"), format_cell(session.at("volume_id")),
                         format_cell(session.at("host")), session.at("address"),
                         format_cell(session.at("connection_count")),
                         session.at("is_outdated") == true ? "yes" : "no"});
    }
    print_table(table);
}

void add_session_commands(CLI::App& parent) {
    set_api_request(
        *parent.add_subcommand("sessions", "List the NBD clients that are connected or may reconnect"),
        [](const AdminClient& client) { return client.call("GET", "/v1/nbd-sessions"); }, print_sessions);
    CLI::App& command = *parent.add_subcommand(
        "clear-sessions", "Declare that the NBD clients of deleted or revoked volumes have stopped");
    const auto name =
        add_value<std::string>(command, "host", "HOST", "Name of the host, or the IP address of the clients");
    const auto volumes =
        add_value<std::vector<std::string>>(command, "volumes", "VOLUME", "Names of the volumes. Default: all");
    command.get_option("volumes")->required(false);
    const auto request = [=](const AdminClient& client) {
        return client.call("POST", "/v1/nbd-sessions/clear", {{"client", *name}, {"volumes", *volumes}});
    };
    set_api_request(command, request,
                    [](const Json& sessions) { fmt::print("Outdated sessions cleared: {}.\n", sessions.size()); });
}

void add_grant_command(CLI::App& parent, const std::string& verb, const std::string& description) {
    CLI::App& command = *parent.add_subcommand(verb, description);
    const auto name = add_host_name(command);
    const auto volumes =
        add_value<std::vector<std::string>>(command, "volumes", "VOLUME", "Volumes, or snapshots as VOLUME@NAME");
    const auto request = [=](const AdminClient& client) {
        return call_resource(client, "POST", "host", *name, "/" + verb, {{"volumes", *volumes}});
    };
    set_api_request(command, request, print_host);
}

void add_removal_command(CLI::App& parent) {
    CLI::App& command = *parent.add_subcommand("remove", "Remove a host and its grants");
    const auto name = add_host_name(command);
    set_api_request(
        command, [name](const AdminClient& client) { return call_resource(client, "DELETE", "host", *name); },
        [name](const Json&) { fmt::print("Removed host {}.\n", *name); });
}

Result<Json> get_connect_commands(const AdminClient& client, const std::string& name) {
    const Result<Json> host = name.empty() ? client.get_status() : call_resource(client, "GET", "host", name);
    RETURN_IF_ERROR(host.status());
    if (!host->at("connect_commands").empty()) return host->at("connect_commands");
    return make_error(StatusCode::kFailedPrecondition, "host {} has no NQN; remove it, and add it again with --nqn",
                      name);
}

void add_connect_command(CLI::App& parent) {
    CLI::App& command = *parent.add_subcommand("connect-command", "Print the `nvme connect` lines to run on a host");
    const auto name = add_host_name(command);
    command.get_option("host")->required(false)->description(
        "Name of the host. Without it, the lines name no host NQN");
    set_api_request(
        command, [name](const AdminClient& client) { return get_connect_commands(client, *name); },
        [](const Json& lines) {
            for (const Json& line : lines) fmt::print("{}\n", format_cell(line));
        });
}

}  // namespace

void add_host_command(CLI::App& app) {
    CLI::App& parent = *app.add_subcommand("host", "Control which hosts see which volumes");
    parent.require_subcommand(1);
    add_registration_command(parent);
    CLI::App& list = *parent.add_subcommand("list", "List the hosts and their grants");
    set_api_request(
        list,
        [filter_hosts = add_label_filter(list)](const AdminClient& client) {
            return filter_hosts(client.call("GET", "/v1/hosts"));
        },
        print_hosts);
    add_label_command(parent, "label", "host");
    add_grant_command(parent, "grant", "Let a host use volumes, or read snapshots");
    add_grant_command(parent, "revoke", "Withdraw a host's access to volumes");
    add_set_command(parent);
    add_removal_command(parent);
    add_host_secret_commands(parent);
    add_session_commands(parent);
    add_connect_command(parent);
}

}  // namespace vdarray
