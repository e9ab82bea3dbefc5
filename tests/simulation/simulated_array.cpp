#include "simulation/simulated_array.h"

#include <spdlog/spdlog.h>

#include "common/thread_layout.h"
#include "drive/log_layout.h"
#include "format/strip.h"
#include "frontend/nbd/nbd_frontend.h"
#include "frontend/nvme/nvme_frontend.h"

namespace vdarray {

void SimulatedNode::start() {
    ASSERT_INVARIANT(!is_running_, "{} is already running", host_);
    spdlog::info("starting {}", host_);
    process_ = &context_.simulation.add_process(host_, thread_count_);
    for (size_t thread = 0; thread < thread_count_; ++thread)
        process_->get_runtime(thread).release =
            installed_release != nullptr ? installed_release : context_.client.release;
    for (size_t thread = 0; thread < thread_count_ && get_config().replica.is_enabled(); ++thread)
        context_.connect_replica(process_->get_thread(thread), host_);
    is_running_ = true;
    create_objects();
}

void SimulatedNode::crash(CrashMode mode) {
    if (!std::exchange(is_running_, false)) return;
    process_->crash(mode);
    destroy_objects();
}

SimulatedController::SimulatedController(RunContext& context, const Config& config, ControllerIndex index)
    : SimulatedNode(context, config, config.controllers[index].host,
                    1 + config.controller.worker_count + *config.controller.background_thread_count +
                        ThreadLayout(config.controller).get_append_thread_count()),
      index_(index) {}

void SimulatedController::post(Callback<ControllerNode&> callback) {
    get_process().get_runtime().executor.post([this, callback = std::move(callback)]() mutable { callback(*node_); });
}

void SimulatedController::create_objects() {
    SimulatedProcess& process = get_process();
    const auto report_error = [this](const Status& error) {
        context_.report_violation("fatal error", fmt::format("{}: {}", get_host(), get_message(error)));
    };
    ControllerOptions options{.config = get_config(),
                              .index = index_,
                              .control = process.get_runtime(0),
                              .frontends = {make_nbd_frontend},
                              .on_fatal_error = report_error,
                              .read_key_file = [this] { return read_key_file(); }};
    if (context_.tunables.workload.uses_nvme) options.frontends.emplace_back(make_nvme_frontend);
    const Config::Controller& settings = get_config().controller;
    for (size_t thread = 1; thread < process.get_thread_count(); ++thread) {
        std::vector<Runtime>& runtimes = thread <= settings.worker_count ? options.workers
                                         : thread <= settings.worker_count + *settings.background_thread_count
                                             ? options.background_threads
                                             : options.append_threads;
        runtimes.push_back(process.get_runtime(thread));
    }
    options.bulk_read_threads.push_back(options.background_threads.back());
    scopes_.emplace_back(process.get_runtime(0).executor);
    node_ = make_controller_node(std::move(options));
}

Task<Result<KeyList>> SimulatedController::read_key_file() const { co_return get_config().encryption.keys; }

void SimulatedController::destroy_objects() {
    scopes_.back().cancel_all();
    last_catalog_ = get_catalog();
    node_.reset();
}

SimulatedDrive::SimulatedDrive(RunContext& context, const Config& config, size_t index)
    : SimulatedNode(context, config, config.get_drive_node(index).host, 2),
      // The fixed metadata regions would dwarf a small log, from whose size the controllers derive their limits.
      device(context.simulation.add_device(kLogRingOffset + config.log.device_size)),
      directory(context.simulation.add_directory()),
      index_(index) {
    device.latency = directory.latency = context.tunables.disk_latency;
}

bool SimulatedDrive::has_valid_strip(const StripKey& key) const {
    const auto file = directory.files.find(format_file_name(key));
    return directory.error.ok() && file != directory.files.end() && is_valid_strip(file->second, key);
}

void SimulatedDrive::create_objects() {
    SimulatedProcess& process = get_process();
    disk_ = device.open(process.get_thread(0).executor);
    local_disks_ = {directory.open(process.get_thread(0).executor), directory.open(process.get_thread(1).executor)};
    node_ = make_drive_node({.config = get_config(),
                             .index = index_,
                             .foreground = process.get_runtime(0),
                             .log_device = *disk_,
                             .foreground_reader = *local_disks_[0],
                             .background = process.get_runtime(1),
                             .local_disk = *local_disks_[1],
                             .on_fatal_error = [this](const Status& error) { handle_fatal_error(error); },
                             .restart_process = std::bind_front(&SimulatedDrive::restart_process, this),
                             .prepare_spare_disk = std::bind_front(&SimulatedDrive::prepare_spare_disk, this)});
}

void SimulatedDrive::destroy_objects() { node_.reset(); }

void SimulatedDrive::handle_fatal_error(const Status& error) {
    if (device.write_error.ok() && device.read_error.ok()) {
        context_.report_violation("fatal error", fmt::format("{}: {}", get_host(), get_message(error)));
    }
    // A real process keeps running for a moment while it exits.
    context_.simulation.get_scheduler().schedule(context_.random.generate_log_duration(1us, 10ms),
                                                 [this, process = &get_process()] {
                                                     if (process == &get_process()) crash(CrashMode::kKill);
                                                 });
}

void SimulatedDrive::restart_process() {
    context_.simulation.get_scheduler().schedule(0ns, [this, process = &get_process()] {
        if (process != &get_process() || !is_running()) return;
        crash(CrashMode::kKill);
        start();
    });
}

Status SimulatedDrive::prepare_spare_disk(const std::optional<FormerSlot>& former_slot) {
    RETURN_IF_ERROR(directory.error);
    std::erase_if(directory.files, [&](const auto& file) {
        const std::optional<StripKey> key = parse_file_name(file.first);
        return key && former_slot && key->array_id == former_slot->array_id && key->drive == former_slot->drive_index;
    });
    return directory.capacity == 0 ? absl::ResourceExhaustedError("the local disk is full") : Status();
}

SimulatedArray::SimulatedArray(RunContext& context, const Config& config) {
    for (ControllerIndex index = 0; index < kControllerCount; ++index) controllers.emplace_back(context, config, index);
    for (size_t index = 0; index < config.drives.size() + config.spares.size(); ++index) {
        SimulatedDrive& node = drive_nodes.emplace_back(context, config, index);
        if (index < config.drives.size()) slot_holders.push_back(&node);
    }
}

void SimulatedArray::crash_all(CrashMode mode) {
    for (SimulatedNode& node : controllers) node.crash(mode);
    for (SimulatedNode& node : drive_nodes) node.crash(mode);
    for (SimulatedNode& node : extra_controllers) node.crash(mode);
    for (SimulatedNode& node : extra_drives) node.crash(mode);
}

CatalogSnapshot SimulatedArray::get_catalog() const {
    CatalogSnapshot newest;
    for (const auto* nodes : {&controllers, &extra_controllers}) {
        for (const SimulatedController& controller : *nodes) {
            CatalogSnapshot catalog = controller.get_catalog();
            if (catalog && (!newest || catalog->version > newest->version)) newest = std::move(catalog);
        }
    }
    return newest;
}

}  // namespace vdarray
