// One drive process.
#pragma once

#include "drive/local_disk.h"
#include "drive/log_layout.h"
#include "io/runtime.h"

namespace vdarray {

// Every reference outlives the node.
struct DriveOptions {
    const Config& config;
    size_t index = 0;    // For Config::get_drive_node. The node's services get the index of its slot instead.
    Runtime foreground;  // Serves the log port.
    Disk& log_device;
    LocalDiskReader& foreground_reader;
    Runtime background;  // Serves the bulk port, and runs upload, refill and scrub.
    LocalDisk& local_disk;
    // Called on either thread if the drive must leave service, for example after a failed log write.
    std::function<void(Status)> on_fatal_error;
    // Called on the foreground thread once the log device has a new slot. The process must start again.
    std::function<void()> restart_process;
    // Called periodically by a spare. Removes the strips of its former slot, and tests that the local disk is writable.
    std::function<Status(const std::optional<FormerSlot>&)> prepare_spare_disk;
    // Returns the controllers that the configuration file lists now. Null: those of `config`.
    std::function<std::vector<ControllerNodeConfig>()> read_controllers;
    uint64_t memory_bytes = UINT64_MAX;  // Of the machine or container.
};

// Recovers or formats its log device, then listens.
class DriveNode {
public:
    virtual ~DriveNode() = default;
    virtual NodeDirectory& get_directory() = 0;
};

std::unique_ptr<DriveNode> make_drive_node(const DriveOptions& options);

}  // namespace vdarray
