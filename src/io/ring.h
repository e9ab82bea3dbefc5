#pragma once

#include <liburing.h>

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "common/buffer.h"
#include "common/status.h"
#include "io/executor.h"
#include "io/wake_signal.h"

namespace vdarray {

// An io_uring with a callback per operation and a pool of receive buffers. Its owner prepares the operations and runs
// the callbacks. Its submitter makes the system calls, and may be the same thread. The kernel completes socket
// operations only inside those calls, so it never interrupts either.
class Ring {
public:
    struct Completion {
        int result = 0;       // A negative errno value on failure.
        bool is_last = true;  // False if a multishot operation continues.
        ByteSpan received;    // The filled part of the receive buffer that the kernel selected. Valid during the call.
    };

    // For file operations that block.
    static constexpr unsigned kMaxKernelThreadCount = 128;

    enum class Submitter { kOwner, kOtherThread };

    // `wake_signal` ends the submitter's waits, and must outlive the ring.
    static Result<std::unique_ptr<Ring>> create(WakeSignal& wake_signal, Submitter submitter);
    Ring(const Ring&) = delete;
    ~Ring();

    // Returns an entry to fill in, which the next publish_entries call passes to the submitter. Its user_data
    // identifies the operation. `on_complete` must own the memory and the descriptor that the operation uses.
    io_uring_sqe* prepare(Callback<const Completion&> on_complete);
    // Like prepare, but the operation counts as a pending send until it completes. If it is not submitted by
    // `deadline`, it does nothing, and completes with 0.
    io_uring_sqe* prepare_send(Callback<const Completion&> on_complete, std::optional<Instant> deadline);
    size_t get_pending_send_count() const { return pending_send_count_; }
    void cancel(uint64_t operation_id);
    // Makes a receive operation take its destination from the pool.
    static void select_receive_buffer(io_uring_sqe* entry);
    // For a receive of new requests. Its completions wait for all others, and few of them are dispatched per call. An
    // overloaded owner thus finishes the requests that it has started, while they are in its cache.
    static void set_low_priority(io_uring_sqe* entry);
    void publish_entries();
    bool has_completions() const;
    bool has_postponed_completions() const { return !postponed_completions_.empty(); }
    // Returns true if there were completions.
    bool dispatch_completions();
    // Cancels all operations, and destroys their callbacks without calling them.
    void cancel_all();

    // Makes the calling thread the submitter. Does nothing after the first call.
    void bind_to_thread();
    // Returns true if it submitted or completed an operation. Makes no system call if there is neither to do.
    bool submit();
    void submit_and_wait(std::optional<Duration> timeout) { enter_kernel(1, timeout); }

private:
    struct CompletionEntry {
        uint64_t user_data = 0;
        int result = 0;
        uint32_t flags = 0;
    };

    Ring(WakeSignal& wake_signal, Submitter submitter) : wake_signal_(wake_signal), submitter_(submitter) {}

    bool has_submitter() const { return submitter_ == Submitter::kOtherThread || is_bound_; }
    void advance_operations(bool should_wait);
    void watch_wake_signal();
    void enter_kernel(unsigned min_completion_count, std::optional<Duration> timeout);
    void disable_overdue_entries(unsigned head, unsigned tail) const;
    Status register_receive_buffers();
    uint8_t* get_receive_buffer(uint16_t index) const;
    void provide_receive_buffers();
    void recycle_receive_buffer(uint16_t index);
    void dispatch_postponed_completions();
    void dispatch_completion(const CompletionEntry& entry);

    // Aligned, so that the submitter polls no line in which the owner counts entries.
    alignas(kCacheLineSize) io_uring ring_{.ring_fd = -1};
    WakeSignal& wake_signal_;
    const Submitter submitter_;
    Buffer buffer_ring_;
    Buffer receive_buffers_;
    std::vector<uint16_t> spare_buffer_indexes_;  // Those that the kernel does not get, so that the others stay cached.
    size_t circulating_buffer_count_ = 0;         // The target. It grows when the kernel runs out, and shrinks slowly.
    uint64_t recycled_buffer_count_ = 0;
    std::deque<Callback<const Completion&>> callbacks_;  // Growth moves no element.
    std::vector<uint32_t> free_indexes_;
    std::deque<CompletionEntry> postponed_completions_;
    size_t pending_send_count_ = 0;
    unsigned published_tail_ = 0;
    unsigned known_head_ = 0;  // A lower bound, which spares the owner a read of the submitter's line.
    bool is_bound_ = false;
    bool is_cancelling_ = false;
};

}  // namespace vdarray
