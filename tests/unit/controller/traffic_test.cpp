#include <gmock/gmock.h>

#include "controller/control_plane/traffic_aggregator.h"

namespace vdarray {
namespace {

using testing::ElementsAre;

TEST(RequestCountsTest, P99IsAtMostASixteenthTooHighAtAnyLatency) {
    for (Duration latency = 100us; latency < 1000h; latency = latency * 21 / 10) {
        RequestCounts counts;
        RequestCounts outliers;
        for (int count = 0; count < 15; ++count) counts.record_request(kBlockSize, latency);
        for (int count = 0; count < 980; ++count) counts.record_request(kBlockSize, latency / 50);
        for (int count = 0; count < 5; ++count) outliers.record_request(kBlockSize, 10 * latency);
        counts.merge(outliers);
        const OperationTraffic traffic = counts.summarize(2s);
        EXPECT_EQ(traffic.requests_per_second, 500);
        EXPECT_EQ(traffic.bytes_per_second, 500 * kBlockSize);
        EXPECT_GE(traffic.p99_latency, latency);
        EXPECT_LE(traffic.p99_latency, latency + latency / 16);
        EXPECT_EQ(traffic.max_latency, 10 * latency);
    }
}

TEST(RequestCountsTest, P99NeverExceedsTheSlowestRequest) {
    RequestCounts counts;
    counts.record_request(0, 65'001ms);
    EXPECT_EQ(counts.summarize(1s).p99_latency, 65'001ms);
}

TEST(RequestCountsTest, CountsRequestsBetweenBoundaries) {
    RequestCounts counts;
    for (const Duration latency : {0us, 999us, 1001us, 3999us, 4001us}) counts.record_request(0, latency);
    EXPECT_THAT(counts.count_by_latency(std::array<Duration, 2>{1ms, 4ms}), ElementsAre(2, 2, 1));
}

class TrafficAggregatorTest : public testing::Test {
protected:
    RequestMeasurement start_write(VolumeId volume) { return meter.start_request(volume, true, kBlockSize, now); }
    TrafficStatus finish_second(std::vector<std::pair<VolumeId, uint64_t>> throttled_counts = {}) {
        now += 1s;
        aggregator.add_sample(0, {meter.exchange_batch({}), now, std::move(throttled_counts)});
        aggregator.finish_period(now, [](VolumeId volume) { return volume != kDeletedVolume; });
        return aggregator.get_status(now);
    }

    static constexpr VolumeId kDeletedVolume = 1000;

    Instant now;
    TrafficMeter meter;
    TrafficAggregator aggregator{1, now};
};

TEST_F(TrafficAggregatorTest, StalledRequestWaitsWithoutALatencyUntilItCompletes) {
    RequestMeasurement request = start_write(7);
    for (int second = 1; second < 65; ++second) finish_second();
    const Traffic stalled = finish_second({{7, 1}}).total;
    EXPECT_FALSE(stalled.writes.has_samples());
    EXPECT_EQ(stalled.waiting_count, 1);
    EXPECT_EQ(stalled.throttled_count, 1);
    EXPECT_EQ(stalled.oldest_waiting_age, 65s);

    request.finish(now);
    const Traffic resumed = finish_second().ranked_volumes.at(7);
    EXPECT_EQ(resumed.writes.p99_latency, 65s);
    EXPECT_EQ(resumed.waiting_count, 0);
}

TEST_F(TrafficAggregatorTest, AbandonedRequestNeitherWaitsNorCompletes) {
    RequestMeasurement request = start_write(1);
    finish_second();
    request = {};
    const Traffic traffic = finish_second().total;
    EXPECT_EQ(traffic.waiting_count, 0);
    EXPECT_FALSE(traffic.writes.has_samples());
}

TEST_F(TrafficAggregatorTest, RequestsOfAHungWorkerKeepAging) {
    const RequestMeasurement request = start_write(1);
    start_write(1).finish(now + 1ms);
    finish_second();
    const Traffic traffic = aggregator.get_status(now + 9s).total;
    EXPECT_FALSE(traffic.writes.has_samples());
    EXPECT_EQ(traffic.oldest_waiting_age, 10s);
}

TEST_F(TrafficAggregatorTest, RanksASlowVolumeAmongBusierOnes) {
    for (VolumeId volume = 1; volume <= 400; ++volume) {
        for (VolumeId count = 0; count < volume; ++count) start_write(volume).finish(now + (volume == 3 ? 900ms : 1ms));
    }
    const VolumeTrafficMap volumes = finish_second().ranked_volumes;
    EXPECT_LE(volumes.size(), 20);
    EXPECT_EQ(rank_volumes(volumes, VolumeRanking::kSlowest).front(), 3);
    EXPECT_EQ(rank_volumes(volumes, VolumeRanking::kBusiest).front(), 400);
    EXPECT_EQ(aggregator.make_volume_report(now).traffic.size(), 400);
}

TEST_F(TrafficAggregatorTest, VolumeFiguresExpireAndTotalsRemainUntilDeletion) {
    for (const VolumeId volume : {VolumeId{1}, kDeletedVolume}) start_write(volume).finish(now + 1ms);
    auto path = meter.open_path({1, "192.0.2.1"});
    for (int second = 0; second < 8; ++second) finish_second();
    EXPECT_EQ(aggregator.make_volume_report(now).traffic.at(1).writes.requests_per_second, 1.0 / 8);
    EXPECT_EQ(aggregator.make_volume_report(now).nbd_paths.size(), 1);
    path.reset();
    for (int second = 0; second < 2; ++second) finish_second();
    EXPECT_TRUE(aggregator.make_volume_report(now).traffic.empty());
    EXPECT_TRUE(aggregator.make_volume_report(now).nbd_paths.empty());
    EXPECT_EQ(aggregator.get_volume_totals().at(1).writes.get_byte_count(), kBlockSize);
    EXPECT_FALSE(aggregator.get_volume_totals().contains(kDeletedVolume));
}

Traffic make_write_traffic(double rate, Duration latency) { return {.writes = {rate, 0, latency, latency, latency}}; }

TEST(TrafficHistoryTest, KeepsAtLeast24HoursAndAtMost25) {
    TrafficHistory history;
    for (uint64_t time_ms = 0; time_ms <= 30 * TrafficHistory::kHourMs; time_ms += TrafficHistory::kIntervalMs) {
        history.record_sample(time_ms, {});
    }
    EXPECT_EQ(history.list_points(0).front().start_time_ms, 6 * TrafficHistory::kHourMs);
}

TEST(TrafficHistoryTest, DownsamplingKeepsGapsAndTheWorstLatency) {
    TrafficHistory history;
    history.record_sample(0, make_write_traffic(100, 1ms));
    history.record_sample(1000, {.waiting_count = 8, .oldest_waiting_age = 2s});
    history.record_sample(6000, make_write_traffic(200, 3s));
    history.record_sample(25'000, {});
    const std::vector<HistoryPoint> points = downsample_points(history.list_points(0), 10'000);
    ASSERT_EQ(points.size(), 2);
    EXPECT_DOUBLE_EQ(points[0].traffic.writes.requests_per_second, 100);
    EXPECT_EQ(points[0].traffic.writes.p99_latency, 3s);
    EXPECT_EQ(points[0].traffic.oldest_waiting_age, 2s);
    EXPECT_EQ(points[1].start_time_ms, 20'000);
    EXPECT_FALSE(points[1].traffic.writes.has_samples());
}

TEST(TrafficHistoryTest, MergeFillsGapsAndCountsNothingTwice) {
    TrafficHistory survivor;
    TrafficHistory restarted;
    for (const uint64_t time_ms : {0, 5000, 6000}) survivor.record_sample(time_ms, make_write_traffic(100, 1ms));
    restarted.record_sample(6000, make_write_traffic(100, 1ms));
    restarted.merge_points(survivor.list_points(0));
    survivor.merge_points(restarted.list_points(0));
    EXPECT_EQ(encode(restarted.list_points(0)), encode(survivor.list_points(0)));
    EXPECT_EQ(survivor.list_points(0).back().traffic.writes.requests_per_second, 100);
}

}  // namespace
}  // namespace vdarray
