#pragma once

#include "io/executor.h"

namespace vdarray {

struct PollingOptions {
    Duration poll_duration{};      // The thread polls for this long after its last event, and then sleeps.
    bool yield_when_idle = false;  // Calls sched_yield between idle polls, for pollers that share a CPU.
};

// Decides whether an event loop polls or sleeps when it has no work.
class PollingPolicy {
public:
    explicit PollingPolicy(const PollingOptions& options) : options_(options) {}

    bool is_polling() const;
    void finish_iteration(Instant start_time, bool has_event);

private:
    Duration get_idle_limit() const;

    const PollingOptions options_;
    Instant last_event_time_;
    uint64_t busy_iteration_count_ = 0;  // Since the thread was last idle for get_idle_limit().
    bool was_last_iteration_busy_ = false;
};

}  // namespace vdarray
