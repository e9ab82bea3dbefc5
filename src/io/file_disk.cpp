#include "io/file_disk.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <filesystem>
#include <thread>

#include "common/files.h"
#include "io/async_file.h"
#include "io/block_device.h"
#include "io/file_preallocation.h"
#include "io/log_head_file.h"

namespace vdarray {
namespace {

// A killed process holds its lock until its writes in flight have completed.
constexpr Duration kLockTimeout = 1s;
constexpr Duration kLockRetryDelay = 5ms;
// Keeps the path lookup out of most writes.
constexpr Duration kPathCheckInterval = 1ms;

class FileDisk final : public Disk {
public:
    struct Options {
        std::string path;
        struct stat file_status{};
        uint64_t size = 0;
        bool is_direct = false;
        DiskProperties properties;
        std::shared_ptr<LogHead> external_head;
    };

    FileDisk(Reactor& reactor, FileDescriptor descriptor, Options options)
        : file_(reactor, std::make_shared<FileDescriptor>(std::move(descriptor)), !options.is_direct),
          path_(std::move(options.path)),
          file_status_(options.file_status),
          size_(options.size),
          is_direct_(options.is_direct),
          properties_(options.properties),
          external_head_(std::move(options.external_head)),
          reads_(reactor) {}

    uint64_t get_size() const override { return size_; }
    DiskProperties get_properties() const override { return properties_; }
    LogHead* get_external_head() override { return external_head_.get(); }

    Future<Status> write_and_sync(uint64_t offset, Buffer data) override {
        ASSERT_INVARIANT(offset + data.size() <= size_, "offset={} length={} size={}", offset, data.size(), size_);
        if (Status status = check_path(); !status.ok()) return make_ready_future(std::move(status));
        if (is_direct_ && reinterpret_cast<uintptr_t>(data.data()) % kBlockSize != 0) data = Buffer::copy_from(data);
        return file_.write(offset, std::move(data), AsyncFile::WriteMode::kSynced);
    }

    Future<Result<Buffer>> read(uint64_t offset, size_t length) override {
        return start_task(reads_, read_range(offset, length));
    }

private:
    // A restart finds only what was written to the file that the path then names.
    Status check_path() {
        const Instant now = reads_.get_executor().get_time();
        if (!S_ISREG(file_status_.st_mode) || now < next_path_check_time_) return {};
        struct stat current{};
        if (::stat(path_.c_str(), &current) != 0) {
            // Any other error says nothing about the file.
            if (errno == ENOENT || errno == ENOTDIR) return make_system_error(errno, "cannot find log_path={}", path_);
        } else if (current.st_dev != file_status_.st_dev || current.st_ino != file_status_.st_ino ||
                   std::cmp_less(current.st_size, size_)) {
            return make_error(StatusCode::kDataLoss, "log_path={} was replaced or truncated", path_);
        }
        next_path_check_time_ = now + kPathCheckInterval;
        return {};
    }

    Task<Result<Buffer>> read_range(uint64_t offset, size_t length) {
        CO_RETURN_IF_ERROR(check_path());
        Buffer data = Buffer::allocate(length);
        CO_RETURN_IF_ERROR(co_await file_.read(offset, data));
        co_return data;
    }

    const AsyncFile file_;
    const std::string path_;
    const struct stat file_status_;
    const uint64_t size_;
    const bool is_direct_;
    const DiskProperties properties_;
    const std::shared_ptr<LogHead> external_head_;
    Instant next_path_check_time_;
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

// The locks on a block device exclude only the processes that open the same device under the same kernel.
Result<uint64_t> make_lock_id(dev_t device) {
    const Result<std::string> boot_id = read_whole_file("/proc/sys/kernel/random/boot_id");
    RETURN_IF_ERROR(boot_id.status());
    return std::hash<std::string>{}(fmt::format("{}:{}", *boot_id, device)) | 1;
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
    FileDisk::Options options{.path = path, .size = size, .is_direct = is_direct, .properties = {existing_size == 0}};
    if (::fstat(file.get(), &options.file_status) != 0) return make_system_error(errno, "cannot examine {}", path);
    // Otherwise each append to a sparse file on tmpfs would allocate its pages.
    if (!is_direct && options.file_status.st_blocks == 0)
        RETURN_IF_ERROR(preallocate_file(file, size, /*is_memory_backed=*/true));
    const Result<uint64_t> disk_id = compute_disk_id(path);
    RETURN_IF_ERROR(disk_id.status());
    options.properties.disk_id = *disk_id;
    if (is_block_device) {
        const Result<uint64_t> lock_id = make_lock_id(options.file_status.st_rdev);
        RETURN_IF_ERROR(lock_id.status());
        options.properties.lock_id = *lock_id;
    } else if (Result<std::shared_ptr<LogHead>> head = map_log_head_file(path, *disk_id); head.ok()) {
        options.external_head = *std::move(head);
    } else {  // The log file can fill its file system.
        spdlog::warn("a copy that overwrites log_path={} will not be detected: {}", path, get_message(head.status()));
    }
    return std::make_unique<FileDisk>(reactor, std::move(file), std::move(options));
}

}  // namespace vdarray
