#pragma once

#include <atomic>
#include <ctime>
#include <map>
#include <optional>
#include <string>

#include "common/types.h"

namespace vdarray {

struct ThreadTimes {
    Duration busy_time{};
    // The time at which the next iteration of a polling thread's event loop was more than 200 us away, because of long
    // callbacks or preemption. Its rate is the probability that an event waits that long.
    Duration stall_time{};
};

// The time for which one thread has worked. While the thread sleeps between events, that is its CPU time. While it
// polls, it is the elapsed time outside idle polls, which also excludes the time that it yields to other threads.
class BusyMeter {
public:
    // Measures the calling thread until it ends. A repeated `name` gets the suffix "-1", "-2" and so on.
    static void register_current_thread(const std::string& name);
    // Returns null if the calling thread is not registered.
    static BusyMeter* find_current();
    // Returns the times of each registered thread of this process, by name. Any thread.
    static std::map<std::string, ThreadTimes> get_thread_times();

    explicit BusyMeter(const std::string& name);
    BusyMeter(const BusyMeter&) = delete;
    ~BusyMeter();

    // Call this for each iteration of the event loop, before the next two.
    void record_iteration(Instant start_time, bool is_polling);
    // Reports that the thread was idle from `start_time` until now. Unless `follows_work`, it has been idle since the
    // previous call.
    void finish_idle_poll(Instant start_time, bool follows_work);
    // Reports that the thread has worked from the previous call until `time`.
    void add_work(Instant time);

private:
    Duration get_cpu_time() const;
    Duration get_busy_time() const;

    std::string name_;
    clockid_t cpu_clock_{};
    Instant accounted_time_;
    Instant iteration_start_time_;
    std::atomic<Duration> stall_time_{};
    std::atomic<Duration> polling_busy_time_{};
    // These two change under the registry's mutex.
    Duration polling_cpu_time_{};                     // Of the polling periods that have ended.
    std::optional<Duration> polling_start_cpu_time_;  // Set while the thread polls.
};

}  // namespace vdarray
