#include "controller/data_path/traffic_meter.h"

#include <gtest/gtest.h>

namespace vdarray {
namespace {

TEST(TrafficMeterTest, ReportsRatesAndTheBucketLimitOfThe99thPercentile) {
    TrafficMeter fast_meter;
    TrafficMeter meter;
    for (int count = 0; count < 980; ++count) fast_meter.record_request({.volume = 1, .length = kBlockSize}, 100us);
    for (int count = 0; count < 15; ++count) meter.record_request({.volume = 2, .length = kBlockSize}, 990us);
    for (int count = 0; count < 5; ++count) meter.record_request({.volume = 2, .length = kBlockSize}, 1h);
    meter.merge(fast_meter);
    const TrafficStatus status = meter.make_status(2s);
    EXPECT_EQ(status.read_count, 500);
    EXPECT_EQ(status.read_bytes, 500 * kBlockSize);
    EXPECT_EQ(status.read_p99, 1ms);
    EXPECT_EQ(status.volume_request_counts.at(2), 10);
}

}  // namespace
}  // namespace vdarray
