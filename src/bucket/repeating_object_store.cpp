#include "bucket/repeating_object_store.h"

#include <absl/cleanup/cleanup.h>

namespace vdarray {
namespace {

constexpr Duration kMinRepeatDelay = 1s;
constexpr Duration kMaxRepeatDelay = 4s;
// In an outage every request is late, and repeating them all would make it worse.
constexpr size_t kMaxRepetitionCount = 2;

bool is_answer(const Status& status) { return !absl::IsUnavailable(status); }

template <typename Value>
bool is_answer(const Result<Value>& result) {
    return is_answer(result.status());
}

}  // namespace

template <typename Function, typename Value>
Task<> RepeatingObjectStore::repeat_request(const Function& send_request, Promise<Value> outcome) {
    while (true) {
        const Duration delay = std::clamp(2 * last_latency_, kMinRepeatDelay, kMaxRepeatDelay);
        co_await sleep_for(delay);
        if (repetition_count_ == kMaxRepetitionCount || outcome.is_abandoned()) continue;
        ++repetition_count_;
        const absl::Cleanup finish_repetition = [this] { --repetition_count_; };
        std::optional<Value> value = co_await await_with_timeout(send_request(), 2 * delay);
        if (value && is_answer(*value)) co_return outcome.set_value(*std::move(value));
    }
}

template <typename Function, typename Value>
Task<> RepeatingObjectStore::run_request(Function send_request, Future<Value> response, Promise<Value> outcome) {
    const Instant start_time = requests_.get_executor().get_time();
    const auto finish_request = [&](Value value) {
        if (is_answer(value)) last_latency_ = requests_.get_executor().get_time() - start_time;
        outcome.set_value(std::move(value));
    };
    co_await await_either(forward_result(std::move(response), finish_request), repeat_request(send_request, outcome));
}

template <typename Function, typename Value>
Future<Value> RepeatingObjectStore::start_request(Function send_request) {
    const Promise<Value> outcome;
    requests_.spawn(run_request(send_request, send_request(), outcome));
    return outcome.get_future();
}

Future<Status> RepeatingObjectStore::put_object(std::string key, Buffer data) {
    if (!can_repeat_put_()) return target_.put_object(std::move(key), std::move(data));
    return start_request([=, this] { return target_.put_object(key, data); });
}

Future<Result<Buffer>> RepeatingObjectStore::get_object(std::string key, std::optional<ByteRange> range) {
    return start_request([=, this] { return target_.get_object(key, range); });
}

Future<Status> RepeatingObjectStore::delete_object(std::string key) {
    return start_request([=, this, generation = runtime_.get_bucket_generation()] {
        if (runtime_.get_bucket_generation() == generation) return target_.delete_object(key);
        return make_ready_future(absl::AbortedError("the bucket was rolled back or replaced during the deletion"));
    });
}

Future<Result<ObjectListing>> RepeatingObjectStore::list_objects(std::string prefix, std::string start_after) {
    return start_request([=, this] { return target_.list_objects(prefix, start_after); });
}

}  // namespace vdarray
