#include "bucket/request_policy.h"

#include <gtest/gtest.h>

#include "format/object_keys.h"
#include "io/retry.h"
#include "io/throttling.h"
#include "support/simulation.h"

namespace vdarray {
namespace {

class HedgingTest : public testing::Test {
protected:
    HedgingTest() {
        set_latency(200ms);
        for (int count = 0; count < 300; ++count) {
            EXPECT_TRUE(wait_for_result(store.put_object("array/strips/other", data)));
            EXPECT_TRUE(wait_for_result(store.delete_object("array/strips/other")));
        }
    }

    void set_latency(Duration latency) { simulation.get_bucket().latency = {.minimum = latency, .maximum = latency}; }
    bool wait_for_result(const Future<Status>& result, Duration timeout = 600ms) {
        return simulation.run_until([&] { return result.is_ready(); }, timeout);
    }
    double get_hedge_count() {
        return simulation.get_runtime().metrics.get_counter("object_store_hedged_requests_total", "").Value();
    }

    Simulation simulation;
    RequestPolicy store{simulation.get_runtime(), {.has_immutable_keys = true}};
    const Buffer data = Buffer::allocate_zeroed(kBlockSize);
    const std::string key = "array/strips/key";
};

TEST_F(HedgingTest, HidesASlowUploadAndDeletesOnlyAfterIt) {
    set_latency(10s);
    const Future<Status> upload = store.put_object(key, data);
    set_latency(200ms);
    EXPECT_TRUE(wait_for_result(upload));
    EXPECT_TRUE(simulation.get_bucket().objects.contains(key));
    EXPECT_TRUE(wait_for_result(store.delete_object(key), 30s));
    simulation.run_for(30s);
    EXPECT_FALSE(simulation.get_bucket().objects.contains(key));
}

TEST_F(HedgingTest, HidesASlowDeletion) {
    set_latency(10s);
    const Future<Status> deletion = store.delete_object(key);
    set_latency(200ms);
    EXPECT_TRUE(wait_for_result(deletion));
}

TEST_F(HedgingTest, RepeatsFewRequestsInAnOutage) {
    const double initial_count = get_hedge_count();
    set_latency(10s);
    std::vector<Future<Status>> uploads;
    uploads.reserve(100);
    for (int index = 0; index < 100; ++index) uploads.push_back(store.put_object(key + std::to_string(index), data));
    simulation.run_for(900ms);
    EXPECT_LE(get_hedge_count() - initial_count, 8);
    simulation.run_for(30s);
    EXPECT_LE(get_hedge_count() - initial_count, 8 + 2 * 10);  // Two at a time, for each second of the latency.
}

// See journal/catch-up-on-a-limited-bucket.md. The correct count is 0.
TEST_F(HedgingTest, ExpectedFailureUploadsThatWaitForBandwidthAreNotRepeated) {
    const double initial_count = get_hedge_count();
    simulation.get_bucket().strip_upload_bandwidth = 5 * kBlockSize;
    std::vector<Future<Status>> uploads;
    uploads.reserve(100);
    for (uint64_t number = 0; number < 100; ++number) {
        const StripKey strip_key{.array_id = 1, .segment = {Epoch{1}, number}};
        uploads.push_back(store.put_object(format_object_key(strip_key), data));
    }
    EXPECT_TRUE(wait_for_result(uploads.back(), 30s));
    EXPECT_GT(get_hedge_count() - initial_count, 8);  // More than the hedges of slow requests.
}

// Serves `allowed_rate` requests per second with a burst of a quarter of that, and throttles a share of those too.
class ThrottlingStore final : public ObjectStore {
public:
    explicit ThrottlingStore(const Runtime& runtime) : runtime_(runtime), requests_(runtime.executor) {}

    Future<Status> put_object(std::string /*key*/, Buffer /*data*/) override {
        return start_task(requests_, serve_request());
    }
    Future<Status> delete_object(std::string /*key*/) override { return start_task(requests_, serve_request()); }
    Future<Result<Buffer>> get_object(std::string key, std::optional<ByteRange> range) override {
        return runtime_.object_store.get_object(key, range);
    }
    Future<Result<ObjectListing>> list_objects(std::string prefix, std::string start_after) override {
        return runtime_.object_store.list_objects(prefix, start_after);
    }

    double allowed_rate = 1e9;
    double error_probability = 0;
    Duration latency = 20ms;
    double attempt_count = 0;
    double success_count = 0;

private:
    Task<Status> serve_request() {
        ++attempt_count;
        // Without jitter, clients fall into fixed phases, in which one takes each token as it appears.
        co_await sleep_for(latency * (900 + runtime_.random.generate_below(201)) / 1000);
        const Instant now = runtime_.executor.get_time();
        token_count_ =
            std::min(token_count_ + allowed_rate * (now - std::exchange(refill_time_, now)) / 1s, 1 + allowed_rate / 4);
        if (token_count_ < 1 || runtime_.random.generate_fraction() < error_probability)
            co_return absl::UnavailableError("HTTP 503 SlowDown");
        --token_count_;
        ++success_count;
        co_return Status();
    }

