#pragma once

#include <deque>

#include "io/future.h"
#include "support/scheduler.h"

namespace vdarray {

// The monotonic clock of one process. Clocks of different processes have unrelated origins.
class SimulatedClock final : public Clock {
public:
    explicit SimulatedClock(Scheduler& scheduler)
        : scheduler_(scheduler), origin_(scheduler.get_random().generate_duration(1h, 1000h)) {}

    Instant get_time() const override { return frozen_time_.value_or(origin_ + scheduler_.get_elapsed_time()); }
    uint64_t get_unix_time_ms() const { return 1'800'000'000'000 + scheduler_.get_elapsed_time() / 1ms; }
    void freeze() { frozen_time_ = get_time(); }
    void unfreeze() {
        origin_ = get_time() - scheduler_.get_elapsed_time();
        frozen_time_.reset();
    }

private:
    Scheduler& scheduler_;
    Instant origin_;
    std::optional<Instant> frozen_time_;
};

// One simulated thread. Callbacks take no simulated time.
class SimulatedExecutor final : public Executor {
public:
    SimulatedExecutor(Scheduler& scheduler, const SimulatedClock& clock, std::string name)
        : scheduler_(scheduler), clock_(clock), name_(std::move(name)) {}

    Instant get_time() const override { return clock_.get_time(); }
    uint64_t get_unix_time_ms() const override { return clock_.get_unix_time_ms(); }
    // Pauses the thread afterwards, for as long as the computation would have taken.
    Duration get_cpu_time() const override { return cpu_time; }
    void consume_cpu_time(Duration duration) override;
    void defer(Callback<> callback) override;
    void post(Callback<> callback) override;
    TimerId add_timer(Instant deadline, Callback<> callback) override;
    void cancel_timer(TimerId id) override;

    const std::string& get_name() const { return name_; }
    Scheduler& get_scheduler() const { return scheduler_; }

    // Pauses nest. Events accumulate while the thread is paused.
    void pause() { ++pause_count_; }
    void resume();
    // No callback runs afterwards.
    void stop();
    bool is_stopped() const { return is_stopped_; }

    // Runs `callback` on this thread after `delay`, or after the pause that is then in effect.
    void schedule(Duration delay, Callback<> callback) { scheduler_.schedule(delay, this, std::move(callback)); }
    // Calls `operation` at a random point within `latency`, whatever the state of this thread, and returns its result.
    template <typename Operation>
    Future<std::invoke_result_t<Operation>> run_operation(Duration latency, Operation operation) {
        const Promise<std::invoke_result_t<Operation>> promise;
        const Duration delay = scheduler_.get_random().generate_duration(0ns, latency);
        scheduler_.schedule(delay, [this, promise, rest = latency - delay, operation = std::move(operation)]() mutable {
            schedule(rest, [promise, value = operation()]() mutable { promise.set_value(std::move(value)); });
        });
        return promise.get_future();
    }

    // `send_output` runs at the end of each iteration while output is queued, and returns whether some remains.
    void set_output_handler(absl::AnyInvocable<bool()> send_output) { send_output_ = std::move(send_output); }
    void request_output();
    // Aborts if the caller runs on another thread of the same process.
    void check_thread() const;

    Duration cpu_time{};          // Only tests advance it.
    int cpu_slowdown_factor = 1;  // For consume_cpu_time.

private:
    friend class Scheduler;

    void dispatch_event(Scheduler::EventId id);
    void run_deferred_callbacks();
    void finish_iteration();
    void schedule_iteration_end(Duration delay);

    Scheduler& scheduler_;
    const SimulatedClock& clock_;
    std::string name_;
    std::deque<Callback<>> deferred_callbacks_;
    std::vector<Scheduler::EventId> delayed_events_;
    absl::AnyInvocable<bool()> send_output_;
    Duration last_post_time_{};
    int pause_count_ = 0;
    bool is_stopped_ = false;
    bool has_new_output_ = false;
    bool has_gated_output_ = false;
    bool is_iteration_end_scheduled_ = false;
    bool is_iteration_ending_ = false;
};

}  // namespace vdarray
