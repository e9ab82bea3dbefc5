#include "cli/command.h"
#include "cli/maintenance_window_command.h"
#include "cli/restore_command.h"
#include "cli/rotation_commands.h"
#include "cli/upgrade_command.h"
#include "cli/verify_command.h"
#include "encryption/key_file.h"
#include "local/array_setup.h"

namespace vdarray {
namespace {

Status create_array_from_file(const std::string& config_path) {
    const Result<Config> config = load_controller_config(config_path);
    RETURN_IF_ERROR(config.status());
    const Result<ArrayId> array_id = run_create_array(*config);
    RETURN_IF_ERROR(array_id.status());
    fmt::print("Created array {:016x}. Start the controllers.\n", *array_id);
    if (config->encryption.keys.empty()) {
        fmt::print("encryption.key_file is not set, so it stores volume data in plaintext.\n");
    } else {
        fmt::print("It is encrypted with key {:016x}. A restore needs that key, so keep a copy of {} elsewhere.\n",
                   compute_key_id(config->encryption.keys.back()),
                   config->encryption.key_command.empty() ? config->encryption.key_file
                                                          : "the output of encryption.key_command");
    }
    return {};
}

}  // namespace

void add_array_command(CLI::App& app) {
    CLI::App& parent =
        *app.add_subcommand("array", "Create, restore, hold, verify and upgrade an array, or rotate its key or secret");
    parent.require_subcommand(1);
    const auto config_path = std::make_shared<std::string>();

    CLI::App& create = *parent.add_subcommand("create", "Format the drives as a new, empty array");
    add_config_option(create, *config_path);
    set_action(create, [config_path] { return create_array_from_file(*config_path); });

    add_expand_command(parent);
    add_maintenance_window_command(parent);
    add_restore_command(parent);
    add_hold_commands(parent);
    add_verify_command(parent);
    add_adopt_bucket_command(parent);
    add_rotation_commands(parent);
    add_upgrade_command(parent);
}

}  // namespace vdarray
