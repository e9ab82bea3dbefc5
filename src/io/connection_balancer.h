// Divides the low-latency connections of a reactor between its own thread and its network threads. Two threads that
// use one socket at the same time block on its lock, and their CPU halts, so a busy connection has one thread at a
// time. See journal/foreground-tail.md.
#pragma once

#include <span>
#include <vector>

#include "common/types.h"

namespace vdarray {

class ConnectionBalancer {
public:
    static constexpr size_t kReactorThreadIndex = 0;  // Network threads have the following indexes.

    // The state of one connection.
    struct Assignment {
        size_t thread_index = kReactorThreadIndex;
        uint64_t interval_number = 0;
        Duration cost{};  // The estimated time of its system calls in that interval.
        double load = 0;  // The share of a CPU that they took in the interval before.
    };

    explicit ConnectionBalancer(size_t network_thread_count) : threads_(1 + network_thread_count) {}

    Assignment assign_connection();
    void record_send(Assignment& assignment, size_t size) const;
    void record_receive(Assignment& assignment, size_t size) const;
    // True if a send from another thread is unlikely to meet a receive.
    static bool is_rarely_used(const Assignment& assignment);
    // Changes `assignment.thread_index` and returns true if that evens out the threads' loads. The reactor's own thread
    // takes no client connection: appends gain more there, as their bytes are in its cache.
    bool rebalance_connection(Assignment& assignment, bool is_client_connection);

    bool is_update_due(Instant now) const;
    // `busy_times` has each thread's total so far.
    void update_loads(Instant now, std::span<const Duration> busy_times);

private:
    struct ThreadLoad {
        Duration busy_time{};
        double load = 0;  // Of the last interval, corrected for the connections that have moved since.
    };

    void add_cost(Assignment& assignment, Duration cost) const;

    std::vector<ThreadLoad> threads_;
    size_t assigned_count_ = 0;
    uint64_t interval_number_ = 0;
    Instant interval_start_time_;
};

}  // namespace vdarray
