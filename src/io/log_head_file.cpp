#include "io/log_head_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "common/files.h"
#include "io/file_descriptor.h"

namespace vdarray {

Result<std::shared_ptr<LogHead>> map_log_head_file(const std::string& log_path) {
    const std::string path = log_path + ".head";
    const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC | O_CREAT | O_NOFOLLOW, 0600));
    if (!file.is_valid()) return make_system_error(errno, "cannot open {}", path);
    if (const int error = ::posix_fallocate(file.get(), 0, sizeof(LogHead)); error != 0)
        return make_system_error(error, "cannot allocate {}", path);
    void* address = ::mmap(nullptr, sizeof(LogHead), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
    if (address == MAP_FAILED) return make_system_error(errno, "cannot map {}", path);
    return std::shared_ptr<LogHead>(static_cast<LogHead*>(address),
                                    [](LogHead* head) { ::munmap(head, sizeof(LogHead)); });
}

}  // namespace vdarray
