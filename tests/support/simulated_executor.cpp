#include "support/simulated_executor.h"

#include <algorithm>

namespace vdarray {
namespace {

// Keeps time advancing in a loop that yields with expired timers.
constexpr Duration kExpiredTimerDelay = 1us;
constexpr Duration kMaxPostDelay = 10us;
// A longer iteration batches several events, and lets a pause or crash fall between a callback and its output.
constexpr double kLongIterationProbability = 0.125;
constexpr Duration kMaxIterationDuration = 20us;

}  // namespace

void SimulatedExecutor::check_thread() const {
    const SimulatedExecutor* current = scheduler_.current_executor_;
    ASSERT_INVARIANT(current == nullptr || current == this || &current->clock_ != &clock_,
                     "thread {} used an object of thread {}", current->name_, name_);
}

void SimulatedExecutor::defer(Callback<> callback) {
    if (is_stopped_) return;
    check_thread();
    deferred_callbacks_.push_back(std::move(callback));
    if (scheduler_.current_executor_ != this) schedule_iteration_end(0ns);
}

void SimulatedExecutor::post(Callback<> callback) {
    const Duration now = scheduler_.get_elapsed_time();
    last_post_time_ = std::max(last_post_time_, now + scheduler_.get_random().generate_duration(1us, kMaxPostDelay));
    schedule(last_post_time_ - now, std::move(callback));
}

Executor::TimerId SimulatedExecutor::add_timer(Instant deadline, Callback<> callback) {
    check_thread();
    const Instant now = get_time();
    const Duration delay = deadline > now ? std::min<Duration>(deadline - now, 10000h) : kExpiredTimerDelay;
    const TimerId id = scheduler_.schedule(delay, this, std::move(callback));
    scheduler_.find_slot(id)->deadline = deadline;
    return id;
}

void SimulatedExecutor::cancel_timer(TimerId id) {
    check_thread();
    scheduler_.cancel(id);
}

void SimulatedExecutor::request_output() {
    has_new_output_ = true;
    if (scheduler_.current_executor_ != this) schedule_iteration_end(0ns);
}

void SimulatedExecutor::consume_cpu_time(Duration duration) {
    pause();
    scheduler_.schedule(cpu_slowdown_factor * duration, [this] { resume(); });
}

void SimulatedExecutor::resume() {
    if (--pause_count_ > 0) return;
    // A real thread that resumes can handle its expired timers before or after its input.
    const bool are_timers_first = scheduler_.get_random().generate_bool(0.5);
    std::vector<Scheduler::EventId> first_events;
    std::vector<Scheduler::EventId> last_events;
    for (const Scheduler::EventId id : std::exchange(delayed_events_, {})) {
        const Scheduler::Slot* slot = scheduler_.find_slot(id);
        const bool is_timer = slot != nullptr && slot->deadline != Instant::min();
        (is_timer == are_timers_first ? first_events : last_events).push_back(id);
    }
    scheduler_.enqueue_first(last_events);
    scheduler_.enqueue_first(first_events);
}

void SimulatedExecutor::stop() {
    is_stopped_ = true;
    scheduler_.enqueue_first(std::exchange(delayed_events_, {}));
    scheduler_.schedule(0ns, this, [callbacks = std::exchange(deferred_callbacks_, {})] {});
}

void SimulatedExecutor::dispatch_event(Scheduler::EventId id) {
    if (is_stopped_) return scheduler_.cancel(id);
    if (pause_count_ > 0) return delayed_events_.push_back(id);
    // A timer is early by the time for which the clock was frozen.
    const Instant deadline = scheduler_.find_slot(id)->deadline;
    if (deadline > get_time()) return scheduler_.enqueue(deadline - get_time(), id);

    scheduler_.current_executor_ = this;
    scheduler_.take_callback(id)();
    run_deferred_callbacks();
    finish_iteration();
    scheduler_.current_executor_ = nullptr;
}

void SimulatedExecutor::run_deferred_callbacks() {
    while (!deferred_callbacks_.empty()) {
        Callback<> callback = std::move(deferred_callbacks_.front());
        deferred_callbacks_.pop_front();
        callback();
    }
}

void SimulatedExecutor::finish_iteration() {
    const bool must_end = std::exchange(is_iteration_ending_, false);
    if (is_stopped_ || is_iteration_end_scheduled_ || !(has_new_output_ || has_gated_output_)) return;
    SimulationRandom& random = scheduler_.get_random();
    if (pause_count_ > 0 || (!must_end && random.generate_bool(kLongIterationProbability))) {
        return schedule_iteration_end(random.generate_duration(0ns, kMaxIterationDuration));
    }
    has_new_output_ = false;
    has_gated_output_ = send_output_();
    if (has_new_output_ || !deferred_callbacks_.empty()) schedule_iteration_end(kExpiredTimerDelay);
}

void SimulatedExecutor::schedule_iteration_end(Duration delay) {
    if (std::exchange(is_iteration_end_scheduled_, true)) return;
    schedule(delay, [this] {
        is_iteration_end_scheduled_ = false;
        is_iteration_ending_ = true;
    });
}

}  // namespace vdarray
