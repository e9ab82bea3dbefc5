#include "io/polling_policy.h"

#include <emmintrin.h>
#include <sched.h>

#include "io/busy_meter.h"
#include "io/cpu_affinity.h"

namespace vdarray {
namespace {

constexpr uint64_t kSustainedIterationCount = 256;
constexpr Duration kDecayInterval = 50ms;
// About 200 ns. Each poll takes back a cache line that other CPUs write.
constexpr int kPausesPerIdlePoll = 8;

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

void PollingPolicy::update_affinity(Instant now) {
    if (is_polling()) {
        last_polling_time_ = now;
        if (!previous_cpus_.empty()) return;
        previous_cpus_ = get_allowed_cpus();
        pin_current_thread(options_.polling_cpus, "a polling thread");
    } else if (!previous_cpus_.empty() && now - last_polling_time_ >= kUnpinDelay) {
        pin_current_thread(std::exchange(previous_cpus_, {}), "an idle thread");
    }
}

void PollingPolicy::finish_iteration(Instant start_time, bool has_event) {
    // A polling thread that was descheduled has not been idle, and must not add a wake-up to the delay.
    const bool was_idle = !has_event || !is_polling();
    if (was_idle && start_time - last_event_time_ >= get_idle_limit()) busy_iteration_count_ = 0;
    if (has_event) {
        // The heartbeats of many peers leave no gap of the idle limit, so the count also decays.
        if (start_time.time_since_epoch() / kDecayInterval != last_event_time_.time_since_epoch() / kDecayInterval) {
            busy_iteration_count_ = std::min(busy_iteration_count_ / 2, 4 * kSustainedIterationCount);
        }
        last_event_time_ = start_time;
        ++busy_iteration_count_;
    }
    if (!options_.polling_cpus.empty()) update_affinity(start_time);
    const bool follows_work = std::exchange(was_last_iteration_busy_, has_event && is_polling());
    BusyMeter* const meter = BusyMeter::find_current();
    if (meter != nullptr) meter->record_iteration(start_time, is_polling());
    if (meter != nullptr && was_last_iteration_busy_) meter->add_work(start_time);
    if (has_event || !is_polling()) return;
    if (options_.yield_when_idle) {
        ::sched_yield();
    } else {
        for (int count = 0; count < kPausesPerIdlePoll; ++count) _mm_pause();
    }
    if (meter != nullptr) meter->finish_idle_poll(start_time, follows_work);
}

}  // namespace vdarray
