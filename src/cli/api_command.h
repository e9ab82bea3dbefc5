// Subcommands that use the admin API.
#pragma once

#include "cli/command.h"

namespace vdarray {

// Adds the options that select an array, and runs `action` with a client of that array.
void set_api_action(CLI::App& command, std::function<Status(const AdminClient&, const ArrayTarget&)> action);
// Also adds --json, which prints the result of `request` as it is, in place of calling `print_result`.
void set_api_request(CLI::App& command, std::function<Result<Json>(const AdminClient&)> request,
                     std::function<void(const Json&)> print_result);

// Calls /v1/KINDs/NAME followed by `suffix`. A valid `name` needs no percent-encoding.
Result<Json> call_resource(const AdminClient& client, const std::string& method, const std::string& kind,
                           const std::string& name, const std::string& suffix = "", const Json& body = nullptr);

// Adds an option, or a required positional argument, and returns its value for the action to capture.
template <typename T>
std::shared_ptr<T> add_value(CLI::App& command, const std::string& name, const std::string& type_name,
                             const std::string& description) {
    auto value = std::make_shared<T>();
    command.add_option(name, *value, description)->type_name(type_name)->required(!name.starts_with("-"));
    return value;
}

std::shared_ptr<bool> add_flag(CLI::App& command, const std::string& name, const std::string& description);

}  // namespace vdarray
