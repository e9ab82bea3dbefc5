// Decides when a request to a bucket is sent, and when it is sent again. See journal/request-policy.md.
//
// - Requests wait in order while their class is at its adaptive concurrency limit.
// - A throttled request is retried within a budget. Every other error goes to the caller.
// - A request without a response is hedged, and the first answer counts.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "bucket/request_limiter.h"
#include "io/runtime.h"

namespace vdarray {

struct RequestPolicyOptions {
    // Every PUT to a key has the same data, and a deleted key is never written again. A PUT or DELETE is then hedged as
    // soon as it is slower than usual, and a DELETE waits for the PUTs of its key.
    bool has_immutable_keys = false;
    // Whether a request that hangs is hedged. The superseded attempt of a PUT can take effect last, and so
    // restore an old value. A late DELETE is safe only with Runtime::bucket_generation.
    std::function<bool(ObjectOperation)> can_repeat = [](ObjectOperation) { return true; };
    // Throttled requests are retried beyond the budget until their class has had no success for this long.
    Duration throttling_timeout{};
};

// A command fails with any one of its requests, so it waits for throttling to end. Its downloads can saturate the link,
// so it hedges none.
inline RequestPolicyOptions get_command_request_options() {
    return {.can_repeat = [](ObjectOperation) { return false; }, .throttling_timeout = 2min};
}

// One thread's client of `runtime.object_store`. One call can make several attempts.
class RequestPolicy final : public ObjectStore {
public:
    explicit RequestPolicy(const Runtime& runtime, RequestPolicyOptions options = {});

    Future<Status> put_object(std::string key, Buffer data) override;
    Future<Result<Buffer>> get_object(std::string key, std::optional<ByteRange> range) override;
    Future<Status> delete_object(std::string key) override;
    Future<Result<ObjectListing>> list_objects(std::string prefix, std::string start_after) override;
    void set_route_check(const std::shared_ptr<const SharedRouteCheck>& check) override {
        runtime_.object_store.set_route_check(check);
    }

private:
    // The requests with one operation and one get_key_directory(). S3 throttles them separately.
    struct RequestClass {
        explicit RequestClass(Executor& executor) : limiter(executor) {}

        RequestLimiter limiter;
        Duration mean_latency{};
        double hedge_credit = 0;
    };

    template <typename Value>
    struct Request {
        ObjectOperation operation;
        std::string key;
        RequestClass& request_class;
        std::function<Future<Value>()> send_attempt;
        Promise<Value> outcome;
    };

    template <typename Value>
    Future<Value> start_request(ObjectOperation operation, std::string key,
                                std::function<Future<Value>()> send_attempt);
    template <typename Value>
    Task<> run_request(Request<Value> request);
    // Returns the result of the original attempt, or an earlier answer to a hedge.
    template <typename Value>
    Task<Value> send_with_hedges(const Request<Value>& request);
    template <typename Value>
    Task<> hedge_slow_attempt(const Request<Value>& request, Promise<Value> result);
    template <typename Value>
    Task<> hedge_hung_attempt(const Request<Value>& request, Promise<Value> result);
    Task<Status> track_upload(std::string key, Buffer data);
    void finish_upload(const std::string& key);

    const Runtime runtime_;
    const RequestPolicyOptions options_;
    prometheus::Counter& hedge_count_;
    prometheus::Counter& retry_count_;
    std::map<std::pair<ObjectOperation, std::string>, RequestClass> request_classes_;
    Duration last_latency_{};  // Of an original attempt that was answered.
    size_t hung_hedge_count_ = 0;
    std::multiset<std::string> uploading_keys_;  // Once for each open request, and for each attempt in flight.
    Condition upload_finished_;
    TaskScope requests_;
};

}  // namespace vdarray
