#include "cli/spare_process.h"

#include <sys/prctl.h>
#include <unistd.h>

#include "cli/node_process.h"
#include "common/config_file.h"
#include "common/files.h"
#include "format/slot_entry.h"
#include "io/cpu_affinity.h"
#include "local/ports.h"

namespace vdarray {
namespace {

constexpr const char* kRestartVariable = "VDARRAY_DRIVE_RESTARTED";

}  // namespace

std::function<void()> prepare_drive_restart(const Config& config, const std::filesystem::path& config_path,
                                            const DriveNodeConfig& drive) {
    if (std::getenv(kRestartVariable) != nullptr) {
        ::prctl(PR_SET_NAME, program_invocation_short_name);
        if (const Status status = check_ports_are_free(list_ports(config, drive)); !status.ok())
            exit_with_error(status);
    }
    ::setenv(kRestartVariable, "1", /*replace=*/1);
    return [config_path, name = drive.name, cpus = get_allowed_cpus()] {
        pin_current_thread(cpus, "the restarted process");
        ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
        // Unlike the program's path, this link still leads to the running release after a package upgrade.
        ::execl("/proc/self/exe", program_invocation_name, "drive", "--config", config_path.c_str(), "--name",
                name.c_str(), nullptr);
        exit_with_error(make_system_error(errno, "cannot restart {} with its new slot", name));
    };
}

std::function<std::vector<ControllerNodeConfig>()> make_controller_list_reader(
    const Config& config, const std::filesystem::path& config_path) {
    return [config_path, controllers = config.controllers, parsed_time = std::filesystem::file_time_type()]() mutable {
        std::error_code error;
        const std::filesystem::file_time_type time = std::filesystem::last_write_time(config_path, error);
        if (error || time == parsed_time) return controllers;
        if (const Result<Config> current = load_config_file(config_path); current.ok()) {
            controllers = current->controllers;
            parsed_time = time;
        }
        return controllers;
    };
}

Status prepare_spare_directory(const std::filesystem::path& data_directory,
                               const std::optional<FormerSlot>& former_slot) {
    const auto remove_file = [](const std::filesystem::path& path) {
        return ::unlink(path.c_str()) == 0 || errno == ENOENT
                   ? Status()
                   : make_system_error(errno, "cannot remove {}", path.string());
    };
    if (former_slot)
        RETURN_IF_ERROR(
            remove_file(data_directory / format_slot_file_name(former_slot->array_id, former_slot->drive_index)));
    RETURN_IF_ERROR(create_private_directory(data_directory));
    const std::filesystem::path probe_path = data_directory / "spare-probe";
    RETURN_IF_ERROR(write_whole_file(probe_path, std::string(kBlockSize, 'x')));
    return remove_file(probe_path);
}

}  // namespace vdarray
