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

// Adds --config, with the installed file as its default.
void add_config_option(CLI::App& command, std::string& path);

// The command groups.
void add_array_command(CLI::App& app);
void add_cluster_command(CLI::App& app);
void add_bench_command(CLI::App& app);
void add_config_command(CLI::App& app);
void add_controller_maintenance_commands(CLI::App& group);
void add_drive_maintenance_commands(CLI::App& group);
void add_host_command(CLI::App& app);
void add_node_commands(CLI::App& app);
void add_status_command(CLI::App& app);
void add_support_bundle_command(CLI::App& app);
void add_volume_command(CLI::App& app);

}  // namespace vdarray
