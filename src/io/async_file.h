#pragma once

#include <sys/stat.h>

#include <memory>
#include <string>

#include "common/buffer.h"
#include "io/file_descriptor.h"
#include "io/reactor.h"

namespace vdarray {

// Returns true if `path` is a file or directory on tmpfs.
bool is_memory_backed(const std::string& path);

Task<Result<struct statx>> get_file_status(Reactor& reactor, std::string path);
Future<Status> unlink_file(Reactor& reactor, std::string path);

// Positioned reads and writes that do not block a reactor. Copies share the descriptor.
class AsyncFile {
public:
    enum class WriteMode { kUnsynced, kSynced };

    // With `is_inline`, reads and writes are plain system calls. That is for tmpfs, where they never wait and io_uring
    // would hand each to a kernel thread.
    AsyncFile(Reactor& reactor, std::shared_ptr<FileDescriptor> descriptor, bool is_inline)
        : reactor_(&reactor), descriptor_(std::move(descriptor)), is_inline_(is_inline) {}
    // A path look-up can wait for the disk, so it does not run on the reactor's thread.
    static Future<Result<AsyncFile>> open_for_reading(Reactor& reactor, std::string path);

    Future<Status> write(uint64_t offset, Buffer data, WriteMode mode) const;
    // Fills `destination`, or fails with kOutOfRange at the end of the file.
    Future<Status> read(uint64_t offset, Buffer destination) const;
    // Extends the file if the range ends beyond it.
    Future<Status> allocate_range(uint64_t offset, uint64_t size) const;
    Future<Status> punch_hole(uint64_t offset, uint64_t size) const;
    Future<Status> sync_data() const;
    // Closing a removed file frees its blocks, which can wait for the disk too. Has no effect while a copy exists.
    void close_in_background() &&;

    int get_descriptor() const { return descriptor_->get(); }

private:
    struct Transfer;

    Future<Status> start_transfer(Transfer transfer) const;
    void submit_transfer(Transfer transfer) const;

    Reactor* reactor_;
    std::shared_ptr<FileDescriptor> descriptor_;
    bool is_inline_;
};

}  // namespace vdarray
