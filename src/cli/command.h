// What the subcommands share.
#pragma once

#include <CLI/CLI.hpp>

#include "common/status.h"

namespace vdarray {

constexpr const char* kDefaultConfigPath = "/etc/vdarray/vdarray.toml";

// Returns one line for standard error.
std::string format_error(const Status& error, bool is_json);
// Runs `action` if `command` is selected. An error is printed, and makes the exit status 1, or 3 if is_already_applied.
void set_action(CLI::App& command, std::function<Status()> action);

// Let an integer option accept units. A duration is stored in nanoseconds. Use with CLI::Option::transform.
CLI::Validator make_size_parser();
CLI::Validator make_duration_parser();
// Refuses an empty value, such as that of an unset shell variable, which would otherwise select the default.
CLI::Validator make_non_empty_check();

// Adds an option, or a required positional argument, and returns its value for the action to capture.
template <typename T>
std::shared_ptr<T> add_value(CLI::App& command, const std::string& name, const std::string& type_name,
                             const std::string& description) {
    auto value = std::make_shared<T>();
    command.add_option(name, *value, description)->type_name(type_name)->required(!name.starts_with("-"));
    return value;
}

std::shared_ptr<bool> add_flag(CLI::App& command, const std::string& name, const std::string& description);

// Adds --config, with the installed file as its default.
void add_config_option(CLI::App& command, std::string& path);

// The command groups.
void add_apply_command(CLI::App& app);
void add_array_command(CLI::App& app);
void add_expand_command(CLI::App& array);
void add_cluster_command(CLI::App& app);
void add_bench_command(CLI::App& app);
void add_config_command(CLI::App& app);
void add_controller_maintenance_commands(CLI::App& group);
void add_drive_maintenance_commands(CLI::App& group);
void add_events_command(CLI::App& app);
void add_hold_commands(CLI::App& group);
void add_host_command(CLI::App& app);
void add_node_commands(CLI::App& app);
void add_snapshot_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_support_bundle_command(CLI::App& app);
void add_token_command(CLI::App& app);
void add_volume_command(CLI::App& app);
void add_volume_export_command(CLI::App& group);
void add_volume_show_command(CLI::App& group);

}  // namespace vdarray
