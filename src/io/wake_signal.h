#pragma once

#include <sys/eventfd.h>

#include <atomic>

#include "common/bytes.h"
#include "io/file_descriptor.h"

namespace vdarray {

// Wakes a thread that polls shared memory for work. It costs a system call only if that thread sleeps. The fences
// guarantee that either the producer sees the flag, or the consumer sees the work.
class alignas(kCacheLineSize) WakeSignal {
public:
    // The consumer sets this, checks for work once more, and only then waits for an edge on get_descriptor().
    void set_sleeping(bool is_sleeping) {
        is_sleeping_.store(is_sleeping, std::memory_order_relaxed);
        needs_wake_.store(is_sleeping, std::memory_order_release);
        std::atomic_thread_fence(std::memory_order_seq_cst);
    }
    // A producer calls this after it has published work.
    void wake_if_sleeping() {
        std::atomic_thread_fence(std::memory_order_seq_cst);
        if (needs_wake_.load() && needs_wake_.exchange(false)) ::eventfd_write(descriptor_.get(), 1);
    }
    // True until the consumer has returned from its wait.
    bool is_sleeping() const { return is_sleeping_.load(); }
    const FileDescriptor& get_descriptor() const { return descriptor_; }

private:
    std::atomic<bool> is_sleeping_ = false;
    std::atomic<bool> needs_wake_ = false;
    const FileDescriptor descriptor_{::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
};

}  // namespace vdarray
