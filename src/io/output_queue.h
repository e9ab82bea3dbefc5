#pragma once

#include <sys/uio.h>

#include <deque>
#include <vector>

#include "common/buffer.h"

namespace vdarray {

// The unsent bytes of a connection. Bytes keep their address until they are consumed, so the queue may grow while the
// kernel reads from it.
class OutputQueue {
public:
    void append_copy(ByteSpan bytes);
    void append_buffer(Buffer buffer);
    void append_pages(Buffer buffer);

    size_t get_size() const { return size_; }
    bool starts_with_pages() const { return segments_.front().is_pages; }
    // Replaces `vectors` with the front of the queue, up to `size_limit` bytes: either all from append_pages, or none.
    // Returns true if bytes of the other kind follow.
    bool gather(std::vector<iovec>& vectors, size_t size_limit) const;
    void consume(size_t size);
    void truncate_to_size(size_t size);

private:
    struct Segment {
        Buffer owner;
        MutableByteSpan bytes;
        bool is_pages = false;
    };

    std::deque<Segment> segments_;
    size_t size_ = 0;
    Buffer copy_area_;  // Refilled from its start whenever the queue is empty, so that it stays in the cache.
    size_t copy_offset_ = 0;
};

}  // namespace vdarray
