#include "drive/slots/slot_disk.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "common/files.h"
#include "drive/slots/strip_file_import.h"
#include "io/blocking_call.h"
#include "io/file_disk.h"
#include "io/file_preallocation.h"
#include "io/ring.h"

namespace vdarray {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr Duration kIdleTimeout = 5s;
constexpr Duration kClosePollInterval = 1ms;
// Each can block kernel threads of the ring on a hung disk, and log writes may need the others.
constexpr size_t kMaxActiveReadCount = Ring::kMaxKernelThreadCount / 4;

// The directory can have been unusable at start-up, or have been replaced since.
Status renew_directory_lock(const std::string& directory, FileDescriptor& lock) {
    struct stat locked{};
    struct stat current{};
    if (::fstat(lock.get(), &locked) == 0 && ::stat(directory.c_str(), &current) == 0 &&
        locked.st_dev == current.st_dev && locked.st_ino == current.st_ino)
        return {};
    Result<FileDescriptor> new_lock = lock_data_directory(directory);
    RETURN_IF_ERROR(new_lock.status());
    lock = *std::move(new_lock);
    return {};
}

class DirectoryDisk final : public SlotDisk {
public:
    DirectoryDisk(Reactor& reactor, const std::string& directory, uint64_t preallocated_size,
                  FileDescriptor directory_lock)
        : reactor_(reactor),
          directory_(directory),
          preallocated_size_(preallocated_size),
          directory_lock_(std::make_shared<FileDescriptor>(std::move(directory_lock))),
          import_(reactor, directory),
          reader_(*this, reactor),
          tasks_(reactor) {}

    std::unique_ptr<LocalDiskReader> make_reader(Reactor& reactor) override {
        return std::make_unique<Reader>(*this, reactor);
    }

    void set_owner(ArrayId array_id, uint16_t drive) override {
        owner_ = {array_id, drive};
        tasks_.spawn(keep_file_open());
    }

    Future<Result<Buffer>> read_strip(StripKey key, std::vector<ByteRange> ranges) override {
        return reader_.read_strip(key, std::move(ranges));
    }
    Future<Status> write_strip(StripKey key, Buffer strip) override {
        return start_task(tasks_, change_strip(key, std::move(strip)));
    }
    Future<Status> remove_strip(StripKey key) override { return start_task(tasks_, change_strip(key, std::nullopt)); }
    Future<Status> erase_free_space() override { return start_task(tasks_, erase_free_slots()); }
    Future<Result<std::vector<StripEntry>>> list_strips() override { return start_task(tasks_, collect_strips()); }
    std::vector<StripKey> list_recent_strips() const override {
        return file_.ok() ? (*file_)->get_recent_strips() : std::vector<StripKey>();
    }

private:
    class Reader final : public LocalDiskReader {
    public:
        Reader(DirectoryDisk& disk, Reactor& reactor) : disk_(disk), reactor_(reactor), reads_(reactor) {}

        Future<Result<Buffer>> read_strip(StripKey key, std::vector<ByteRange> ranges) override {
            return start_task(reads_, read_ranges(key, std::move(ranges)));
        }

    private:
        Task<Result<Buffer>> read_ranges(StripKey key, std::vector<ByteRange> ranges) {
            const Semaphore::Permit permit = co_await active_reads_.acquire_permit();
            std::unique_lock lock = co_await lock_without_blocking(disk_.file_mutex_);
            const Result<std::shared_ptr<SlotFile>> file = disk_.file_;
            lock.unlock();
            // A strip moves from its own file to the slot file, so it is found in this order.
            if (disk_.import_.has_files()) {
                Result<Buffer> bytes = co_await disk_.import_.read_file(reactor_, key, ranges, submitted_reads_);
                if (!absl::IsNotFound(bytes.status())) co_return bytes;
            }
            CO_RETURN_IF_ERROR(file.status());
            co_return co_await (*file)->read_strip(reactor_, key, ranges, submitted_reads_);
        }

        DirectoryDisk& disk_;
        Reactor& reactor_;
        Semaphore active_reads_{kMaxActiveReadCount};
        Semaphore submitted_reads_{kMaxActiveReadCount};  // A read of many ranges submits one read for each.
        TaskScope reads_;
    };

    void set_file(Result<std::shared_ptr<SlotFile>> file) {
        const std::scoped_lock lock(file_mutex_);
        file_ = std::move(file);
    }

    Task<Result<std::shared_ptr<SlotFile>>> wait_for_file() {
        while (is_opening_) co_await opening_finished_.wait();
        co_return file_;
    }

    Task<> keep_file_open() {
        const std::string path = directory_ + '/' + format_slot_file_name(owner_.array_id, owner_.drive);
        while (true) {
            set_file(co_await open_file(path));
            is_opening_ = false;
            opening_finished_.notify_all();
            if (!file_.ok()) {
                co_await sleep_for(kCheckInterval);
                continue;
            }
            const std::shared_ptr<SlotFile> file = *file_;
            co_await maintain_until_stale(*file);
            spdlog::warn("{} was removed, replaced or truncated; opening it again", path);
            is_opening_ = true;
            set_file(make_opening_error());
            // No write of the old instance may follow the new one's reading of the table.
            while (file.use_count() > 1) co_await sleep_for(kClosePollInterval);
        }
    }

