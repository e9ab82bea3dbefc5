#include "cli/command.h"
#include "common/config_file.h"
#include "common/config_table.h"

namespace vdarray {
namespace {

template <typename Settings>
void print_keys(std::string_view title) {
    Settings defaults;
    fmt::print("## {}\n\n| Key | Default | Meaning |\n|---|---|---|\n", title);
    for (const ConfigKey& key : bind_keys(defaults)) {
        fmt::print("| `{}` | {} | {} |\n", key.name, key.format_value(), key.description);
    }
    fmt::print("\n");
}

}  // namespace

void add_config_command(CLI::App& app) {
    CLI::App& group = *app.add_subcommand("config", "Check a configuration file, or list its keys");
    group.require_subcommand(1);

    set_action(*group.add_subcommand("keys", "List every key with its default and meaning"), [] {
        print_keys<Config>("Array-wide keys");
        print_keys<ControllerNodeConfig>("Keys of a `[[controllers]]` table");
        print_keys<DriveNodeConfig>("Keys of a `[[drives]]` table");
        return Status();
    });

    CLI::App& check = *group.add_subcommand("check", "Validate a file and print the values that are not defaults");
    const auto path = std::make_shared<std::string>();
    add_config_option(check, *path);
    set_action(check, [path] {
        const Result<Config> config = load_config_file(*path);
        if (config.ok()) fmt::print("{}", format_config(*config));
        return config.status();
    });
}

}  // namespace vdarray
