// What a drive process needs from the operating system to be a spare, and to change its slot.
#pragma once

#include <filesystem>

#include "drive/drive_node.h"

namespace vdarray {

// Returns DriveOptions::restart_process, which keeps the process id. Call it before any thread is pinned. After such a
// restart, it first waits until the kernel has closed the previous program's ports.
std::function<void()> prepare_drive_restart(const Config& config, const std::filesystem::path& config_path,
                                            const DriveNodeConfig& drive);

// Returns DriveOptions::read_controllers. It keeps the last valid list, and parses the file only after a change.
std::function<std::vector<ControllerNodeConfig>()> make_controller_list_reader(
    const Config& config, const std::filesystem::path& config_path);

// See DriveOptions::prepare_spare_disk.
Status prepare_spare_directory(const std::filesystem::path& data_directory,
                               const std::optional<FormerSlot>& former_slot);

}  // namespace vdarray
