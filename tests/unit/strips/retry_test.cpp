// The times of the requests that the object store receives during an outage.
#include "io/retry.h"

#include "strip_cluster.h"

namespace vdarray {
namespace {

class RetryTest : public StripCluster {
protected:
    // Requires that the delays between the requests for each key are spread over the upper half of a doubling limit.
    void expect_backoff(std::string_view expected_method, Duration initial_limit, Duration maximum_limit) {
        constexpr Duration kLatency = 1ms;
        bucket.latency = {.minimum = kLatency, .maximum = kLatency};
        bucket.faults.error = absl::UnavailableError("503");
        std::map<std::pair<std::string, const Executor*>, std::vector<Duration>> request_times;
        bucket.on_request = [&](std::string_view method, const std::string& key) {
            if (method != expected_method) return;
            request_times[{key, simulation.get_scheduler().get_current_executor()}].push_back(
                simulation.get_elapsed_time());
        };
        simulation.run_for(1min);
        bucket.on_request = nullptr;

        std::vector<double> fractions;
        for (const auto& [sender, times] : request_times) {
            Duration limit = initial_limit;
            for (size_t index = 1; index < times.size(); ++index, limit = std::min(2 * limit, maximum_limit)) {
                fractions.push_back(1.0 * (times[index] - times[index - 1] - kLatency) / limit);
            }
        }
        ASSERT_GE(fractions.size(), kDriveGroupSize * (1min / maximum_limit));
        std::ranges::sort(fractions);
        EXPECT_GE(fractions.front(), 0.5);
        EXPECT_LT(fractions[fractions.size() / 4], 0.7);
        EXPECT_GT(fractions[fractions.size() * 3 / 4], 0.8);
        EXPECT_LE(fractions.back(), 1);
    }
};

TEST_F(RetryTest, UploadsBackOffWithJitter) {
    TaskScope scope(get_executor());
    scope.spawn(start_write(0));
    expect_backoff("PUT", 20ms, 2s);
}

TEST_F(RetryTest, OutageRetriesFourteenUploadsAndAllFinishAfterIt) {
    bucket.faults.error = absl::UnavailableError("503");
    TaskScope scope(get_executor());
    for (uint64_t number = 0; number < 10; ++number) scope.spawn(start_write(number));
    simulation.run_for(1s);
    std::set<std::string> retried_keys;
    bucket.on_request = [&](std::string_view method, const std::string& key) {
        if (method == "PUT") retried_keys.insert(key);
    };
    simulation.run_for(20s);
    bucket.on_request = nullptr;
    EXPECT_EQ(retried_keys.size(), 14);

    bucket.faults.error = {};
    EXPECT_TRUE(simulation.run_until([&] { return scope.get_task_count() == 0; }, 2500ms));
    expect_readable(0, 10);
}

TEST_F(RetryTest, FirstSuccessAfterAnOutageEndsEveryBackoff) {
    bucket.latency = {.minimum = 1ms, .maximum = 1ms};
    bucket.faults.error = absl::UnavailableError("503");
    TaskScope scope(get_executor());
    for (uint64_t number = 0; number < 10; ++number) scope.spawn(start_write(number));
    simulation.run_for(20s);
    bucket.faults.error = {};
    ASSERT_TRUE(simulation.run_until([&] { return count_strip_objects() > 0; }, 2s));
    EXPECT_TRUE(simulation.run_until([&] { return scope.get_task_count() == 0; }, 50ms));
}

TEST_F(RetryTest, DeletionsBackOffWithJitter) {
    write_segments(0, 1);
    TaskScope scope(get_executor());
    std::ignore = start_task(scope, bulk_storage->delete_segments(kShard, {get_segment_id(0)}, INT_MAX));
    expect_backoff("DELETE", 20ms, 2s);
}

// The caller repeats the deletion with its own backoff.
TEST_F(RetryTest, DeniedDeletionIsSentOnceByTheDriveAndOnceByTheController) {
    write_segments(0, 1);
    bucket.faults.denials = {{.operation = ObjectOperation::kDelete}};
    size_t request_count = 0;
    bucket.on_request = [&](std::string_view method, const std::string&) {
        request_count += method == "DELETE" ? 1 : 0;
    };
    const std::vector segments{get_segment_id(0)};
    EXPECT_EQ(simulation.run_task(get_executor(), bulk_storage->delete_segments(kShard, segments, 3)), segments);
    bucket.on_request = nullptr;
    EXPECT_EQ(request_count, 2 * kDriveGroupSize);
}

TEST_F(RetryTest, HungDeletionsEndSoonAfterTheFault) {
    bucket.timeout = 15s;
    for (const uint64_t seconds : {1, 5, 10}) {
        write_segments(20 * seconds, 20);
        bucket.faults.denials = {{.operation = ObjectOperation::kDelete, .is_silent = true}};
        simulation.get_scheduler().schedule(seconds * 1s, [this] { bucket.faults.denials.clear(); });
        const Duration start_time = simulation.get_elapsed_time();
        delete_segments(20 * seconds, 20);
        EXPECT_LE((simulation.get_elapsed_time() - start_time) / 1s, seconds + 3);
        EXPECT_EQ(count_strip_objects(), 0);
    }
}

TEST_F(RetryTest, HungDeletionIsNotRepeatedInAReplacedBucket) {
    write_segments(0, 1);
    std::atomic<uint64_t> bucket_generation = 0;
    Runtime runtime = controller->get_runtime();
    runtime.bucket_generation = &bucket_generation;
    const auto storage = make_segment_storage(runtime, config, TrafficClass::kBulk);
    simulation.run_for(1s);
    bucket.timeout = 15s;
    bucket.faults.denials = {{.operation = ObjectOperation::kDelete, .is_silent = true}};
    simulation.get_scheduler().schedule(1s, [&] {
        bucket.faults.denials.clear();
        ++bucket_generation;
    });
    const std::vector segments{get_segment_id(0)};
    EXPECT_EQ(simulation.run_task(get_executor(), storage->delete_segments(kShard, segments, 3)), segments);
    EXPECT_EQ(count_strip_objects(), kDriveGroupSize);
}

TEST_F(RetryTest, TheRequestsOfALargeRestoreAllSucceedWhenAFifthOfTheAttemptsFail) {
    Random& random = simulation.get_random();
    const auto send_request = [&] {
        return make_ready_future(random.generate_below(5) == 0 ? absl::UnavailableError("503") : Status());
    };
    for (int request_count = 0; request_count < 100'000; ++request_count)
        ASSERT_EQ(simulation.run_task(get_executor(), retry_request(random, send_request)), Status());
}

TEST_F(RetryTest, ListingsBackOffWithJitter) { expect_backoff("LIST", 100ms, 5s); }

TEST_F(RetryTest, RefillDownloadsBackOffWithJitter) {
    write_segments(0, 1);
    for (SimulatedDirectory* directory : directories) {
        directory->files.clear();
        directory->latency = {};
    }
    expect_backoff("GET", 20ms, 2s);
}

}  // namespace
}  // namespace vdarray
