#include "cli/drive_storage_checks.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>

#include <regex>

#include "common/files.h"
#include "io/socket.h"

namespace vdarray {
namespace {

namespace fs = std::filesystem;

// A path that cannot be examined is reported when it is opened.
bool is_volatile(const fs::path& path) {
    struct stat file_status{};
    struct statfs file_system{};
    if (::stat(path.c_str(), &file_status) != 0 || ::statfs(path.c_str(), &file_system) != 0) return false;
    const bool is_block_device = S_ISBLK(file_status.st_mode);
    if (!is_block_device && (file_system.f_type == TMPFS_MAGIC || file_system.f_type == RAMFS_MAGIC)) return true;
    const dev_t device = is_block_device ? file_status.st_rdev : file_status.st_dev;
    std::error_code error;
    const fs::path directory = fs::canonical(fmt::format("/sys/dev/block/{}:{}", major(device), minor(device)), error);
    const std::string device_name = directory.filename();
    return !error &&
           (device_name.starts_with("ram") || device_name.starts_with("zram") || is_ephemeral_device(directory));
}

bool runs_on_this_machine(const DriveNodeConfig& drive) { return open_listening_socket({drive.host, 0}).ok(); }

}  // namespace

bool is_ephemeral_device(const fs::path& sysfs_directory) {
    // The models of AWS, Azure and Google Cloud. Google's persistent disks are "nvme_card-pd".
    static const std::regex pattern(
        R"((Amazon EC2 NVMe Instance Storage|Microsoft NVMe Direct Disk.*|nvme_card\d*|EphemeralDisk)\s*)");
    std::error_code error;
    if (fs::exists(sysfs_directory / "partition", error)) return is_ephemeral_device(sysfs_directory / "..");
    const Result<std::string> model = read_whole_file(sysfs_directory / "device/model");
    if (model.ok() && std::regex_match(*model, pattern)) return true;
    return std::ranges::any_of(fs::directory_iterator(sysfs_directory / "slaves", error), is_ephemeral_device);
}

Status check_log_path_is_stable(const DriveNodeConfig& drive) {
    static const std::regex pattern(R"(/dev/(nvme\d+n\d+(p\d+)?|(sd|vd|xvd)[a-z]{1,2}\d*))");
    if (!std::regex_match(drive.log_path, pattern)) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "{}.log_path={} can name another disk after a boot; use its link in /dev/disk/by-id", drive.name,
                      drive.log_path);
}

Status check_log_device_is_durable(const Config& config, const DriveNodeConfig& drive) {
    RETURN_IF_ERROR(check_log_path_is_stable(drive));
    std::error_code error;
    const fs::path path = fs::absolute(drive.log_path);
    if (config.log.allow_volatile_device || !is_volatile(fs::exists(path, error) ? path : path.parent_path()) ||
        std::ranges::all_of(config.drives, runs_on_this_machine)) {
        return {};
    }
    return make_error(StatusCode::kFailedPrecondition,
                      "log_path={} is in memory or on an ephemeral disk, so a power failure would lose "
                      "acknowledged writes; check that its durable disk is present and mounted, or, for a benchmark, "
                      "set log.allow_volatile_device",
                      drive.log_path);
}

}  // namespace vdarray
