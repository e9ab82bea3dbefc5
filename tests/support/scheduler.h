// Simulated time and the event queue that drives every simulated thread from one real thread.
#pragma once

#include <queue>
#include <string>
#include <vector>

#include "io/executor.h"
#include "io/random.h"

namespace vdarray {

class SimulatedExecutor;

// A seeded generator with the distributions that fault injection uses.
class SimulationRandom final : public Random {
public:
    explicit SimulationRandom(uint64_t seed) : generator_(seed) {}

    uint64_t generate_uint64() override { return generator_.generate_uint64(); }
    bool generate_bool(double probability) { return probability > 0 && generate_fraction() < probability; }
    // Both bounds are inclusive.
    uint64_t generate_between(uint64_t minimum, uint64_t maximum) {
        return minimum + generate_below(maximum - minimum + 1);
    }
    Duration generate_duration(Duration minimum, Duration maximum) {
        return Duration(generate_between(minimum.count(), maximum.count()));
    }
    // Log-uniform: each order of magnitude between the bounds is equally likely.
    Duration generate_log_duration(Duration minimum, Duration maximum);
    template <typename T>
    T choose_from(std::initializer_list<T> values) {
        return values.begin()[generate_below(values.size())];
    }

private:
    SeededRandom generator_;
};

// Uniform between `minimum` and `maximum`, except for spikes of up to `spike_maximum`.
struct LatencyModel {
    Duration minimum{};
    Duration maximum{};
    double spike_probability = 0;
    Duration spike_maximum = 100ms;

    Duration generate_latency(SimulationRandom& random) const;
};

// Events run in order of time, then in order of scheduling.
class Scheduler final : public Clock {
public:
    using EventId = uint64_t;  // Never 0.

    explicit Scheduler(uint64_t seed) : random_(seed) {}
    Scheduler(const Scheduler&) = delete;

    // The time since the start of the simulation. Each process has its own clock.
    Duration get_elapsed_time() const { return elapsed_time_; }
    Instant get_time() const override { return Instant(elapsed_time_); }
    SimulationRandom& get_random() { return random_; }
    // Null outside the callbacks of a simulated thread.
    SimulatedExecutor* get_current_executor() const { return current_executor_; }

    // Schedules an event of the environment, which no pause or crash affects.
    EventId schedule(Duration delay, Callback<> callback) { return schedule(delay, nullptr, std::move(callback)); }
    void cancel(EventId id);
    // Runs the first event that is due by `limit`. If there is none, advances time to `limit` and returns false.
    bool run_next_event(Duration limit);
    // Destroys every queued callback without calling it.
    void discard_events();

    // The digest of event times and transmitted bytes. Two runs of one seed must agree on it.
    uint64_t get_trace_hash() const { return trace_hash_; }
    void add_to_trace(uint64_t value) { trace_hash_ = (trace_hash_ ^ value) * 0x100000001b3; }
    uint64_t get_event_count() const { return event_count_; }

private:
    friend class SimulatedExecutor;

    struct Slot {
        Callback<> callback;
        SimulatedExecutor* executor = nullptr;
        Instant deadline = Instant::min();  // Of a timer, on the clock of `executor`.
        uint32_t generation = 1;
    };
    struct Entry {
        Duration time;
        int64_t order;
        EventId id;

        bool operator<(const Entry& other) const {
            return time != other.time ? time > other.time : order > other.order;
        }
    };

    EventId schedule(Duration delay, SimulatedExecutor* executor, Callback<> callback);
    void enqueue(Duration delay, EventId id) { queue_.push({elapsed_time_ + delay, next_order_++, id}); }
    // Queues `ids` in order, ahead of every other event.
    void enqueue_first(const std::vector<EventId>& ids);
    // Returns null if the event has run or was cancelled.
    Slot* find_slot(EventId id);
    Callback<> take_callback(EventId id);

    SimulationRandom random_;
    Duration elapsed_time_{};
    std::priority_queue<Entry> queue_;
    std::vector<Slot> slots_;
    std::vector<uint32_t> free_slots_;
    int64_t next_order_ = 0;
    int64_t first_order_ = 0;
    uint64_t trace_hash_ = 0;
    uint64_t event_count_ = 0;
    SimulatedExecutor* current_executor_ = nullptr;
};

}  // namespace vdarray