    const Runtime runtime_;
    Instant refill_time_ = runtime_.executor.get_time();
    double token_count_ = 0;
    TaskScope requests_;
};

class ThrottlingTest : public testing::Test {
protected:
    Task<> upload_forever(ObjectStore& store) {
        for (Backoff backoff(runtime.random);;) {
            if ((co_await store.put_object("array/strips/key", {})).ok()) {
                backoff.reset();
            } else {
                ++failure_count;
                co_await backoff.wait();
            }
        }
    }
    // Each of 14 drives keeps 16 uploads open.
    void start_drives() {
        for (int drive = 0; drive < 14; ++drive) {
            RequestPolicy& policy = policies.emplace_back(runtime, RequestPolicyOptions{.has_immutable_keys = true});
            for (int upload = 0; upload < 16; ++upload) uploads.spawn(upload_forever(policy));
        }
    }
    // Returns the successful requests per second.
    double measure_rate(Duration duration) {
        bucket.attempt_count = bucket.success_count = failure_count = 0;
        simulation.run_for(duration);
        const double rate = bucket.success_count * 1s / duration;
        fmt::print("rate={:.1f} attempts={} successes={} failures={}\n", rate, bucket.attempt_count,
                   bucket.success_count, failure_count);
        return rate;
    }

    Simulation simulation;
    ThrottlingStore bucket{simulation.get_runtime()};
    const Runtime runtime = simulation.get_runtime().replace_object_store(bucket);
    std::deque<RequestPolicy> policies;
    double failure_count = 0;
    TaskScope uploads{runtime.executor};
};

TEST_F(ThrottlingTest, UsesARateLimitWithFewRejectedAttempts) {
    start_drives();
    for (const auto& [rate, latency] : {std::pair(300, 20ms), {300, 200ms}, {40, 20ms}, {3000, 5ms}}) {
        bucket.allowed_rate = rate;
        bucket.latency = latency;
        simulation.run_for(10s);
        EXPECT_GE(measure_rate(20s), 0.95 * rate);
        EXPECT_LE(bucket.attempt_count, 2 * bucket.success_count);
        EXPECT_LE(failure_count, 0.01 * bucket.success_count);
    }
}

TEST_F(ThrottlingTest, RandomErrorsDoNotLowerTheConcurrency) {
    bucket.latency = 200ms;
    bucket.error_probability = 0.3;
    start_drives();
    EXPECT_GE(measure_rate(30s), 0.9 * 0.7 * 14 * 16 * 5);
    EXPECT_EQ(failure_count, 0);
}

TEST_F(ThrottlingTest, OutageSpendsTheBudgetAndTheRateReturnsAfterIt) {
    start_drives();
    const double initial_rate = measure_rate(1s);
    bucket.error_probability = 1;
    simulation.run_for(1min);
    measure_rate(10s);
    EXPECT_NEAR(bucket.attempt_count, failure_count, 14);
    bucket.error_probability = 0;
    simulation.run_for(2500ms);
    EXPECT_GE(measure_rate(1s), 0.9 * initial_rate);
}

TEST_F(ThrottlingTest, CommandWaitsForThrottlingToEndUntilItsTimeout) {
    RequestPolicy policy(runtime, get_command_request_options());
    bucket.error_probability = 1;
    simulation.get_scheduler().schedule(100s, [&] { bucket.error_probability = 0; });
    EXPECT_EQ(simulation.run_task(runtime.executor, await_with_timeout(policy.put_object("key", {}), 101s), 1h),
              Status());
    bucket.error_probability = 1;
    const auto status =
        simulation.run_task(runtime.executor, await_with_timeout(policy.put_object("key", {}), 121s), 1h);
    EXPECT_TRUE(is_throttled(status.value_or(Status())));
}

TEST_F(ThrottlingTest, DeletionIsNotRetriedInAReplacedBucket) {
    std::atomic<uint64_t> bucket_generation = 0;
    Runtime guarded_runtime = runtime;
    guarded_runtime.bucket_generation = &bucket_generation;
    RequestPolicy policy(guarded_runtime);
    bucket.error_probability = 1;
    Future<Status> deletion = policy.delete_object("key");
    ++bucket_generation;
    const auto status = simulation.run_task(runtime.executor, await_with_timeout(std::move(deletion), 1s));
    EXPECT_TRUE(absl::IsAborted(status.value_or(Status())));
    EXPECT_EQ(bucket.attempt_count, 1);
}

}  // namespace
}  // namespace vdarray
