// One drive process.
#pragma once

#include "drive/local_disk.h"
#include "io/runtime.h"

namespace vdarray {

// Every reference outlives the node.
struct DriveOptions {
    const Config& config;
    size_t index = 0;
    Runtime foreground;  // Serves the log port.
    Disk& log_device;
    LocalDiskReader& foreground_reader;
    Runtime background;  // Serves the bulk port, and runs upload, refill and scrub.
    LocalDisk& local_disk;
    // Called on either thread if the drive must leave service, for example after a failed log write.
    std::function<void(Status)> on_fatal_error;
};

// Recovers or formats its log device, then listens.
class DriveNode {
public:
    virtual ~DriveNode() = default;
    virtual NodeDirectory& get_directory() = 0;
};

std::unique_ptr<DriveNode> make_drive_node(const DriveOptions& options);

}  // namespace vdarray
