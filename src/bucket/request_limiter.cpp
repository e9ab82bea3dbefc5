#include "bucket/request_limiter.h"

#include <algorithm>

namespace vdarray {
namespace {

// A segment waits for the slowest of its uploads, so the first retries are prompt.
constexpr Duration kMinRetryDelay = 2ms;
constexpr Duration kUnitWindowDelay = 20ms;  // The least delay at a window of 1.
constexpr Duration kMaxRetryDelay = 640ms;
constexpr double kMinWindow = 1.0 * kUnitWindowDelay / kMaxRetryDelay;
constexpr double kDecreaseFactor = 0.9;
constexpr double kIncreaseFactor = 1.075;
// After this many answers in a row the throttling has probably ended, and each further one doubles the window.
constexpr size_t kRecoveryAnswerCount = 8;
// Without this, requests that hang after a period of throttling would be sent one at a time.
constexpr Duration kWindowResetDelay = 3s;
constexpr int kRetriesPerAnswer = 4;
// After this long without an answer, callers get their errors, so that they can use another source or report an outage.
constexpr Duration kOutageDuration = 3s;
// At the least window only 6 attempts fit in that time, and a rate limit can reject them all.
constexpr size_t kOutageAttemptCount = 14;

}  // namespace

Future<> RequestLimiter::acquire_permit() {
    Future<> permit = waiters_.emplace_back().get_future();
    grant_permits();
    return permit;
}

void RequestLimiter::release_permit() {
    --permit_count_;
    grant_permits();
}

void RequestLimiter::grant_permits() {
    while (!waiters_.empty() && (window_ == kMaxWindow || static_cast<double>(permit_count_) < window_)) {
        ++permit_count_;
        waiters_.front().set_value();
        waiters_.pop_front();
    }
}

void RequestLimiter::record_answer() {
    const bool has_recovered = ++consecutive_answer_count_ > kRecoveryAnswerCount;
    window_ = std::min(window_ * (has_recovered ? 2 : kIncreaseFactor), kMaxWindow);
    retry_budget_ = std::min(retry_budget_ + kRetriesPerAnswer, kMaxRetryBudget);
    throttled_since_.reset();
    consecutive_throttled_count_ = 0;
}

void RequestLimiter::record_throttling() {
    consecutive_answer_count_ = 0;
    ++consecutive_throttled_count_;
    window_ = std::max(window_ * kDecreaseFactor, kMinWindow);
    throttled_since_ = throttled_since_.value_or(clock_.get_time());
    reset_timer_.start(kWindowResetDelay, [this] {
        window_ = kMaxWindow;
        grant_permits();
    });
}

bool RequestLimiter::try_spend_retry_budget() {
    const bool is_outage =
        get_throttled_duration() >= kOutageDuration && consecutive_throttled_count_ >= kOutageAttemptCount;
    if (retry_budget_ == 0 || is_outage) return false;
    --retry_budget_;
    return true;
}

Duration RequestLimiter::get_backoff_delay(int retry_count) {
    constexpr int kMaxDoublingCount = 16;
    return std::min(kMinRetryDelay * (1 << std::min(retry_count, kMaxDoublingCount)), kMaxRetryDelay);
}

Duration RequestLimiter::get_retry_delay(int retry_count, Random& random) const {
    const Duration limit =
        std::max(get_backoff_delay(retry_count), std::chrono::duration_cast<Duration>(kUnitWindowDelay / window_));
    return limit - Duration(random.generate_below(limit.count() / 2 + 1));
}

}  // namespace vdarray
