#pragma once

#include <liburing.h>

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "common/buffer.h"
#include "common/status.h"
#include "io/executor.h"

namespace vdarray {

// An io_uring with a callback per operation and a pool of receive buffers. The kernel completes socket operations only
// inside this class's system calls, so it never interrupts the thread.
class Ring {
public:
    struct Completion {
        int result = 0;       // A negative errno value on failure.
        bool is_last = true;  // False if a multishot operation continues.
        ByteSpan received;    // The filled part of the receive buffer that the kernel selected. Valid during the call.
    };

    static Result<std::unique_ptr<Ring>> create();
    Ring(const Ring&) = delete;
    ~Ring();

    // Returns an entry to fill in, which the next submit call passes to the kernel. Its user_data identifies the
    // operation. `on_complete` must own the memory and the descriptor that the operation uses.
    io_uring_sqe* prepare(Callback<const Completion&> on_complete);
    void cancel(uint64_t operation_id);
    // Makes a receive operation take its destination from the pool.
    static void select_receive_buffer(io_uring_sqe* entry);

    // Makes the calling thread the only one that may submit. Does nothing after the first call.
    void bind_to_thread();
    // Makes no system call if there is nothing to submit or to complete.
    void submit();
    void submit_and_wait(std::optional<Duration> timeout);
    // Returns true if there were completions.
    bool dispatch_completions();
    // Cancels all operations, and destroys their callbacks without calling them.
    void cancel_all();

private:
    Ring() = default;

    Status register_receive_buffers();
    uint8_t* get_receive_buffer(uint16_t index) const;
    void provide_receive_buffer(uint16_t index);
    void dispatch_completion(const io_uring_cqe& entry);

    io_uring ring_{.ring_fd = -1};
    Buffer buffer_ring_;
    Buffer receive_buffers_;
    std::deque<Callback<const Completion&>> callbacks_;  // Indexed by operation id. Growth moves no element.
    std::vector<uint32_t> free_ids_;
    bool is_bound_ = false;
    bool is_cancelling_ = false;
};

}  // namespace vdarray
