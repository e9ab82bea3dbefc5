// Subcommands that use the admin API.
#pragma once

#include "cli/array_target.h"

namespace vdarray {

// Adds the options that select an array, and runs `action` with a client of that array.
void set_api_action(CLI::App& command, std::function<Status(const AdminClient&, const ArrayTarget&)> action);
// Also adds --json, which prints the result of `request` as it is, in place of calling `print_result`.
void set_api_request(CLI::App& command, std::function<Result<Json>(const AdminClient&)> request,
                     std::function<void(const Json&)> print_result);
void set_api_request(CLI::App& command, std::function<Result<Json>(const AdminClient&, const ArrayTarget&)> request,
                     std::function<void(const Json&)> print_result);

// Waits briefly for shards that are moving, because they report no members, and for drives that are comparing their
// disks.
Result<Json> get_settled_status(const AdminClient& client);

// Adds --group. The value is empty only if the option is absent.
std::shared_ptr<std::string> add_volume_group_option(CLI::App& command, const std::string& description);

// Adds an option with a duration. If it is given, the result sets `field` of a request body to it, in whole seconds.
std::function<void(Json&)> add_seconds_option(CLI::App& command, const std::string& name, const char* field,
                                              const std::string& description);

// Calls /v1/KINDs/NAME followed by `suffix`. A valid `name` needs no percent-encoding.
Result<Json> call_resource(const AdminClient& client, const std::string& method, const std::string& kind,
                           const std::string& name, const std::string& suffix = "", const Json& body = nullptr);

}  // namespace vdarray
