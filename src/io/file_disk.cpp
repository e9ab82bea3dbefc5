#include "io/file_disk.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <filesystem>
#include <thread>

#include "io/async_file.h"
#include "io/file_preallocation.h"

namespace vdarray {
namespace {

// A killed process holds its lock until its writes in flight have completed.
constexpr Duration kLockTimeout = 1s;
constexpr Duration kLockRetryDelay = 5ms;

class FileDisk final : public Disk {
public:
    FileDisk(Reactor& reactor, FileDescriptor descriptor, uint64_t size, bool is_direct)
        : file_(reactor, std::make_shared<FileDescriptor>(std::move(descriptor)), !is_direct),
          size_(size),
          is_direct_(is_direct),
          reads_(reactor) {}

    uint64_t get_size() const override { return size_; }

    Future<Status> write_and_sync(uint64_t offset, Buffer data) override {
        ASSERT_INVARIANT(offset + data.size() <= size_, "offset={} length={} size={}", offset, data.size(), size_);
        if (is_direct_ && reinterpret_cast<uintptr_t>(data.data()) % kBlockSize != 0) data = Buffer::copy_from(data);
        return file_.write(offset, std::move(data), AsyncFile::WriteMode::kSynced);
    }

    Future<Result<Buffer>> read(uint64_t offset, size_t length) override {
        return start_task(reads_, read_range(offset, length));
    }

private:
    Task<Result<Buffer>> read_range(uint64_t offset, size_t length) {
        Buffer data = Buffer::allocate(length);
        CO_RETURN_IF_ERROR(co_await file_.read(offset, data));
        co_return data;
    }

    const AsyncFile file_;
    const uint64_t size_;
    const bool is_direct_;
    TaskScope reads_;
};

// The size is set first: if this is interrupted, the file still has its full size.
Status write_zeros(int descriptor, const std::string& path, uint64_t size) {
    if (::ftruncate(descriptor, size) != 0) return make_system_error(errno, "ftruncate");
    const Buffer zeros = Buffer::allocate_zeroed(kMiB);
    for (uint64_t offset = 0; offset < size;) {
        const ssize_t written = ::pwrite(descriptor, zeros.data(), std::min(zeros.size(), size - offset), offset);
        if (written < 0) return make_system_error(errno, "pwrite");
        offset += written;
    }
    const FileDescriptor directory(::open(std::filesystem::absolute(path).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
    if (::fsync(descriptor) != 0 || ::fsync(directory.get()) != 0) return make_system_error(errno, "fsync");
    return {};
}

// Allocates every block, so that later writes allocate nothing and need no metadata sync.
Status initialize_file(const FileDescriptor& file, const std::string& path, uint64_t size) {
    const Status status = is_memory_backed(path) ? preallocate_file(file, size, /*is_memory_backed=*/true)
                                                 : write_zeros(file.get(), path, size);
    if (status.ok()) return {};
    std::ignore = ::ftruncate(file.get(), 0);
    return make_error(status.code(), "cannot create the log device {} with log.device_size={}: {}", path, size,
                      get_message(status));
}

}  // namespace

Status lock_exclusively(int descriptor, const std::string& description) {
    for (Duration waited{}; ::flock(descriptor, LOCK_EX | LOCK_NB) != 0; waited += kLockRetryDelay) {
        if (errno != EWOULDBLOCK) return make_system_error(errno, "cannot lock {}", description);
        if (waited >= kLockTimeout) {
            return make_error(StatusCode::kFailedPrecondition, "{} is in use by another process", description);
        }
        std::this_thread::sleep_for(kLockRetryDelay);
    }
    return {};
}

Result<std::unique_ptr<Disk>> open_file_disk(Reactor& reactor, const std::string& path, uint64_t size) {
    // O_EXCL makes the kernel refuse a block device that is mounted.
    std::error_code error;
    const bool is_block_device = std::filesystem::is_block_file(path, error);
    FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC | (is_block_device ? O_EXCL : O_CREAT), 0600));
    if (!file.is_valid()) return make_system_error(errno, "cannot open the log device {}", path);
    RETURN_IF_ERROR(lock_exclusively(file.get(), "the log device " + path));

    const bool is_direct = !is_memory_backed(path);
    if (is_direct && ::fcntl(file.get(), F_SETFL, O_DIRECT) != 0) {
        return make_system_error(errno, "the log device {} must support O_DIRECT", path);
    }
    const off_t existing_size = ::lseek(file.get(), 0, SEEK_END);
    if (existing_size < 0) return make_system_error(errno, "cannot get the size of the log device {}", path);
    if (existing_size > 0 || is_block_device) {
        size = is_block_device ? std::min<uint64_t>(size, existing_size) : existing_size;
    }
    size -= size % kBlockSize;
    if (existing_size == 0) RETURN_IF_ERROR(initialize_file(file, path, size));
    // Writes of a killed process can be in the device's volatile cache, and recovery must not rely on those.
    if (::fdatasync(file.get()) != 0) return make_system_error(errno, "cannot sync the log device {}", path);
    return std::make_unique<FileDisk>(reactor, std::move(file), size, is_direct);
}

}  // namespace vdarray
