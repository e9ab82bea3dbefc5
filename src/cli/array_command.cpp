#include "cli/command.h"
#include "cli/restore_command.h"
#include "cli/verify_command.h"
#include "local/array_setup.h"

namespace vdarray {
namespace {

Status create_array_from_file(const std::string& config_path) {
    const Result<Config> config = load_node_config(config_path);
    RETURN_IF_ERROR(config.status());
    const Result<ArrayId> array_id = run_create_array(*config);
    if (array_id.ok()) fmt::print("Created array {:016x}. Start the controllers.\n", *array_id);
    return array_id.status();
}

}  // namespace

void add_array_command(CLI::App& app) {
    CLI::App& group = *app.add_subcommand("array", "Create, restore, hold and verify an array");
    group.require_subcommand(1);
    const auto config_path = std::make_shared<std::string>();

    CLI::App& create = *group.add_subcommand("create", "Format the drives as a new, empty array");
    add_config_option(create, *config_path);
    set_action(create, [config_path] { return create_array_from_file(*config_path); });

    add_expand_command(group);
    add_restore_command(group);
    add_hold_commands(group);
    add_verify_command(group);
    add_adopt_bucket_command(group);
}

}  // namespace vdarray
