#include "cli/api_command.h"
#include "cli/output.h"

namespace vdarray {
namespace {

void print_tokens(const Json& tokens) {
    Table table = {{"NAME", "ROLE", "CREATED", "CREATED BY", "EXPIRES"}};
    for (const Json& token : tokens) {
        const bool is_built_in = token.at("creator").is_null();
        table.push_back({token.at("name"), token.at("role"), format_cell(token.at("creation_time")),
                         is_built_in ? "(admin.token_file)" : token.at("creator"),
                         format_cell(token.at("expiry_time"))});
    }
    print_table(table);
}

// Standard output has only the token, so that it can be redirected to a file.
void print_new_token(const Json& token) {
    fmt::print(stderr, "Created the {} token {}. Store it now: it cannot be shown again.\n",
               format_cell(token.at("role")), format_cell(token.at("name")));
    fmt::print("{}\n", format_cell(token.at("token")));
}

void add_create_command(CLI::App& parent) {
    CLI::App& command = *parent.add_subcommand("create", "Create a token, and print it once");
    const auto name = add_value<std::string>(command, "name", "NAME", "The user that the audit log names");
    const auto role = add_value<std::string>(command, "--role", "ROLE",
                                             "One of read-only, snapshots, fencing and administrator [read-only]");
    *role = "read-only";
    const auto set_lifetime = add_seconds_option(command, "--expires-in", "lifetime_seconds", "Such as 90d [never]");
    const auto request = [=](const AdminClient& client) {
        Json body = {{"name", *name}, {"role", *role == "admin" ? "administrator" : *role}};
        set_lifetime(body);
        return client.call("POST", "/v1/tokens", body);
    };
    set_api_request(command, request, print_new_token);
}

void add_revoke_command(CLI::App& parent) {
    CLI::App& command = *parent.add_subcommand("revoke", "Make a token invalid on both controllers");
    const auto name = add_value<std::string>(command, "name", "NAME", "Name of the token");
    set_api_request(
        command, [=](const AdminClient& client) { return call_resource(client, "DELETE", "token", *name); },
        [=](const Json&) { fmt::print("Revoked token {}.\n", *name); });
}

}  // namespace

void add_token_command(CLI::App& app) {
    CLI::App& parent = *app.add_subcommand("token", "Create, list and revoke named tokens for the admin API");
    parent.require_subcommand(1);
    add_create_command(parent);
    set_api_request(
        *parent.add_subcommand("list", "List the tokens and their roles"),
        [](const AdminClient& client) { return client.call("GET", "/v1/tokens"); }, print_tokens);
    add_revoke_command(parent);
}

}  // namespace vdarray
