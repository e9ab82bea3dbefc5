#include "cli/drive_storage_checks.h"

#include <linux/magic.h>
#include <sys/statfs.h>

#include <fstream>
#include <regex>

#include "io/block_device.h"
#include "io/socket.h"

namespace vdarray {
namespace {

namespace fs = std::filesystem;

DeviceDurability classify_path(const fs::path& path) {
    if (const std::optional<fs::path> directory = find_sysfs_directory(path)) return classify_device(*directory);
    struct statfs file_system{};
    const bool is_in_memory = ::statfs(path.c_str(), &file_system) == 0 &&
                              (file_system.f_type == TMPFS_MAGIC || file_system.f_type == RAMFS_MAGIC);
    return is_in_memory ? DeviceDurability::kEphemeral : DeviceDurability::kUnknown;
}

// A path that cannot be read is reported when it is opened.
bool is_blank(const fs::path& path) {
    std::error_code error;
    if (!fs::exists(path, error)) return fs::exists(path.parent_path(), error);
    std::ifstream file(path, std::ios::binary);
    std::string superblocks(2 * size_t{kBlockSize}, '\0');
    file.read(superblocks.data(), std::ssize(superblocks));
    return file.is_open() && std::ranges::all_of(superblocks, std::logical_not());
}

DeviceDurability classify_disk(const fs::path& disk_directory) {
    // The models of AWS, Azure and Google Cloud. Azure's SCSI model, "Virtual Disk", is used for both kinds.
    static const std::regex ephemeral_models(
        R"(Amazon EC2 NVMe Instance Storage|Microsoft NVMe Direct Disk.*|nvme_card\d*|EphemeralDisk)");
    static const std::regex durable_models(
        R"(Amazon Elastic Block Store|MSFT NVMe Accelerator.*|nvme_card-pd|PersistentDisk)");
    const std::string name = disk_directory.filename();
    const std::string model = read_sysfs_attribute(disk_directory / "device/model");
    if (name.starts_with("ram") || name.starts_with("zram") || std::regex_match(model, ephemeral_models))
        return DeviceDurability::kEphemeral;
    return std::regex_match(model, durable_models) ? DeviceDurability::kDurable : DeviceDurability::kUnknown;
}

bool runs_on_this_machine(const DriveNodeConfig& drive) { return open_listening_socket({drive.host, 0}).ok(); }

}  // namespace

DeviceDurability classify_device(const fs::path& sysfs_directory) {
    return classify_disk(std::ranges::min(list_underlying_disks(sysfs_directory), {}, classify_disk));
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
    const DeviceDurability durability = classify_path(fs::exists(path, error) ? path : path.parent_path());
    if (config.log.allow_volatile_device || durability == DeviceDurability::kDurable) return {};
    if (durability == DeviceDurability::kUnknown && (config.log.allow_unknown_device || !is_blank(path))) return {};
    if (std::ranges::all_of(config.drives, runs_on_this_machine)) return {};
    if (durability == DeviceDurability::kUnknown) {
        return make_error(StatusCode::kFailedPrecondition,
                          "log_path={} is on a disk whose model is not known to be durable; if that disk keeps its "
                          "data when the machine stops or its host fails, set log.allow_unknown_device = true",
                          drive.log_path);
    }
    return make_error(StatusCode::kFailedPrecondition,
                      "log_path={} is in memory or on an ephemeral disk, so a power failure would lose "
                      "acknowledged writes; check that its durable disk is present and mounted, or, for a benchmark, "
                      "set log.allow_volatile_device",
                      drive.log_path);
}

}  // namespace vdarray
