#pragma once

#include <atomic>
#include <thread>
#include <vector>

namespace vdarray {

// Keeps CPUs from halting, with a SCHED_IDLE thread on each. A hypervisor schedules a halted CPU again at each wake-up,
// and may preempt a polling CPU for it. See journal/scheduling.md.
class IdleSpinner {
public:
    // The threads spin while `loaded_thread_count`, which must outlive this object, is positive.
    IdleSpinner(const std::vector<int>& cpus, const std::atomic<int>& loaded_thread_count);

private:
    std::vector<std::jthread> threads_;
};

}  // namespace vdarray