    Task<Result<std::shared_ptr<SlotFile>>> open_file(std::string path) {
        CO_RETURN_IF_ERROR(co_await wait_for_blocking_call(start_blocking_call(
            [directory = directory_, lock = directory_lock_] { return renew_directory_lock(directory, *lock); })));
        CO_RETURN_IF_ERROR((co_await import_.scan_directory(owner_)).status());
        co_return co_await SlotFile::open(reactor_, std::move(path), preallocated_size_);
    }

    Task<> maintain_until_stale(SlotFile& file) {
        Instant release_time = reactor_.get_time();
        bool has_import_failed = false;
        while (!co_await file.is_stale()) {
            if (import_.has_files()) {
                const Status status = co_await import_.import_batch(file);
                if (status.ok()) continue;
                if (!std::exchange(has_import_failed, true)) {
                    spdlog::warn("cannot move a strip file into the slot file, retrying: {}", get_message(status));
                }
            }
            if (reactor_.get_time() >= release_time) {
                co_await file.release_idle_space();
                release_time = reactor_.get_time() + kIdleTimeout;
            }
            co_await sleep_for(kCheckInterval);
        }
    }

    // Removes the strip if `strip` is absent.
    Task<Status> change_strip(StripKey key, std::optional<Buffer> strip) {
        const Result<std::shared_ptr<SlotFile>> file = co_await wait_for_file();
        CO_RETURN_IF_ERROR(file.status());
        Task<Status> change = strip ? (*file)->write_strip(key, *std::move(strip)) : (*file)->remove_strip(key);
        co_return co_await import_.supersede_file(key, **file, std::move(change));
    }

    Task<Status> erase_free_slots() {
        const Result<std::shared_ptr<SlotFile>> file = co_await wait_for_file();
        CO_RETURN_IF_ERROR(file.status());
        co_return co_await (*file)->erase_free_space();
    }

    // A strip that is being imported can be listed twice.
    Task<Result<std::vector<StripEntry>>> collect_strips() {
        const Result<std::shared_ptr<SlotFile>> file = co_await wait_for_file();
        CO_RETURN_IF_ERROR(file.status());
        co_await (*file)->repair_table();
        Result<std::vector<StripEntry>> other_files = co_await import_.scan_directory(owner_);
        CO_RETURN_IF_ERROR(other_files.status());
        import_.append_strips(*other_files);
        std::vector<StripEntry> strips = co_await (*file)->list_strips();
        strips.insert(strips.end(), other_files->begin(), other_files->end());
        co_return strips;
    }

    static Status make_opening_error() { return absl::UnavailableError("the slot file is being opened"); }

    Reactor& reactor_;
    const std::string directory_;
    const uint64_t preallocated_size_;
    std::shared_ptr<FileDescriptor> directory_lock_;  // Shared with a blocking call.
    StripKey owner_;
    std::mutex file_mutex_;  // Held to change `file_`, and to read it from another thread.
    Result<std::shared_ptr<SlotFile>> file_ = make_opening_error();
    bool is_opening_ = true;
    Condition opening_finished_;
    StripFileImport import_;
    Reader reader_;
    TaskScope tasks_;
};

}  // namespace

Result<FileDescriptor> lock_data_directory(const std::string& directory) {
    RETURN_IF_ERROR(create_private_directory(directory));
    FileDescriptor descriptor(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!descriptor.is_valid()) return make_system_error(errno, "cannot open data_directory={}", directory);
    RETURN_IF_ERROR(lock_exclusively(descriptor.get(), "data_directory=" + directory));
    return descriptor;
}

Status create_blank_slot_file(const std::string& directory, uint64_t size) {
    if (size == 0) return {};
    RETURN_IF_ERROR(create_private_directory(directory));
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
        const std::string name = entry->path().filename();
        if (parse_slot_file_name(name) || parse_file_name(name)) return {};
        if (name.starts_with(kTemporaryStripFilePrefix)) std::filesystem::remove(entry->path(), error);
    }
    const std::string path = directory + '/' + kBlankSlotFileName;
    const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
    if (!file.is_valid()) return make_system_error(errno, "cannot create {}", path);
    const Status status = preallocate_file(file, size, is_memory_backed(directory));
    if (status.ok()) return {};
    std::filesystem::remove(path, error);
    return make_error(status.code(), "preallocation.local_disk failed in {}: {}", directory, get_message(status));
}

std::unique_ptr<SlotDisk> make_slot_disk(Reactor& reactor, const std::string& directory, uint64_t preallocated_size,
                                         FileDescriptor directory_lock) {
    return std::make_unique<DirectoryDisk>(reactor, directory, preallocated_size, std::move(directory_lock));
}

}  // namespace vdarray
