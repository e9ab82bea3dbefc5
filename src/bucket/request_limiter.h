// The adaptive concurrency limit and the retry budget of one class of requests. See RequestPolicy.
#pragma once

#include <deque>

#include "io/async.h"
#include "io/random.h"

namespace vdarray {

// The window shrinks with each throttled attempt and grows with each answer, and is steady when 41% are throttled. It
// therefore stays open if a smaller share fails at any rate, which sending less would not cure, and keeps a bucket
// with a rate limit saturated. Above 1 it limits the requests in flight. Below 1 it lengthens the delay of a retry.
class RequestLimiter {
public:
    explicit RequestLimiter(Executor& executor) : clock_(executor), reset_timer_(executor) {}

    // Permits are granted in order. Each must be released, even if its future was dropped.
    Future<> acquire_permit();
    void release_permit();
    bool has_waiters() const { return !waiters_.empty(); }

    void record_answer();
    void record_throttling();
    // The time since the first throttled attempt after the last answer.
    Duration get_throttled_duration() const { return throttled_since_ ? clock_.get_time() - *throttled_since_ : 0ns; }

    bool try_spend_retry_budget();
    // `retry_count` is the number of earlier retries of the request.
    static Duration get_backoff_delay(int retry_count);
    Duration get_retry_delay(int retry_count, Random& random) const;

private:
    static constexpr double kMaxWindow = 256;  // Stands for no limit.
    static constexpr int kMaxRetryBudget = 256;

    void grant_permits();

    const Clock& clock_;
    double window_ = kMaxWindow;
    int retry_budget_ = kMaxRetryBudget;
    size_t consecutive_answer_count_ = 0;
    size_t consecutive_throttled_count_ = 0;
    std::optional<Instant> throttled_since_;
    size_t permit_count_ = 0;
    std::deque<Promise<>> waiters_;
    Timer reset_timer_;
};

}  // namespace vdarray
