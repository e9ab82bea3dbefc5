#include "cli/upgrade_command.h"

#include <fmt/format.h>

#include "admin/upgrade_check.h"
#include "cli/api_command.h"
#include "cli/output.h"

namespace vdarray {
namespace {

void print_assessment(const Json& assessment) {
    Table table = {{"NODE", "VERSION", "CAN STOP",
                    fmt::format("CAN RESTART ALONE WITH {}", format_cell(assessment.at("version")))}};
    for (const Json& node : assessment.at("nodes")) {
        table.push_back({node.at("name"), format_cell(node.at("version")), node.at("can_stop") ? "yes" : "no",
                         node.at("can_restart") ? "yes" : "no"});
    }
    print_table(table);
    print_problems(assessment.at("problems"));
    fmt::print("\n");
}

void print_approval(const Json& assessment, const std::string& node_name) {
    const std::string version = assessment.at("version");
    if (!node_name.empty()) {
        fmt::print("{} can restart with vdarray {} now.\n", node_name, version);
    } else if (assessment.at("method") == "rolling") {
        fmt::print("The nodes can restart with vdarray {}, one at a time, while the array serves.\n", version);
    } else {
        fmt::print(
            "The array would come back from an upgrade to vdarray {0}.\n"
            "Stop every node before you start any with {0}. This upgrade cannot be reversed.\n",
            version);
    }
}

Status run_upgrade_check(const AdminClient& client, const std::string& node_name, bool is_json) {
    const Result<Json> status = get_settled_status(client);
    RETURN_IF_ERROR(status.status());
    const Result<Json> assessment = assess_upgrade(*status, get_program_release(), node_name);
    RETURN_IF_ERROR(assessment.status());
    const std::vector<std::string> obstacles = assessment->at("obstacles");
    if (is_json) fmt::print("{}\n", format_json(*assessment));
    if (!is_json && node_name.empty()) print_assessment(*assessment);
    if (!is_json && obstacles.empty()) print_approval(*assessment, node_name);
    if (obstacles.empty()) return {};
    std::fflush(stdout);
    return make_error(StatusCode::kFailedPrecondition, "do not {} now:\n  {}",
                      node_name.empty() ? "upgrade" : "restart " + node_name, fmt::join(obstacles, "\n  "));
}

Result<Json> request_finalization(const AdminClient& client, bool is_forced) {
    const Result<Json> status = client.get_status();
    RETURN_IF_ERROR(status.status());
    const Release& release = get_program_release();
    if (supports_rolling_upgrade(*status)) {
        Result<Json> reply = client.call("POST", fmt::format("/v1/array/upgrade/finalize?force={}", is_forced));
        if (!reply.ok() || reply->at("feature_version") >= release.max_feature_version) return reply;
    }
    return make_error(StatusCode::kFailedPrecondition,
                      "the nodes still run vdarray {}; `vdarray array upgrade check` shows how to restart them with {}",
                      format_cell(status->at("version")), release.version);
}

}  // namespace

void add_upgrade_command(CLI::App& array) {
    CLI::App& parent = *array.add_subcommand("upgrade", "Check whether an upgrade can proceed, or finalize it");
    parent.require_subcommand(1);

    CLI::App& check = *parent.add_subcommand("check", "Succeed if the nodes can restart with this program's release");
    const auto node_name = std::make_shared<std::string>();
    check.add_option("node", *node_name, "Check only whether this node can restart now")
        ->type_name("NAME")
        ->check(make_non_empty_check());
    const auto is_json = add_flag(check, "--json", "Print the result as JSON");
    set_api_action(check, [node_name, is_json](const AdminClient& client, const ArrayTarget& /*target*/) {
        return run_upgrade_check(client, *node_name, *is_json);
    });

    CLI::App& finalize =
        *parent.add_subcommand("finalize", "Enable the formats of the nodes' release. No node can go back afterwards");
    const auto is_forced = add_flag(finalize, "--force", "Ignore nodes that are down");
    set_api_request(
        finalize, [is_forced](const AdminClient& client) { return request_finalization(client, *is_forced); },
        [](const Json& reply) {
            fmt::print("The array has feature version {}, and refuses releases that do not support it.\n",
                       format_cell(reply.at("feature_version")));
        });
}

}  // namespace vdarray
