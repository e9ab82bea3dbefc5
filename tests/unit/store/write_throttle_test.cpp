#include "store/write_throttle.h"

#include <gtest/gtest.h>

#include "common/units.h"

namespace vdarray {
namespace {

TEST(WriteThrottleTest, CatchUpContinuesWhileTheBucketHasErrors) {
    uint64_t size = 4 * kMiB;
    WriteThrottle throttle(kMiB, 2, size);
    throttle.record_recovered_bytes(size);
    PoolSpace pool{.capacity_bytes = kGiB};
    const auto grow_backlog = [&] {
        size += kMiB / 4;
        pool.usage = {.unflushed_bytes = size, .outage_bytes = throttle.get_outage_bytes()};
        throttle.update_conditions(pool, /*flush_delay=*/0s);
    };
    for (int heartbeat = 0; heartbeat < 50; ++heartbeat) {
        if (heartbeat % 10 == 1) ++pool.bucket_error_count;
        grow_backlog();
        ASSERT_EQ(throttle.get_backpressure(), 0) << "heartbeat=" << heartbeat;
    }
    for (int heartbeat = 0; heartbeat < 30; ++heartbeat) grow_backlog();
    EXPECT_GT(throttle.get_backpressure(), 0);
}

TEST(WriteThrottleTest, OverloadLeavesHalfOfTheFlushRateToALargeBacklog) {
    uint64_t size = 80 * kMiB;
    WriteThrottle throttle(kMiB, 2, size);
    throttle.record_recovered_bytes(size);
    for (int flush_count = 0; flush_count < 560; ++flush_count) {
        size -= kMiB / 4;
        throttle.record_flushed_bytes(kMiB / 4);
        while (throttle.get_backpressure() < 1) size += 4 * kKiB;
    }
    EXPECT_NEAR(size, 11 * kMiB, 0.25 * kMiB);
}

}  // namespace
}  // namespace vdarray
