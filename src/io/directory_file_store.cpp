#include "io/directory_file_store.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/node_hash_map.h>
#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include "common/files.h"
#include "io/async_file.h"
#include "io/mapped_files.h"
#include "io/ring.h"

namespace vdarray {
namespace {

constexpr uint64_t kSpareCapacity = kGiB;  // Garbage collection removes files in bursts.
constexpr size_t kMaxCachedFileCount = 512;
// Bounds how long a cached descriptor hides a replacement, or holds the space of a file that another thread removed.
constexpr Duration kCachedFileLifetime = 500ms;
// Each can block one of the ring's kernel threads on a hung disk, and log writes may need the others.
constexpr size_t kMaxPendingOpenCount = Ring::kMaxKernelThreadCount / 2;
constexpr size_t kEntriesPerListingStep = 256;

Status write_zeros(SpareFiles::File& file, uint64_t size) {
    const FileDescriptor descriptor(::open(file.path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    const Buffer zeros = Buffer::allocate_zeroed(size);
    if (::write(descriptor.get(), zeros.data(), size) == static_cast<ssize_t>(size)) return {};
    return make_system_error(errno, "cannot allocate {} for preallocation.local_disk", file.path);
}

Result<Buffer> copy_ranges(const Result<Buffer>& file, const std::vector<ByteRange>& ranges) {
    RETURN_IF_ERROR(file.status());
    Buffer data = Buffer::allocate(get_total_length(ranges));
    uint8_t* output = data.data();
    for (const ByteRange& range : ranges) {
        if (!range.is_within(file->size())) {
            return make_error(StatusCode::kOutOfRange, "offset={} length={} exceed the file size {}", range.offset,
                              range.length, file->size());
        }
        output = std::copy_n(file->data() + range.offset, range.length, output);
    }
    return data;
}

class DirectoryFileStore final : public FileStore {
public:
    DirectoryFileStore(Reactor& reactor, const std::string& directory, std::shared_ptr<MappedFiles> files)
        : reactor_(reactor),
          directory_(directory),
          is_memory_backed_(is_memory_backed(directory)),
          files_(std::move(files)),
          spare_timer_(reactor),
          operations_(reactor) {}

    Buffer allocate_file_buffer(size_t size) override {
        if (is_memory_backed_ && size >= SpareFiles::kMinSize) {
            if (Result<Buffer> contents = files_->allocate_file(size); contents.ok()) return *std::move(contents);
        }
        return Buffer::allocate(size);
    }

    Buffer map_file(const std::string& name) override {
        return is_memory_backed_ ? files_->map_file(name).value_or(Buffer()) : Buffer();
    }

    Future<Status> write_file(std::string name, Buffer data) override {
        if (files_->commit_file(name, data).ok()) return make_ready_future(Status());
        return start_task(operations_, write_or_release_spares(std::move(name), std::move(data)));
    }

    Future<Result<Buffer>> read_file(std::string name, std::vector<ByteRange> ranges) override {
        if (is_memory_backed_) return make_ready_future(copy_ranges(files_->map_file(name), ranges));
        return start_task(operations_, read_ranges(std::move(name), std::move(ranges)));
    }

    Future<Status> remove_file(std::string name) override {
        invalidate_cached_file(name);
        if (!spare_timer_.is_pending()) schedule_spare_release();
        return make_ready_future(files_->remove_file(name));
    }

    Future<Result<std::vector<FileEntry>>> list_files() override { return start_task(operations_, read_directory()); }

private:
    // Each expires on its own, because closing hundreds of descriptors in one step would delay a foreground thread.
    struct CachedFile {
        CachedFile(AsyncFile file, Executor& executor) : file(std::move(file)), expiry_timer(executor) {}

        AsyncFile file;
        Timer expiry_timer;
    };

    std::string get_path(const std::string& name) const { return directory_ + '/' + name; }

    void schedule_spare_release() {
        spare_timer_.start(SpareFiles::kIdleTimeout, [this] {
            if (files_->release_idle_space()) schedule_spare_release();
        });
    }

    Task<Status> write_or_release_spares(std::string name, Buffer data) {
        const Status status = co_await replace_file(name, data);
        if (!absl::IsResourceExhausted(status) && !absl::IsNotFound(status)) co_return status;
        files_->get_spares().release_all();
        CO_RETURN_IF_ERROR(create_private_directory(directory_));
        co_return co_await replace_file(name, data);
    }

    // On tmpfs, a large write runs in a kernel thread too. Refill then allocates the pages of several files in
    // parallel.
    Task<Status> replace_file(const std::string& name, const Buffer& data) {
        SpareFiles::File temporary = files_->get_spares().take_file(data.size());
        FileDescriptor descriptor(::open(temporary.path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
        if (!descriptor.is_valid()) co_return make_system_error(errno, "cannot create {}", temporary.path);
        absl::Cleanup remove_temporary = [&] { ::unlink(temporary.path.c_str()); };
        const bool is_inline = is_memory_backed_ && data.size() < SpareFiles::kMinSize;
        const AsyncFile file(reactor_, std::move(descriptor), is_inline);
        CO_RETURN_IF_ERROR(co_await file.write(0, data, AsyncFile::WriteMode::kBuffered));
        if (::ftruncate(file.get_descriptor(), data.size()) != 0) {
            co_return make_system_error(errno, "cannot write {}", get_path(name));
        }
        std::move(remove_temporary).Cancel();
        invalidate_cached_file(name);
        co_return files_->install_file(name, std::move(temporary));
    }

    Task<Result<AsyncFile>> open_for_reading(const std::string& name) {
        if (const auto cached = cached_files_.find(name); cached != cached_files_.end()) co_return cached->second.file;
        while (pending_open_count_ == kMaxPendingOpenCount) co_await open_finished_.wait();
        ++pending_open_count_;
        const uint64_t change_count = change_count_;
        const Result<AsyncFile> file = co_await AsyncFile::open_for_reading(reactor_, get_path(name));
        --pending_open_count_;
        open_finished_.notify_all();
        if (file.ok() && cached_files_.size() < kMaxCachedFileCount && change_count == change_count_) {
            CachedFile& cached = cached_files_.try_emplace(name, *file, reactor_).first->second;
            cached.expiry_timer.start(kCachedFileLifetime, [this, name] {
                std::move(cached_files_.extract(name).mapped().file).close_in_background();
            });
        }
        co_return file;
    }

    void invalidate_cached_file(const std::string& name) {
        cached_files_.erase(name);
        ++change_count_;
    }

    Task<Result<Buffer>> read_ranges(std::string name, std::vector<ByteRange> ranges) {
        const Result<AsyncFile> file = co_await open_for_reading(name);
        CO_RETURN_IF_ERROR(file.status());
        Buffer data = Buffer::allocate(get_total_length(ranges));
        std::vector<Future<Status>> reads;
        size_t offset = 0;
        for (const ByteRange& range : ranges) {
            reads.push_back(file->read(range.offset, data.get_slice(offset, range.length)));
            offset += range.length;
        }
        for (Future<Status>& read : reads) CO_RETURN_IF_ERROR(co_await read);
        co_return data;
    }

    Task<Result<std::vector<FileEntry>>> read_directory() {
        CO_RETURN_IF_ERROR(create_private_directory(directory_));
        const std::unique_ptr<DIR, int (*)(DIR*)> stream(::opendir(directory_.c_str()), ::closedir);
        if (!stream) co_return make_system_error(errno, "cannot list {}", directory_);
        std::vector<FileEntry> files;
        while (true) {
            errno = 0;
            const dirent* entry = ::readdir(stream.get());
            if (entry == nullptr) break;
            struct stat status{};
            if (entry->d_name[0] == '.' || ::fstatat(::dirfd(stream.get()), entry->d_name, &status, 0) != 0) continue;
            if (!S_ISREG(status.st_mode)) continue;
            files.push_back({entry->d_name, static_cast<uint64_t>(status.st_size)});
            if (files.size() % kEntriesPerListingStep == 0) co_await sleep_for(0ns);
        }
        if (errno != 0) co_return make_system_error(errno, "cannot list {}", directory_);
        co_return files;
    }

    Reactor& reactor_;
    const std::string directory_;
    // Only such files are mapped: on a disk, a page fault would block the thread.
    const bool is_memory_backed_;
    const std::shared_ptr<MappedFiles> files_;
    absl::node_hash_map<std::string, CachedFile> cached_files_;
    uint64_t change_count_ = 0;  // A file that was opened during a change may be the old one, and is not cached.
    size_t pending_open_count_ = 0;
    Condition open_finished_;
    Timer spare_timer_;
    TaskScope operations_;
};

}  // namespace

Result<std::vector<std::unique_ptr<FileStore>>> open_file_stores(const std::vector<Reactor*>& reactors,
                                                                 const std::string& directory,
                                                                 FilePreallocation preallocation) {
    RETURN_IF_ERROR(create_private_directory(directory));
    const auto files = std::make_shared<MappedFiles>(directory, kSpareCapacity);
    RETURN_IF_ERROR(is_memory_backed(directory) ? files->initialize(preallocation)
                                                : files->get_spares().initialize(preallocation, write_zeros));
    std::vector<std::unique_ptr<FileStore>> stores;
    stores.reserve(reactors.size());
    for (Reactor* reactor : reactors)
        stores.push_back(std::make_unique<DirectoryFileStore>(*reactor, directory, files));
    return stores;
}

}  // namespace vdarray
