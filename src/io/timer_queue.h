#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "io/executor.h"

namespace vdarray {

// Pending timers in deadline order. A timer's id is its deadline in nanoseconds, rounded up to an unused value above
// the current time, so one map serves both expiry and cancellation and the id of a fired timer never recurs.
class TimerQueue {
public:
    Executor::TimerId add(Instant deadline, Callback<> callback) {
        Instant key = std::max(deadline, time_ + 1ns);
        // try_emplace does not move from `callback` if `key` exists.
        while (!timers_.try_emplace(key, std::move(callback)).second) key += 1ns;  // NOLINT(bugprone-use-after-move)
        return key.time_since_epoch().count();
    }
    void cancel(Executor::TimerId id) {
        // The callback is destroyed after the erasure, because its destructor can cancel other timers.
        const auto node = timers_.extract(Instant(Duration(id)));
    }

    // Timers that are added after this call are not due until the next one.
    void set_time(Instant time) { time_ = time; }
    // Returns null if no timer is due.
    Callback<> take_due_callback() {
        if (timers_.empty() || timers_.begin()->first > time_) return nullptr;
        return std::move(timers_.extract(timers_.begin()).mapped());
    }
    std::optional<Instant> get_next_deadline() const {
        return timers_.empty() ? std::nullopt : std::optional(timers_.begin()->first);
    }
    void clear() {
        while (!timers_.empty()) cancel(timers_.begin()->first.time_since_epoch().count());
    }

private:
    absl::btree_map<Instant, Callback<>> timers_;
    Instant time_;
};

}  // namespace vdarray
