// Retries with exponential backoff and jitter.
#pragma once

#include <algorithm>

#include "common/status.h"
#include "io/async.h"
#include "io/random.h"

namespace vdarray {

// The delays between the attempts of one operation. Each delay is uniform between half and all of a limit that
// doubles from `initial_delay` to `maximum_delay`.
class Backoff {
public:
    explicit Backoff(Random& random, Duration initial_delay = 20ms, Duration maximum_delay = 2s)
        : random_(random), initial_delay_(initial_delay), maximum_delay_(maximum_delay) {}

    Duration get_next_delay() {
        const Duration limit = limit_;
        limit_ = std::min(2 * limit_, maximum_delay_);
        return limit - Duration(random_.generate_below(limit.count() / 2 + 1));
    }
    Task<> wait() { return sleep_for(get_next_delay()); }
    void reset() { limit_ = initial_delay_; }

private:
    Random& random_;
    Duration initial_delay_;
    Duration maximum_delay_;
    Duration limit_ = initial_delay_;
};

inline Status extract_status(const Status& status) { return status; }
template <typename T>
Status extract_status(const Result<T>& result) {
    return result.status();
}

// Awaits `start_request()`, which gives a Status or a Result, and repeats it for a short time while it gives
// kUnavailable.
template <typename Function, typename Value = AwaitedValue<std::invoke_result_t<Function>>>
Task<Value> retry_request(Random& random, Function start_request) {
    // A restore of 120 TB makes tens of thousands of requests, and fails with any one of them.
    constexpr int kMinAttemptCount = 6;
    constexpr Duration kMinDuration = 1500ms;
    const Executor& executor = co_await GetExecutor{};
    const Instant deadline = executor.get_time() + kMinDuration;
    Backoff backoff(random, 20ms, 250ms);
    for (int attempt_count = 1;; ++attempt_count) {
        Value result = co_await start_request();
        const bool is_last_attempt = attempt_count >= kMinAttemptCount && executor.get_time() >= deadline;
        if (is_last_attempt || !absl::IsUnavailable(extract_status(result))) co_return result;
        co_await backoff.wait();
    }
}

}  // namespace vdarray
