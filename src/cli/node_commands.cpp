// The long-running processes: controller, drive and object-store.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "admin/controller_api.h"
#include "admin/node_log.h"
#include "admin/node_routes.h"
#include "admin/rotation_api.h"
#include "cli/command.h"
#include "cli/drive_storage_checks.h"
#include "cli/node_process.h"
#include "cli/spare_process.h"
#include "common/config_file.h"
#include "common/thread_layout.h"
#include "common/units.h"
#include "drive/drive_announcer.h"
#include "drive/drive_node.h"
#include "drive/slots/slot_disk.h"
#include "encryption/key_file.h"
#include "frontend/nbd/nbd_frontend.h"
#include "frontend/nvme/nvme_frontend.h"
#include "io/blocking_call.h"
#include "io/file_disk.h"
#include "io/node_defaults.h"
#include "local/array_setup.h"
#include "local/latency_disk.h"
#include "local/object_server.h"
#include "local/ports.h"

namespace vdarray {
namespace {

// Not an error, because the drives of a local array overcommit one file system.
void warn_if_file_system_is_small(const std::string& directory, uint64_t data_capacity) {
    std::error_code error;
    const uint64_t size = std::filesystem::space(directory, error).capacity;
    if (error || size >= data_capacity) return;
    spdlog::warn("the file system of {} holds {}, less than drive.data_capacity={}; lower that, or enlarge the disk",
                 directory, format_approximate_size(size), format_size(data_capacity));
}

// A full or broken local disk must not take the log out of service. EIO and file system corruption give kUnknown.
void check_local_disk_setup(const Status& status) {
    if (status.ok()) return;
    // A file system remounts itself read-only after an error. EROFS shares its status code with EACCES.
    const bool is_read_only = get_message(status).ends_with(std::generic_category().message(EROFS));
    if (!absl::IsUnknown(status) && !absl::IsResourceExhausted(status) && !is_read_only) exit_with_error(status);
    spdlog::error("starting although the local disk is full or broken: {}", get_message(status));
}

// A key management service charges for each request and audits it, so a command runs less often than a file is read.
Task<Result<KeyList>> reload_keys(Config::Encryption settings) {
    constexpr Duration kKeyCommandDelay = 9s;
    if (!settings.key_command.empty()) co_await sleep_for(kKeyCommandDelay);
    co_return co_await wait_for_blocking_call(
        start_blocking_call([settings] { return read_configured_keys(settings); }));
}

[[noreturn]] void run_controller(Config config, const std::filesystem::path& config_path, ControllerIndex index) {
    apply_controller_defaults(config, index, detect_node_resources());
    NodeProcess process(config, config_path, config.controllers[index], *config.preallocation.controller_memory);
    std::vector<Runtime> background_threads;
    background_threads.reserve(*config.controller.background_thread_count);
    const ThreadLayout layout(config.controller);
    std::vector<Runtime> workers;
    workers.reserve(config.controller.worker_count);
    for (uint32_t thread_index = 0; thread_index < *config.controller.background_thread_count; ++thread_index) {
        background_threads.push_back(process.add_background_thread(fmt::format("background-{}", thread_index)).runtime);
    }
    for (uint32_t thread_index = 0; thread_index < config.controller.worker_count; ++thread_index) {
        const size_t position = layout.get_worker_position(thread_index);
        const ForegroundThreadOptions options{position, is_reserved_on_shared_cpu(config, index, position),
                                              /*has_bulk_send_thread=*/layout.get_append_thread_count() > 0};
        workers.push_back(process.add_foreground_thread(fmt::format("worker-{}", thread_index), options).runtime);
    }
    std::vector<Runtime> append_threads;
    append_threads.reserve(layout.get_append_thread_count());
    for (size_t thread_index = 0; thread_index < layout.get_append_thread_count(); ++thread_index) {
        const size_t position = layout.get_append_thread_position(thread_index);
        const ForegroundThreadOptions options{position, is_reserved_on_shared_cpu(config, index, position)};
        append_threads.push_back(
            process.add_foreground_thread(fmt::format("append-{}", thread_index), options).runtime);
    }
    std::vector<Runtime> bulk_read_threads;
    while (bulk_read_threads.size() < divide_rounding_up(workers.size(), kControllerCount)) {
        bulk_read_threads.push_back(process.add_bulk_read_thread(bulk_read_threads.size()).runtime);
    }
    const Runtime control = process.add_control_thread().runtime;
    const auto read_keys = [settings = config.encryption] { return reload_keys(settings); };
    const Result<FrontendFactory> nbd_frontend = load_nbd_frontend(config.nbd);
    if (!nbd_frontend.ok()) exit_with_error(nbd_frontend.status());
    const auto node = make_controller_node({.config = config,
                                            .index = index,
                                            .control = control,
                                            .workers = workers,
                                            .append_threads = append_threads,
                                            .background_threads = background_threads,
                                            .bulk_read_threads = bulk_read_threads,
                                            .frontends = {*nbd_frontend, make_nvme_frontend},
                                            .on_fatal_error = exit_with_error,
                                            .read_key_file = read_keys});
    BlockingController controller(*node, index, control.executor);
    add_controller_routes(process.get_admin_server(), config, index, controller, process.get_metrics());
    process.run();
}

[[noreturn]] void run_drive(Config config, const std::filesystem::path& config_path, size_t index) {
    const NodeResources resources = detect_node_resources();
    apply_drive_defaults(config, index, resources);
    const DriveNodeConfig& drive = config.get_drive_node(index);
    const auto restart_process = prepare_drive_restart(config, config_path, drive);
    NodeProcess process(config, config_path, drive, *config.preallocation.drive_memory);
    const NodeThread& background = process.add_background_thread("strips");
    const NodeThread& foreground = process.add_foreground_thread("log");
    Reactor& log_reactor = foreground.thread->get_reactor();
    if (const Status status = check_log_device_is_durable(config, drive); !status.ok()) exit_with_error(status);
    const uint64_t log_size = config.log.device_size / kBlockSize * kBlockSize;
    const auto get_value_or_refuse = [&](auto result) {
        if (absl::IsFailedPrecondition(result.status())) run_announce_refusal(config, index, result.status());
        return get_value_or_exit(std::move(result));
    };
    const std::unique_ptr<Disk> log_device =
        inject_disk_latency(get_value_or_refuse(open_file_disk(log_reactor, drive.log_path, log_size)), log_reactor,
                            foreground.runtime.random, config.injection, drive.name);
    Result<FileDescriptor> directory_lock = lock_data_directory(drive.data_directory);
    check_local_disk_setup(directory_lock.ok()
                               ? create_blank_slot_file(drive.data_directory, config.preallocation.local_disk)
                               : directory_lock.status());
    const std::unique_ptr<SlotDisk> local_disk =
        make_slot_disk(background.thread->get_reactor(), drive.data_directory, config.preallocation.local_disk,
                       std::move(directory_lock).value_or(FileDescriptor()));
    const std::unique_ptr<LocalDiskReader> foreground_reader = local_disk->make_reader(log_reactor);
    warn_if_file_system_is_small(drive.data_directory, config.drive.data_capacity);
    const auto node =
        make_drive_node({.config = config,
                         .index = index,
                         .foreground = foreground.runtime,
                         .log_device = *log_device,
                         .foreground_reader = *foreground_reader,
                         .background = process.add_tls_threads(background),
                         .local_disk = *local_disk,
                         .on_fatal_error = exit_with_error,
                         .restart_process = restart_process,
                         .prepare_spare_disk = std::bind_front(prepare_spare_directory, drive.data_directory),
                         .read_controllers = make_controller_list_reader(config, config_path),
                         .memory_bytes = resources.memory_bytes});
    add_node_routes(process.get_admin_server(), process.get_metrics());
    add_secret_rotation_routes(process.get_admin_server(), config, node->get_directory());
    process.run();
}

void add_node_options(CLI::App& command, auto list_nodes, auto load_config, auto run_node) {
    struct Options {
        std::string config_path;
        std::string name;
    };
    const auto options = std::make_shared<Options>();
    add_config_option(command, options->config_path);
    command.add_option("--name", options->name, "Name of this node in the configuration file")->type_name("NAME");
    set_action(command, [&command, options, list_nodes, load_config, run_node]() -> Status {
        if (!command.get_subcommands().empty()) return {};
        const std::filesystem::path config_path = std::filesystem::absolute(options->config_path);
        const Result<Config> config = load_config(options->config_path);
        RETURN_IF_ERROR(config.status());
        std::vector<std::string> names;
        for (const NodeConfig& node : std::invoke(list_nodes, *config)) {
            if (node.name == options->name) run_node(*config, config_path, names.size());
            names.push_back(node.name);
        }
        return make_error(StatusCode::kNotFound, "{} has no {} named {:?}; give --name with one of {}",
                          options->config_path, command.get_name(), options->name, fmt::join(names, ", "));
    });
}

// The maintenance subcommands have their own --config. They would ignore the node's, and act on the default array.
void refuse_node_options_before_subcommands(CLI::App& command) {
    for (CLI::App* subcommand : command.get_subcommands({})) {
        subcommand->preparse_callback([&command, subcommand](size_t /*argument_count*/) {
            if (command.count("--config") + command.count("--name") == 0) return;
            throw CLI::ValidationError(
                fmt::format("write the options after `{} {}`", command.get_name(), subcommand->get_name()));
        });
    }
}

void add_object_store_command(CLI::App& app) {
    struct Options {
        std::string config_path;
        std::string cpu_list;
        bool skips_preallocation = false;
        ObjectServerOptions server{.address = {kLoopbackHost}};
    };
    const auto options = std::make_shared<Options>();
    CLI::App& command = *app.add_subcommand("object-store", "Run the S3 stand-in of a local array, on loopback");
    add_config_option(command, options->config_path);
    command.add_option("--data-directory", options->server.directory, "Directory for the objects")->required();
    command.add_option("--port", options->server.address.port, "Port for HTTP requests")->required();
    command.add_option("--certificate-file", options->server.certificate_file, "PEM certificate chain. Enables HTTPS");
    command.add_option("--key-file", options->server.key_file, "PEM private key of that certificate")
        ->needs("--certificate-file");
    command.add_option("--threads", options->server.thread_count, "Number of threads")->check(CLI::Range(1, 64));
    command.add_flag("--no-preallocation", options->skips_preallocation, "Ignore preallocation.bucket");
    command.add_option("--cpus", options->cpu_list, "CPUs for the threads, one each in rotation, such as 0-3");
    set_action(command, [options] {
        const Result<Config> config = load_config_file(options->config_path);
        RETURN_IF_ERROR(config.status());
        const Result<std::vector<int>> cpus = parse_cpu_list(options->cpu_list);
        RETURN_IF_ERROR(cpus.status());
        options->server.cpus = *cpus;
        options->server.bucket = config->object_store.bucket;
        options->server.injection = config->injection;
        options->server.preallocated_size = options->skips_preallocation ? 0 : config->preallocation.bucket;
        start_node_log("object-store");
        return run_object_store(options->server);
    });
}

}  // namespace

void add_node_commands(CLI::App& app) {
    CLI::App& controller = *app.add_subcommand("controller", "Run a controller, or maintain a running one");
    add_node_options(controller, &Config::controllers, load_controller_config, run_controller);
    add_controller_maintenance_commands(controller);
    refuse_node_options_before_subcommands(controller);
    CLI::App& drive = *app.add_subcommand("drive", "Run a drive or a spare, or replace a drive");
    const auto list_drive_nodes = [](const Config& config) { return append_spares(config).drives; };
    add_node_options(drive, list_drive_nodes, load_node_config, run_drive);
    add_drive_maintenance_commands(drive);
    refuse_node_options_before_subcommands(drive);
    add_object_store_command(app);
}

}  // namespace vdarray
