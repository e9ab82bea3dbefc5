#pragma once

#include <vector>

#include "io/executor.h"

namespace vdarray {

struct PollingOptions {
    Duration poll_duration{};      // The thread polls for this long after its last event, and then sleeps.
    bool yield_when_idle = false;  // Calls sched_yield between idle polls, for pollers that share a CPU.
    // If not empty, the thread moves to these CPUs when it starts to poll, and back after kUnpinDelay without polling.
    // Its heartbeats then do not preempt another thread that polls there. See journal/reference-tail.md.
    std::vector<int> polling_cpus;
};

// Decides whether an event loop polls or sleeps when it has no work.
class PollingPolicy {
public:
    static constexpr Duration kUnpinDelay = 2s;

    explicit PollingPolicy(PollingOptions options) : options_(std::move(options)) {}

    bool is_polling() const;
    void finish_iteration(Instant start_time, bool has_event);

private:
    Duration get_idle_limit() const;
    void update_affinity(Instant now);

    const PollingOptions options_;
    Instant last_event_time_;
    uint64_t busy_iteration_count_ = 0;  // Since the thread was last idle for get_idle_limit().
    bool was_last_iteration_busy_ = false;
    Instant last_polling_time_;
    std::vector<int> previous_cpus_;  // Empty unless the thread is on `polling_cpus`.
};

}  // namespace vdarray
