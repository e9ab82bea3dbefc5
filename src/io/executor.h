// Time and scheduling. Every object in the system belongs to one executor and runs only on that executor's thread.
#pragma once

#include <absl/functional/any_invocable.h>

#include "common/types.h"

namespace vdarray {

template <typename... Arguments>
using Callback = absl::AnyInvocable<void(Arguments...)>;

class Clock {
public:
    virtual ~Clock() = default;
    virtual Instant get_time() const = 0;
};

class Executor : public Clock {
public:
    using TimerId = uint64_t;  // Never 0.

    // The wall clock, for reports only. It can jump.
    virtual uint64_t get_unix_time_ms() const = 0;
    // What this thread has used so far. Own thread only.
    virtual Duration get_cpu_time() const = 0;
    // Computes until this thread has had `duration` of CPU time. Own thread only.
    virtual void consume_cpu_time(Duration duration) = 0;
    // Runs `callback` after the current callback and before queued output is sent. Own thread only.
    virtual void defer(Callback<> callback) = 0;
    // Runs `callback` on this executor. Any thread. Callbacks from one thread run in the order posted.
    virtual void post(Callback<> callback) = 0;
    // Own thread only. A `deadline` in the past fires after the events that are already available.
    virtual TimerId add_timer(Instant deadline, Callback<> callback) = 0;
    // Ignores a timer that has fired.
    virtual void cancel_timer(TimerId id) = 0;
};

// A one-shot timer that is cancelled by destruction.
class Timer {
public:
    explicit Timer(Executor& executor) : executor_(executor) {}
    Timer(const Timer&) = delete;
    ~Timer() { cancel(); }

    // Replaces any pending deadline.
    void start(Instant deadline, Callback<> callback) {
        cancel();
        callback_ = std::move(callback);
        id_ = executor_.add_timer(deadline, [this] {
            id_ = 0;
            std::exchange(callback_, nullptr)();
        });
    }
    void start(Duration delay, Callback<> callback) { start(executor_.get_time() + delay, std::move(callback)); }
    void cancel() {
        if (id_ != 0) executor_.cancel_timer(std::exchange(id_, 0));
    }
    bool is_pending() const { return id_ != 0; }

private:
    Executor& executor_;
    Executor::TimerId id_ = 0;
    Callback<> callback_;
};

}  // namespace vdarray
