#include "bucket/request_policy.h"

#include <absl/cleanup/cleanup.h>

#include "io/retry.h"
#include "io/throttling.h"

namespace vdarray {
namespace {

constexpr Duration kSlowHedgeSlack = 50ms;
constexpr int kAveragedRequestCount = 32;
constexpr Duration kMinHungHedgeDelay = 1s;
constexpr Duration kMaxHungHedgeDelay = 4s;
// In an outage or an overload every request is late, and hedging them all would make it worse.
constexpr double kSlowHedgesPerRequest = 0.03;
constexpr double kMaxSlowHedgeBurst = 8;
constexpr size_t kMaxHungHedgeCount = 2;
// Takes the place of the retry budget for a deletion.
constexpr Duration kEarlyRetryTimeout = 1s;

template <typename Value>
bool is_answer(const Value& value) {
    return !absl::IsUnavailable(extract_status(value));
}

}  // namespace

RequestPolicy::RequestPolicy(const Runtime& runtime, RequestPolicyOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      hedge_count_(runtime.metrics.get_counter("object_store_hedged_requests_total",
                                               "Requests that were sent again because they were slow.")),
      retry_count_(runtime.metrics.get_counter("object_store_throttled_retries_total",
                                               "Requests that were sent again because they were throttled.")),
      requests_(runtime.executor) {}

template <typename Value>
Task<> RequestPolicy::hedge_slow_attempt(const Request<Value>& request, Promise<Value> result) {
    RequestClass& request_class = request.request_class;
    co_await sleep_for(request_class.mean_latency * 5 / 4 + kSlowHedgeSlack);
    if (request_class.hedge_credit < 1 || request_class.limiter.has_waiters()) co_return;
    --request_class.hedge_credit;
    hedge_count_.Increment();
    Value value = co_await request.send_attempt();
    if (is_answer(value)) result.set_value(std::move(value));
}

template <typename Value>
Task<> RequestPolicy::hedge_hung_attempt(const Request<Value>& request, Promise<Value> result) {
    while (true) {
        const Duration delay = std::clamp(2 * last_latency_, kMinHungHedgeDelay, kMaxHungHedgeDelay);
        co_await sleep_for(delay);
        if (hung_hedge_count_ == kMaxHungHedgeCount || request.outcome.is_abandoned()) continue;
        ++hung_hedge_count_;
        const absl::Cleanup finish_hedge = [this] { --hung_hedge_count_; };
        hedge_count_.Increment();
        std::optional<Value> value = co_await await_with_timeout(request.send_attempt(), 2 * delay);
        if (value && is_answer(*value)) co_return result.set_value(*std::move(value));
    }
}

template <typename Value>
Task<Value> RequestPolicy::send_with_hedges(const Request<Value>& request) {
    const Clock& clock = runtime_.executor;
    const Instant start_time = clock.get_time();
    const Promise<Value> result;
    TaskScope attempts(runtime_.executor);
    attempts.spawn(forward_result(request.send_attempt(), [&](Value value) {
        if (is_answer(value)) last_latency_ = clock.get_time() - start_time;
        result.set_value(std::move(value));
    }));
    if (options_.has_immutable_keys && std::is_same_v<Value, Status>)
        attempts.spawn(hedge_slow_attempt(request, result));
    if (options_.can_repeat(request.operation)) attempts.spawn(hedge_hung_attempt(request, result));
    Value value = co_await result.get_future();
    if (extract_status(value).ok()) {
        RequestClass& request_class = request.request_class;
        request_class.mean_latency +=
            (clock.get_time() - start_time - request_class.mean_latency) / kAveragedRequestCount;
        request_class.hedge_credit = std::min(request_class.hedge_credit + kSlowHedgesPerRequest, kMaxSlowHedgeBurst);
    }
    co_return value;
}

// A request keeps its permit while it waits for a retry, so that newer ones do not take over the bucket's allowance.
//
// The client sends concurrent deletions as one request. They therefore need no permit, and their retries have no jitter
// and no share of the budget, so that they stay together.
template <typename Value>
Task<> RequestPolicy::run_request(Request<Value> request) {
    RequestLimiter& limiter = request.request_class.limiter;
    const bool is_deletion = request.operation == ObjectOperation::kDelete;
    while (is_deletion && uploading_keys_.contains(request.key)) co_await upload_finished_.wait();
    const bool is_tracked = options_.has_immutable_keys && request.operation == ObjectOperation::kPut;
    if (is_tracked) uploading_keys_.insert(request.key);
    if (!is_deletion) co_await limiter.acquire_permit();
    const Instant start_time = runtime_.executor.get_time();
    Value value = co_await send_with_hedges(request);
    for (int retry_count = 0; is_throttled(extract_status(value)); ++retry_count) {
        limiter.record_throttling();
        const Duration delay = is_deletion ? RequestLimiter::get_backoff_delay(retry_count)
                                           : limiter.get_retry_delay(retry_count, runtime_.random);
        const bool is_early = runtime_.executor.get_time() + delay - start_time <= kEarlyRetryTimeout;
        if (request.outcome.is_abandoned() || (is_deletion && !is_early && !options_.can_repeat(request.operation)))
            break;
        const bool has_budget = is_deletion ? is_early : limiter.try_spend_retry_budget();
        if (!has_budget && limiter.get_throttled_duration() >= options_.throttling_timeout) break;
        retry_count_.Increment();
        co_await sleep_for(delay);
        value = co_await send_with_hedges(request);
    }
    if (is_answer(value)) limiter.record_answer();
    request.outcome.set_value(std::move(value));
    if (!is_deletion) limiter.release_permit();
    if (is_tracked) finish_upload(request.key);
}

template <typename Value>
Future<Value> RequestPolicy::start_request(ObjectOperation operation, std::string key,
                                           std::function<Future<Value>()> send_attempt) {
    const auto entry =
        request_classes_.try_emplace({operation, std::string(get_key_directory(key))}, runtime_.executor);
    const Promise<Value> outcome;
    Future<Value> future = outcome.get_future();
    requests_.spawn(
        run_request<Value>({operation, std::move(key), entry.first->second, std::move(send_attempt), outcome}));
    return future;
}

// The slower of two attempts would otherwise create the object again after its deletion.
Task<Status> RequestPolicy::track_upload(std::string key, Buffer data) {
    uploading_keys_.insert(key);
    const Status status = co_await runtime_.object_store.put_object(key, std::move(data));
    finish_upload(key);
    co_return status;
}

void RequestPolicy::finish_upload(const std::string& key) {
    uploading_keys_.erase(uploading_keys_.find(key));
    upload_finished_.notify_all();
}

Future<Status> RequestPolicy::put_object(std::string key, Buffer data) {
    return start_request<Status>(ObjectOperation::kPut, key, [=, this] {
        return options_.has_immutable_keys ? start_task(requests_, track_upload(key, data))
                                           : runtime_.object_store.put_object(key, data);
    });
}

Future<Result<Buffer>> RequestPolicy::get_object(std::string key, std::optional<ByteRange> range) {
    return start_request<Result<Buffer>>(ObjectOperation::kGet, key,
                                         [=, this] { return runtime_.object_store.get_object(key, range); });
}

Future<Status> RequestPolicy::delete_object(std::string key) {
    return start_request<Status>(
        ObjectOperation::kDelete, key, [=, this, generation = runtime_.get_bucket_generation()] {
            if (runtime_.get_bucket_generation() == generation) return runtime_.object_store.delete_object(key);
            return make_ready_future(absl::AbortedError("the bucket was rolled back or replaced during the deletion"));
        });
}

Future<Result<ObjectListing>> RequestPolicy::list_objects(std::string prefix, std::string start_after) {
    return start_request<Result<ObjectListing>>(
        ObjectOperation::kList, prefix, [=, this] { return runtime_.object_store.list_objects(prefix, start_after); });
}

}  // namespace vdarray
