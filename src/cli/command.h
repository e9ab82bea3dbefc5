// What the subcommands share.
#pragma once

#include <CLI/CLI.hpp>

#include "admin/admin_client.h"

namespace vdarray {

// Runs `action` if `command` is selected. An error is printed, and makes the exit status 1.
void set_action(CLI::App& command, std::function<Status()> action);

// Let an integer option accept units. A duration is stored in nanoseconds. Use with CLI::Option::transform.
CLI::Validator make_size_parser();
CLI::Validator make_duration_parser();

// The options that select an array.
struct ArrayTarget {
    std::string directory;  // Not empty for a local array.
    std::vector<std::string> urls;
    std::string config_path;
    std::string token_path;
    std::string ca_path;
};

// `target` must outlive `command`.
void add_target_options(CLI::App& command, ArrayTarget& target);
Result<AdminClient> make_admin_client(const ArrayTarget& target);

constexpr const char* kDefaultConfigPath = "/etc/vdarray/vdarray.toml";

// Each of these is defined in the file of its name.
void add_config_command(CLI::App& app);

}  // namespace vdarray
