#include "store/write_throttle.h"

#include <gtest/gtest.h>

#include "common/units.h"

namespace vdarray {
namespace {

// The worker's other shards keep finishing flushes, so there is no stall.
TEST(WriteThrottleTest, BlockedShardAdmitsOneRecordEveryFiveHeartbeats) {
    uint64_t size = 16 * kMiB;
    WriteThrottle throttle(16 * kMiB, 2, size);
    for (int heartbeat = 0; heartbeat < 100; ++heartbeat) {
        throttle.update_conditions({.capacity_bytes = kGiB}, /*flush_delay=*/0s);
        while (throttle.get_backpressure() < 1) size += 4 * kKiB;
    }
    EXPECT_EQ(size, 16 * kMiB + 20 * (64 * kKiB));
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
