#include <spdlog/spdlog.h>

#include "admin/endpoints.h"
#include "cli/command.h"
#include "cli/output.h"
#include "local/launcher.h"
#include "local/profiles.h"

namespace vdarray {
namespace {

void print_addresses(const ClusterPlan& plan) {
    fmt::print("The {} array in {} is up.\n\n", plan.cluster.profile, plan.directory.string());
    Table table = {{"CONTROLLER", "NBD", "NVME/TCP", "DASHBOARD AND API"}};
    for (const ControllerNodeConfig& node : plan.config.controllers) {
        table.push_back({node.name, fmt::format("nbd://{}:{}/VOLUME", node.host, node.nbd_port),
                         fmt::format("{}:{}", node.host, node.nvme_port), get_admin_url(plan.config, node)});
    }
    print_table(table);
    const std::string& key_file = plan.config.encryption.key_file;
    const std::string encryption =
        !plan.config.encryption.key_command.empty() ? "a restart or a restore needs the key of encryption.key_command"
        : key_file.empty()
            ? "off; --set encryption.key_file=encryption.key turns it on"
            : fmt::format("a restart or a restore needs the key in {}", (plan.directory / key_file).string());
    fmt::print("\nAdmin token: {}\nEncryption:  {}\nStop with:   vdarray cluster down --directory {}\n",
               (plan.directory / plan.config.admin.token_file).string(), encryption, plan.directory.string());
}

std::shared_ptr<std::string> add_directory_option(CLI::App& command) {
    auto directory = add_value<std::string>(command, "--directory", "DIR", "Directory of the array");
    command.get_option("--directory")->required()->check(make_non_empty_check());
    return directory;
}

void add_up_command(CLI::App& parent) {
    CLI::App& command = *parent.add_subcommand("up", "Create or restart the array, and wait until it serves I/O");
    const auto directory = add_directory_option(command);
    const auto options = std::make_shared<ClusterOptions>();
    command
        .add_option("--profile", options->profile, "dev (the default; 2 cores, 4 GiB) or saltmarsh (32 cores, 90 GiB)")
        ->type_name("PROFILE");
    command
        .add_option(
            "--drive-count", options->drive_count,
            fmt::format("Number of drives [{}]. Raising it starts new drives for `array expand`", kDefaultDriveCount))
        ->type_name("COUNT")
        ->check(CLI::IsMember({7, 14, 21, 28, 35, 42, 49, 56}));
    command
        .add_option("--spare-count", options->spare_count,
                    "Number of spares [0], including those in use. Raising it starts new ones")
        ->type_name("COUNT")
        ->check(CLI::Range(0, 56));
    command
        .add_option(
            "--base-port", options->base_port,
            "First of 100 consecutive ports; 200 from 15 drives and spares, 300 from 48. By default, a free range")
        ->check(CLI::Range(1, UINT16_MAX));
    command.add_flag(
        "--replica", options->adds_replica,
        "Add the stand-in replica-store, and set [replica] to it. A running node uses it when it restarts");
    command.add_flag("--https", options->is_https,
                     "Put the object store stand-in behind TLS from now on, with a generated certificate");
    command
        .add_option("--set", options->settings,
                    "Store a setting; see `vdarray config keys`. A running node reads it when it restarts")
        ->type_name("KEY=VALUE")
        ->allow_extra_args(false);
    set_action(command, [directory, options] {
        spdlog::set_level(spdlog::level::err);
        options->directory = *directory;
        const Result<ClusterPlan> plan = start_cluster(*options);
        if (plan.ok()) print_addresses(*plan);
        return plan.status();
    });
}

}  // namespace

void add_cluster_command(CLI::App& app) {
    CLI::App& parent = *app.add_subcommand("cluster", "Run a whole array as processes on this machine");
    parent.require_subcommand(1);
    add_up_command(parent);

    CLI::App& down = *parent.add_subcommand("down", "Stop every node, and keep the data");
    set_action(down, [directory = add_directory_option(down)] { return stop_cluster(*directory); });

    CLI::App& start = *parent.add_subcommand("start-node", "Start one node that is not running");
    set_action(start, [name = add_value<std::string>(start, "name", "NAME", "Name of the node, such as drive-03"),
                       directory = add_directory_option(start),
                       is_wiped = add_flag(start, "--wipe", "Start a drive with a blank log device and local disk")] {
        return start_cluster_node(*directory, *name, *is_wiped);
    });

    CLI::App& stop = *parent.add_subcommand("stop-node", "Stop one node, without checking the failure budget");
    set_action(stop, [name = add_value<std::string>(stop, "name", "NAME", "Name of the node, such as drive-03"),
                      directory = add_directory_option(stop)] { return stop_cluster_node(*directory, *name); });
}

}  // namespace vdarray
