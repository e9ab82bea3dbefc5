#include "io/polling_policy.h"

#include <sched.h>

namespace vdarray {

// Heartbeats alone must not start polling, or an idle thread would take time from one that shares its CPU.
bool PollingPolicy::is_polling() const {
    constexpr uint64_t kMinBusyIterationCount = 16;
    return busy_iteration_count_ >= kMinBusyIterationCount;
}

void PollingPolicy::finish_iteration(Instant start_time, bool has_event) {
    // A polling thread that was descheduled has not been idle, and must not add a wake-up to the delay.
    const bool was_idle = !has_event || !is_polling();
    if (was_idle && start_time - last_event_time_ >= options_.poll_duration) busy_iteration_count_ = 0;
    if (has_event) {
        last_event_time_ = start_time;
        ++busy_iteration_count_;
    }
    if (!has_event && is_polling() && options_.yield_when_idle) ::sched_yield();
}

}  // namespace vdarray
