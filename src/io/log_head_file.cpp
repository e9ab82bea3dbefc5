#include "io/log_head_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "common/files.h"
#include "io/file_descriptor.h"

namespace vdarray {
namespace {

// Allocated beyond the end of the file. A program that overwrites the file truncates it first, which frees this space.
constexpr off_t kPreallocationSize = 256 * kKiB;

struct LogHeadFile {
    LogHead head;
    uint64_t disk_id = 0;
    uint64_t is_preallocated = 0;  // Stays 0 on a file system without preallocation.
};

bool has_preallocation(int descriptor) {
    struct stat status{};
    return ::fstat(descriptor, &status) == 0 && status.st_blocks * S_BLKSIZE >= kPreallocationSize / 2;
}

}  // namespace

Result<std::shared_ptr<LogHead>> map_log_head_file(const std::string& log_path, uint64_t disk_id) {
    const std::string path = log_path + ".head";
    const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC | O_CREAT | O_NOFOLLOW, 0600));
    if (!file.is_valid()) return make_system_error(errno, "cannot open {}", path);
    if (const int error = ::posix_fallocate(file.get(), 0, sizeof(LogHeadFile)); error != 0)
        return make_system_error(error, "cannot allocate {}", path);
    void* address = ::mmap(nullptr, sizeof(LogHeadFile), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
    if (address == MAP_FAILED) return make_system_error(errno, "cannot map {}", path);

    LogHeadFile& contents = *static_cast<LogHeadFile*>(address);
    if (contents.disk_id != disk_id) contents = {.disk_id = disk_id};
    if (contents.is_preallocated != 0 && !has_preallocation(file.get())) contents.head.position = UINT64_MAX;
    contents.is_preallocated = ::fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, kPreallocationSize) == 0 &&
                               ::fsync(file.get()) == 0 && has_preallocation(file.get());
    return std::shared_ptr<LogHead>(&contents.head, [address](LogHead*) { ::munmap(address, sizeof(LogHeadFile)); });
}

}  // namespace vdarray
