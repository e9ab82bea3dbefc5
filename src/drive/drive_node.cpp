#include "drive/drive_node.h"

#include <spdlog/spdlog.h>

#include "drive/drive_announcer.h"
#include "drive/free_space_eraser.h"
#include "drive/log_scrub.h"
#include "drive/log_service.h"
#include "rpc/node_channels.h"

namespace vdarray {
namespace {

DriveOptions attach_directory(DriveOptions options, NodeDirectory& directory) {
    options.foreground.directory = options.background.directory = &directory;
    return options;
}

constexpr Duration kSpareDiskCheckInterval = 10s;
constexpr Duration kErasurePollInterval = 100ms;

class RunningDrive final : public DriveNode {
public:
    explicit RunningDrive(const DriveOptions& options)
        : bucket_access_(options, bucket_guard_),
          directory_(std::make_shared<NodeDirectory>(append_spares(options.config), ProcessRole::kDrive, options.index,
                                                     options.foreground.random.generate_id(),
                                                     *options.foreground.release)),
          options_(attach_directory(bucket_access_.observe_requests(options), *directory_)),
          restart_process_(options.restart_process),
          prepare_spare_disk_(options.prepare_spare_disk),
          read_controllers_(options.read_controllers),
          metrics_(options_.foreground.metrics),
          disk_(options_.foreground.executor, options_.log_device,
                [this](Status error) { leave_service(std::move(error)); }),
          device_(options_.foreground.executor, disk_, metrics_, options.memory_bytes),
          strips_(make_strip_service(options_, bucket_guard_, options.background.object_store)),
          transition_timer_(options_.foreground.executor),
          scope_(options_.foreground.executor) {
        if (!read_controllers_) read_controllers_ = [this] { return options_.config.controllers; };
        directory_->set_drive_index(std::nullopt);
        transition_timer_.start(0ns, [this] { scope_.spawn(run()); });
    }

    NodeDirectory& get_directory() override { return *directory_; }

private:
    Task<> run() {
        Status status = co_await start_serving();
        if (absl::IsFailedPrecondition(status)) co_await announce_refusal(options_.foreground, status);
        if (!status.ok()) co_return leave_service(std::move(status));
        announcement_.node = options_.config.get_drive_node(node_index_);
        announcement_.slot_generation = device_.get_slot().generation;
        announcement_.data_capacity = options_.config.drive.data_capacity;
        announcement_.was_replaced = device_.get_former_slot().has_value();
        if (device_.get_slot().is_spare()) scope_.spawn(run_spare_disk_checks());
        if (device_.get_former_slot() && device_.get_former_slot()->array_id != 0) scope_.spawn(erase_former_log());
        scope_.spawn(follow_slot_assignment());
        co_await scrub_log_device(device_);
    }

    Task<> run_spare_disk_checks() {
        while (true) {
            announcement_.local_disk_error = get_message(prepare_spare_disk_(device_.get_former_slot()));
            co_await sleep_for(kSpareDiskCheckInterval);
        }
    }

    // The former log can have plaintext, although the array is encrypted when this node takes a slot again. The writes
    // also test the device. A spare's ring starts at position 0, so its durable position is the progress.
    Task<> erase_former_log() {
        uint64_t remaining_bytes = 0;
        announcement_.is_erasing_log = true;
        co_await fill_log_ring(device_, device_.get_ring().get_size(), remaining_bytes);
        announcement_.is_erasing_log = false;
    }

    Task<> follow_slot_assignment() {
        const DriveSlot slot = co_await announce_until_assigned(options_.foreground, announcement_, read_controllers_);
        // A controller of release 0.6 assigns a slot during the erasure.
        while (announcement_.is_erasing_log) co_await sleep_for(kErasurePollInterval);
        spdlog::info("restarting as {}",
                     slot.is_spare() ? "a spare" : fmt::format("drive {}, generation {}", slot.index, slot.generation));
        server_.reset();
        co_await device_.store_next_slot(slot);
        restart_process_();
    }

    Task<Status> start_serving() {
        CO_RETURN_IF_ERROR(strips_.status());
        const Runtime& runtime = options_.foreground;
        const Instant start_time = runtime.executor.get_time();
        const uint16_t configured_index = node_index_ < options_.config.drives.size() ? node_index_ : kSpareIndex;
        CO_RETURN_IF_ERROR(co_await device_.open(configured_index, runtime.random,
                                                 std::bind_front(&NodeDirectory::raise_feature_version, directory_)));
        // The background thread reads the index only once it has admitted a client, or has received the array id.
        options_.index = device_.get_slot().index;
        directory_->set_drive_index(options_.index);
        spdlog::info("opened log device {:016x} of array {:016x} in {} ms: {} of {} bytes in use", device_.get_log_id(),
                     device_.get_array_id(), (runtime.executor.get_time() - start_time) / 1ms, device_.get_used_bytes(),
                     device_.get_capacity_bytes());
        service_.emplace(runtime, options_.config.drive, options_.index, device_, metrics_, **strips_, bucket_access_);

        Result<std::unique_ptr<ChannelServer>> server = make_channel_server(
            runtime, make_drive_channel_options(runtime, options_.config, node_index_, TrafficClass::kLowLatency),
            *service_);
        CO_RETURN_IF_ERROR(server.status());
        server_ = *std::move(server);
        co_return Status();
    }

    // Closing the port tells the controllers at once, and ends the replies that are served from memory.
    void leave_service(Status error) {
        transition_timer_.start(0ns, [this, error = std::move(error)] {
            server_.reset();
            options_.on_fatal_error(error);
        });
    }

    BucketGuard bucket_guard_;
    DriveBucketAccess bucket_access_;
    std::shared_ptr<NodeDirectory> directory_;
    DriveOptions options_;
    const size_t node_index_ = options_.index;
    decltype(DriveOptions::restart_process) restart_process_;
    decltype(DriveOptions::prepare_spare_disk) prepare_spare_disk_;
    ControllerListReader read_controllers_;
    AnnounceDrive announcement_;
    LogMetrics metrics_;
    FailStopDisk disk_;
    LogDevice device_;
    Result<std::unique_ptr<StripService>> strips_;
    std::optional<LogService> service_;
    std::unique_ptr<ChannelServer> server_;
    Timer transition_timer_;  // Starts and ends service from the executor, outside any handler call.
    TaskScope scope_;
};

}  // namespace

std::unique_ptr<DriveNode> make_drive_node(const DriveOptions& options) {
    return std::make_unique<RunningDrive>(options);
}

}  // namespace vdarray
