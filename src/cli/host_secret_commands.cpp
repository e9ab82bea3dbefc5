#include "cli/host_secret_commands.h"

#include "cli/api_command.h"
#include "cli/output.h"

namespace vdarray {
namespace {

// Standard output is a file of shell variables.
void print_new_secret(const Json& secret) {
    fmt::print(stderr, "Added secret {}. Store it now: it cannot be shown again. New connections must authenticate.\n",
               format_cell(secret.at("id")));
    fmt::print("DHCHAP_SECRET={}\nDHCHAP_CTRL_SECRET={}\nNBD_USER={}\nNBD_KEY={}\n",
               format_cell(secret.at("dhchap_secret")), format_cell(secret.at("dhchap_ctrl_secret")),
               format_cell(secret.at("nbd_user")), format_cell(secret.at("nbd_key")));
}

void add_secret_addition_command(CLI::App& parent) {
    CLI::App& command = *parent.add_subcommand("add-secret", "Require a host to authenticate, and print its keys once");
    const auto name = add_value<std::string>(command, "host", "HOST", "Name of the host");
    const auto request = [=](const AdminClient& client) {
        return call_resource(client, "POST", "host", *name, "/add-secret", Json::object());
    };
    set_api_request(command, request, print_new_secret);
}

void add_secret_removal_command(CLI::App& parent) {
    CLI::App& command =
        *parent.add_subcommand("remove-secret", "Remove a secret, and close the connections that use it");
    const auto name = add_value<std::string>(command, "host", "HOST", "Name of the host");
    const auto id = add_value<uint64_t>(command, "id", "ID", "Id of the secret, from `host list`");
    const auto may_disable = add_flag(command, "--disable-authentication", "Allow the removal of the last secret");
    const auto request = [=](const AdminClient& client) {
        return call_resource(client, "POST", "host", *name, "/remove-secret",
                             {{"id", *id}, {"disable_authentication", *may_disable}});
    };
    set_api_request(command, request, [=](const Json&) { fmt::print("Removed secret {} of host {}.\n", *id, *name); });
}

}  // namespace

void add_host_secret_commands(CLI::App& parent) {
    add_secret_addition_command(parent);
    add_secret_removal_command(parent);
}

}  // namespace vdarray
