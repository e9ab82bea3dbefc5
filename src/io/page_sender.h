#pragma once

#include <sys/uio.h>

#include <span>

#include "io/file_descriptor.h"

namespace vdarray {

// Sends memory without a copy: vmsplice puts references to its pages into a pipe, and splice moves them to a socket.
// The pipe is empty between calls, so the connections of a thread share one instance. See journal/bulk-path.md.
class PageSender {
public:
    // Makes the process ignore SIGPIPE, because splice has no MSG_NOSIGNAL.
    PageSender();

    // False if the host forbids the system calls, or its pages are larger than the alignment of a Buffer.
    bool is_available() const { return is_available_; }
    // Like a non-blocking send, returns the number of bytes accepted, or a negative errno value. Modifies `vectors`.
    ssize_t send_pages(int socket, std::span<iovec> vectors);

private:
    bool discard_pipe_contents(size_t size);

    FileDescriptor read_end_;
    FileDescriptor write_end_;
    FileDescriptor null_device_;
    bool is_available_ = false;
};

}  // namespace vdarray
