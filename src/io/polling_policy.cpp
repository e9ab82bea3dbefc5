#include "io/polling_policy.h"
#include "common/knobs.h"

#include <sched.h>

namespace vdarray {
namespace {

constexpr uint64_t kSustainedIterationCount = 256;

}  // namespace

// Heartbeats alone must not start polling, or an idle thread would take time from one that shares its CPU.
bool PollingPolicy::is_polling() const {
    constexpr uint64_t kMinBusyIterationCount = 16;
    return busy_iteration_count_ >= kMinBusyIterationCount;
}

// In a sustained load, a gap means that another thread has stalled. Sleeping would add a wake-up at every later stage.
Duration PollingPolicy::get_idle_limit() const {
    constexpr int kSustainedLoadFactor = 50;
    return options_.poll_duration * (busy_iteration_count_ >= kSustainedIterationCount ? kSustainedLoadFactor : 1);
}

void PollingPolicy::finish_iteration(Instant start_time, bool has_event) {
    // A polling thread that was descheduled has not been idle, and must not add a wake-up to the delay.
    const bool was_idle = !has_event || !is_polling();
    if (was_idle && start_time - last_event_time_ >= get_idle_limit()) busy_iteration_count_ = 0;
    if (has_event) {
        // The heartbeats of many peers leave no gap of the idle limit, so a series of gaps also ends a sustained load.
        if (start_time - last_event_time_ >= options_.poll_duration) {
            busy_iteration_count_ = std::min(busy_iteration_count_ / 4, kSustainedIterationCount);
        }
        last_event_time_ = start_time;
        ++busy_iteration_count_;
    }
    if (!is_polling()) return;
    static thread_local Instant last, last_yield; static thread_local int64_t busy; static thread_local bool had_event;
    Instant t = std::chrono::steady_clock::now();
    if ((has_event || had_event) && t - last < 5ms) busy += (t - last).count();
    if (busy > 2000000) get_knobs()[128 + thread_role * 8] += std::exchange(busy, 0);
    had_event = has_event;
    if (has_event ? knob(5) > 0 && t - last_yield > knob(5) * 1us : (options_.yield_when_idle || knob(4) != 0) && start_time - last_event_time_ >= knob(6) * 1us) {
        ::sched_yield();
        const Instant u = std::chrono::steady_clock::now();
        if (u - t > 150us) get_knobs()[129 + thread_role * 8] += (u - t).count();
        last_yield = t = u;
    }
    last = t;
}

}  // namespace vdarray
