#include "io/async_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#include "io/ring.h"

namespace vdarray {
namespace {

// `prepare` fills in the entry, and owns what the operation refers to.
Future<Status> submit_operation(Reactor& reactor, std::string description, auto prepare) {
    const Promise<Status> promise;
    prepare(reactor.get_ring().prepare(
        [promise, prepare, description = std::move(description)](const Ring::Completion& completion) {
            promise.set_value(completion.result < 0 ? make_system_error(-completion.result, "cannot {}", description)
                                                    : Status());
        }));
    return promise.get_future();
}

}  // namespace

bool is_memory_backed(const std::string& path) {
    struct stat file_status{};
    struct statfs file_system{};
    // The node of a block device is on devtmpfs, which reports the same type as tmpfs.
    return ::stat(path.c_str(), &file_status) == 0 && !S_ISBLK(file_status.st_mode) &&
           ::statfs(path.c_str(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
}

Task<Result<struct statx>> get_file_status(Reactor& reactor, std::string path) {
    const auto state = std::make_shared<std::pair<std::string, struct statx>>();
    state->first = path;
    CO_RETURN_IF_ERROR(co_await submit_operation(reactor, "get the status of " + path, [state](io_uring_sqe* entry) {
        io_uring_prep_statx(entry, AT_FDCWD, state->first.c_str(), 0, STATX_INO | STATX_SIZE, &state->second);
    }));
    co_return state->second;
}

Future<Status> unlink_file(Reactor& reactor, std::string path) {
    const auto shared_path = std::make_shared<const std::string>(std::move(path));
    return submit_operation(reactor, "remove " + *shared_path, [shared_path](io_uring_sqe* entry) {
        io_uring_prep_unlinkat(entry, AT_FDCWD, shared_path->c_str(), 0);
    });
}

struct AsyncFile::Transfer {
    // Accounts for the `result` of one system call. Returns true if the promise is set.
    bool advance(ssize_t result) {
        if (result > 0) {
            offset += result;
            remaining = remaining.get_slice(result, remaining.size() - result);
            if (!remaining.empty()) return false;
            promise.set_value();
        } else if (result == -EAGAIN || result == -EINTR) {
            is_retried = true;
            return false;
        } else if (result == 0) {
            promise.set_value(
                make_error(StatusCode::kOutOfRange, "offset {} is at or beyond the end of the file", offset));
        } else {
            promise.set_value(make_system_error(-result, "cannot {} {} bytes at offset {}",
                                                write_mode ? "write" : "read", remaining.size(), offset));
        }
        return true;
    }

    int get_flags() const { return write_mode == WriteMode::kSynced ? RWF_DSYNC : 0; }

    ssize_t call_kernel(int descriptor) const {
        const iovec vector{remaining.data(), remaining.size()};
        const ssize_t result = write_mode ? ::pwritev2(descriptor, &vector, 1, offset, get_flags())
                                          : ::preadv(descriptor, &vector, 1, offset);
        return result < 0 ? -errno : result;
    }

    std::optional<WriteMode> write_mode;  // Absent for a read.
    uint64_t offset = 0;
    Buffer remaining;
    Promise<Status> promise;
    bool is_retried = false;  // A kernel thread then runs it, and waits for a full device queue.
};

Future<Result<AsyncFile>> AsyncFile::open_for_reading(Reactor& reactor, std::string path) {
    const Promise<Result<AsyncFile>> promise;
    const auto shared_path = std::make_shared<const std::string>(std::move(path));
    io_uring_sqe* entry = reactor.get_ring().prepare([&reactor, promise,
                                                      shared_path](const Ring::Completion& completion) {
        if (completion.result < 0)
            return promise.set_value(make_system_error(-completion.result, "cannot open {}", *shared_path));
        promise.set_value(AsyncFile(reactor, std::make_shared<FileDescriptor>(completion.result), /*is_inline=*/false));
    });
    io_uring_prep_openat(entry, AT_FDCWD, shared_path->c_str(), O_RDONLY | O_CLOEXEC, 0);
    return promise.get_future();
}

void AsyncFile::close_in_background() && {
    if (descriptor_.use_count() > 1) return;
    io_uring_sqe* entry = reactor_->get_ring().prepare([](const Ring::Completion&) {});
    io_uring_prep_close(entry, descriptor_->release());
    entry->flags |= IOSQE_ASYNC;
}

Future<Status> AsyncFile::write(uint64_t offset, Buffer data, WriteMode mode) const {
    return start_transfer({.write_mode = mode, .offset = offset, .remaining = std::move(data)});
}

Future<Status> AsyncFile::read(uint64_t offset, Buffer destination) const {
    return start_transfer({.offset = offset, .remaining = std::move(destination)});
}

Future<Status> AsyncFile::allocate_range(uint64_t offset, uint64_t size) const {
    return submit_operation(*reactor_, fmt::format("allocate {} bytes", size), [=, *this](io_uring_sqe* entry) {
        io_uring_prep_fallocate(entry, get_descriptor(), 0, offset, size);
    });
}

Future<Status> AsyncFile::punch_hole(uint64_t offset, uint64_t size) const {
    return submit_operation(*reactor_, fmt::format("release {} bytes", size), [=, *this](io_uring_sqe* entry) {
        io_uring_prep_fallocate(entry, get_descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size);
    });
}

Future<Status> AsyncFile::sync_data() const {
    return submit_operation(*reactor_, "sync a file", [*this](io_uring_sqe* entry) {
        io_uring_prep_fsync(entry, get_descriptor(), IORING_FSYNC_DATASYNC);
    });
}

Future<Status> AsyncFile::start_transfer(Transfer transfer) const {
    Future<Status> future = transfer.promise.get_future();
    if (transfer.remaining.empty()) {
        transfer.promise.set_value();
    } else if (is_inline_) {
        while (!transfer.advance(transfer.call_kernel(get_descriptor()))) {
        }
    } else {
        submit_transfer(std::move(transfer));
    }
    return future;
}

void AsyncFile::submit_transfer(Transfer transfer) const {
    io_uring_sqe* entry =
        reactor_->get_ring().prepare([file = *this, transfer](const Ring::Completion& completion) mutable {
            if (!transfer.advance(completion.result)) file.submit_transfer(std::move(transfer));
        });
    io_uring_prep_rw(transfer.write_mode ? IORING_OP_WRITE : IORING_OP_READ, entry, get_descriptor(),
                     transfer.remaining.data(), transfer.remaining.size(), transfer.offset);
    entry->rw_flags = transfer.get_flags();
    // Otherwise the submission blocks in Linux 6.1: of a write on a frozen file system, and of a read on a full queue.
    if (transfer.write_mode != WriteMode::kSynced || transfer.is_retried) entry->flags |= IOSQE_ASYNC;
}

}  // namespace vdarray
