#include "io/page_sender.h"

#include <fcntl.h>

#include <array>
#include <csignal>

#include "common/assert.h"
#include "common/types.h"

namespace vdarray {
namespace {

constexpr int kPipeSize = kMiB;  // The default of fs.pipe-max-size. A smaller pipe only costs more system calls.

std::span<iovec> skip_bytes(std::span<iovec> vectors, size_t size) {
    for (; !vectors.empty() && size >= vectors.front().iov_len; vectors = vectors.subspan(1)) {
        size -= vectors.front().iov_len;
    }
    if (size > 0)
        vectors.front() = {static_cast<uint8_t*>(vectors.front().iov_base) + size, vectors.front().iov_len - size};
    return vectors;
}

}  // namespace

PageSender::PageSender() : null_device_(::open("/dev/null", O_WRONLY | O_CLOEXEC)) {
    std::array<int, 2> ends{};
    if (::sysconf(_SC_PAGESIZE) != kBlockSize || ::pipe2(ends.data(), O_NONBLOCK | O_CLOEXEC) != 0) return;
    read_end_ = FileDescriptor(ends[0]);
    write_end_ = FileDescriptor(ends[1]);
    ::fcntl(write_end_.get(), F_SETPIPE_SZ, kPipeSize);
    std::signal(SIGPIPE, SIG_IGN);
    const iovec probe{ends.data(), 1};
    is_available_ = ::vmsplice(write_end_.get(), &probe, 1, SPLICE_F_NONBLOCK) == 1 && discard_pipe_contents(1);
}

ssize_t PageSender::send_pages(int socket, std::span<iovec> vectors) {
    ssize_t total_size = 0;
    while (!vectors.empty()) {
        const ssize_t piped_size = ::vmsplice(write_end_.get(), vectors.data(), vectors.size(), SPLICE_F_NONBLOCK);
        if (piped_size < 0) return total_size > 0 ? total_size : -errno;
        vectors = skip_bytes(vectors, piped_size);
        const unsigned flags = SPLICE_F_NONBLOCK | (vectors.empty() ? 0 : SPLICE_F_MORE);
        const ssize_t result = ::splice(read_end_.get(), nullptr, socket, nullptr, piped_size, flags);
        const int error = errno;
        const ssize_t sent_size = std::max<ssize_t>(result, 0);
        total_size += sent_size;
        if (sent_size == piped_size) continue;
        const bool is_pipe_empty = discard_pipe_contents(piped_size - sent_size);
        ASSERT_INVARIANT(is_pipe_empty, "cannot discard {} bytes from a pipe: errno={}", piped_size - sent_size, errno);
        return total_size == 0 && result < 0 ? -error : total_size;
    }
    return total_size;
}

bool PageSender::discard_pipe_contents(size_t size) {
    return ::splice(read_end_.get(), nullptr, null_device_.get(), nullptr, size, SPLICE_F_NONBLOCK) ==
           static_cast<ssize_t>(size);
}

}  // namespace vdarray
