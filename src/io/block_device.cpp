#include "io/block_device.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <openssl/sha.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <array>
#include <set>

#include "common/bytes.h"
#include "common/files.h"
#include "io/file_descriptor.h"

namespace vdarray {
namespace {

namespace fs = std::filesystem;

Result<std::string> describe_identity(const fs::path& path) {
    struct statx status{};
    if (::statx(AT_FDCWD, path.c_str(), 0, STATX_TYPE | STATX_INO | STATX_BTIME, &status) != 0)
        return make_system_error(errno, "cannot examine {}", path.string());
    const std::optional<fs::path> directory = find_sysfs_directory(path);
    std::string serial_numbers = directory ? read_serial_numbers(*directory) : "";
    if (S_ISBLK(status.stx_mode)) return serial_numbers;
    return fmt::format("{}inode {} created {}.{}", serial_numbers, status.stx_ino, status.stx_btime.tv_sec,
                       status.stx_btime.tv_nsec);
}

std::string read_serial_number(const fs::path& disk_directory) {
    // For NVMe, SCSI and virtio.
    for (const char* name : {"wwid", "device/wwid", "serial"}) {
        if (std::string value = read_sysfs_attribute(disk_directory / name); !value.empty()) return value;
    }
    return describe_identity(read_sysfs_attribute(disk_directory / "loop/backing_file")).value_or("");
}

}  // namespace

std::optional<fs::path> find_sysfs_directory(const fs::path& path) {
    struct stat status{};
    if (::stat(path.c_str(), &status) != 0) return std::nullopt;
    const dev_t device = S_ISBLK(status.st_mode) ? status.st_rdev : status.st_dev;
    std::error_code error;
    const fs::path directory = fs::canonical(fmt::format("/sys/dev/block/{}:{}", major(device), minor(device)), error);
    return error ? std::nullopt : std::optional(directory);
}

std::vector<fs::path> list_underlying_disks(const fs::path& sysfs_directory) {
    std::error_code error;
    if (fs::exists(sysfs_directory / "partition", error)) return list_underlying_disks(sysfs_directory / "..");
    std::vector<fs::path> disks;
    for (const fs::directory_entry& entry : fs::directory_iterator(sysfs_directory / "slaves", error))
        std::ranges::move(list_underlying_disks(entry), std::back_inserter(disks));
    if (disks.empty()) disks.push_back(sysfs_directory);
    return disks;
}

std::string read_sysfs_attribute(const fs::path& path) {
    std::string value = read_whole_file(path).value_or("");
    absl::StripAsciiWhitespace(&value);
    return value;
}

std::string read_serial_numbers(const fs::path& sysfs_directory) {
    std::set<std::string> serial_numbers;  // The paths of a multipath device share one.
    for (const fs::path& disk : list_underlying_disks(sysfs_directory)) serial_numbers.insert(read_serial_number(disk));
    std::string lines;
    for (const std::string& serial_number : serial_numbers) lines += serial_number + "\n";
    return lines;
}

Result<uint64_t> compute_disk_id(const fs::path& path) {
    const Result<std::string> identity = describe_identity(path);
    RETURN_IF_ERROR(identity.status());
    std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
    SHA256(reinterpret_cast<const uint8_t*>(identity->data()), identity->size(), digest.data());
    return load_object<uint64_t>(digest) | 1;
}

}  // namespace vdarray
