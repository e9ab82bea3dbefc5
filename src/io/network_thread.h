#pragma once

#include <thread>
#include <vector>

#include "io/polling_policy.h"
#include "io/ring.h"
#include "io/wake_signal.h"

namespace vdarray {

// Makes the system calls of one ring for a reactor, so that the kernel's TCP processing runs on another CPU. The
// reactor still prepares the operations and runs their callbacks. See journal/network-threads.md.
class NetworkThread {
public:
    // `reactor_signal` is raised when the ring has completions. With no `cpus`, the thread has its creator's affinity.
    static Result<std::unique_ptr<NetworkThread>> start(const PollingOptions& polling, std::vector<int> cpus,
                                                        WakeSignal& reactor_signal);
    ~NetworkThread();

    Ring& get_ring() { return *ring_; }
    Duration get_busy_time() const { return polling_.get_busy_time(); }

private:
    explicit NetworkThread(const PollingOptions& polling) : polling_(polling) {}

    void run(WakeSignal& reactor_signal);
    void wait_for_work();

    WakeSignal wake_signal_;
    PollingPolicy polling_;
    std::unique_ptr<Ring> ring_;
    std::atomic<bool> is_stopped_ = false;
    std::thread thread_;
};

}  // namespace vdarray
