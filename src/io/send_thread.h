#pragma once

#include <thread>

#include "io/ring.h"
#include "io/wake_signal.h"

namespace vdarray {

// Makes the system calls of one ring for a reactor, so that the kernel copies large sends on another CPU. The reactor
// still prepares the operations and runs their callbacks. See journal/bulk-reads.md.
class SendThread {
public:
    // `reactor_signal` is raised when the ring has completions. The thread has its creator's affinity.
    static Result<std::unique_ptr<SendThread>> start(WakeSignal& reactor_signal);
    ~SendThread();

    Ring& get_ring() { return *ring_; }

private:
    SendThread() = default;

    void run(WakeSignal& reactor_signal);
    void wait_for_work();

    WakeSignal wake_signal_;
    std::unique_ptr<Ring> ring_;
    std::atomic<bool> is_stopped_ = false;
    std::thread thread_;
};

}  // namespace vdarray
