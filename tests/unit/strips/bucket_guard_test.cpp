#include "segment/bucket_guard.h"

#include <gtest/gtest.h>

#include <set>

#include "io/async.h"
#include "support/simulation.h"

namespace vdarray {
namespace {

constexpr ArrayId kArrayId = 1;

class BucketGuardTest : public testing::Test {
protected:
    BucketGuardTest() {
        bucket.latency = {.minimum = 100ms, .maximum = 100ms};
        bucket.objects[get_beacon_key(kArrayId, 0)] = Buffer::copy_from(encode_bucket_beacon({.serial_number = 5}));
        guard.set_verdict(true);
        guard.set_expected_beacon({kArrayId, 0, 5});
    }

    static std::string get_strip_key(ShardId shard) { return format_object_key({kArrayId, 0, shard}); }
    Status put_object(const std::string& key) {
        return simulation.run_task(runtime.executor, runtime.object_store.put_object(key, {}));
    }

    Simulation simulation;
    SimulatedBucket& bucket = simulation.get_bucket();
    BucketGuard guard;
    const Runtime runtime = guard.protect_runtime(simulation.get_runtime());
};

TEST_F(BucketGuardTest, ConsecutiveStripsWaitForOneReadOfTheBeacon) {
    ASSERT_EQ(put_object(get_strip_key(0)), Status());
    const Instant start_time = runtime.executor.get_time();
    ASSERT_EQ(put_object(get_strip_key(1)), Status());
    EXPECT_LT(runtime.executor.get_time() - start_time, 250ms);
}

TEST_F(BucketGuardTest, OverlappingUploadsShareAReadOfTheBeaconThatStartsAfterEach) {
    constexpr size_t kUploadCount = 100;
    ASSERT_EQ(put_object(get_strip_key(0)), Status());
    std::set<Instant> completion_times;  // One per read of the beacon.
    // NOLINTNEXTLINE(cppcoreguidelines-avoid-capturing-lambda-coroutines): the closure outlives its tasks.
    const auto upload_strip = [&](ShardId shard) -> Task<> {
        co_await sleep_for(shard * 7ms);
        const Instant start_time = runtime.executor.get_time();
        EXPECT_EQ(co_await runtime.object_store.put_object(get_strip_key(shard), {}), Status());
        EXPECT_GE(runtime.executor.get_time() - start_time, 200ms);
        EXPECT_LE(runtime.executor.get_time() - start_time, 221ms);
        completion_times.insert(runtime.executor.get_time());
    };
    std::vector<Task<>> uploads;
    uploads.reserve(kUploadCount);
    for (size_t index = 0; index < kUploadCount; ++index) uploads.push_back(upload_strip(index));
    simulation.run_task(runtime.executor, await_all(std::move(uploads)));
    EXPECT_EQ(completion_times.size(), 34);
}

TEST_F(BucketGuardTest, StripThatFollowsAChangedRouteFailsAndStopsTheNext) {
    ASSERT_EQ(put_object(get_strip_key(0)), Status());
    bucket.objects.clear();
    EXPECT_TRUE(absl::IsUnavailable(put_object(get_strip_key(1))));
    EXPECT_TRUE(absl::IsUnavailable(put_object(get_strip_key(2))));
    EXPECT_FALSE(bucket.objects.contains(get_strip_key(2)));
}

TEST_F(BucketGuardTest, AnotherBucketDoesNotShowThatAnObjectIsAbsent) {
    const auto get_strip = [this] {
        return simulation.run_task(runtime.executor, runtime.object_store.get_object(get_strip_key(0), {})).status();
    };
    EXPECT_TRUE(absl::IsNotFound(get_strip()));
    bucket.objects.clear();
    EXPECT_TRUE(absl::IsUnavailable(get_strip()));
}

}  // namespace
}  // namespace vdarray
