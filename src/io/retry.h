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

// Awaits `start_request()`, which gives a Status or a Result, and repeats it a few times while it gives kUnavailable.
// A restore makes tens of thousands of requests, and fails with any one of them.
template <typename Function, typename Value = AwaitedValue<std::invoke_result_t<Function>>>
Task<Value> retry_request(Random& random, Function start_request, int max_attempt_count = 12) {
    Backoff backoff(random, 20ms, 320ms);
    for (int attempt_count = 1;; ++attempt_count) {
        Value result = co_await start_request();
        if (attempt_count == max_attempt_count || !absl::IsUnavailable(extract_status(result))) co_return result;
        co_await backoff.wait();
    }
}

// Awaits `start_read()`, which gives a Result, and repeats it while it reports damaged or truncated data. One wrong
// response does not show that the stored object is damaged.
template <typename Function, typename Value = AwaitedValue<std::invoke_result_t<Function>>>
Task<Value> retry_damaged_read(Function start_read) {
    constexpr int kMaxAttemptCount = 3;
    for (int attempt_count = 1;; ++attempt_count) {
        Value result = co_await start_read();
        const bool is_damaged = absl::IsDataLoss(result.status()) || absl::IsOutOfRange(result.status());
        if (!is_damaged || attempt_count == kMaxAttemptCount) co_return result;
    }
}

}  // namespace vdarray
