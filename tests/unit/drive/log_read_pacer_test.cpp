#include "drive/log_read_pacer.h"

#include "log_fixture.h"

namespace vdarray {
namespace {

constexpr Duration kTimelyLatency = 300us;
constexpr Duration kLateLatency = 5ms;

class LogReadPacerTest : public testing::Test {
protected:
    // Returns the MiB that are read in the third second.
    double measure_read_rate(Duration append_latency, double appended_mib_per_second = 0) {
        size_t read_mib = 0;
        const Duration start_time = simulation_.get_elapsed_time();
        while (simulation_.get_elapsed_time() < start_time + 3s) {
            read_mib += simulation_.get_elapsed_time() >= start_time + 2s;
            pacer_.record_append_latency(append_latency);
            const Duration delay = pacer_.record_read(kMiB, log);
            log.head_position += appended_mib_per_second * kMiB * (delay / 1.0s);
            simulation_.run_for(delay);
        }
        return read_mib;
    }

    LogReadPacer::LogState log{.capacity_bytes = 16 * kGiB, .used_bytes = 3000 * kMiB};

private:
    Simulation simulation_{1};
    LogReadPacer pacer_{simulation_.get_runtime().executor, Config::Drive()};
};

TEST_F(LogReadPacerTest, CatchUpFollowsAppendLatency) {
    EXPECT_NEAR(measure_read_rate(kTimelyLatency), 640, 10);
    EXPECT_NEAR(measure_read_rate(kLateLatency), 40, 2);
    EXPECT_NEAR(measure_read_rate(kTimelyLatency), 640, 10);
}

TEST_F(LogReadPacerTest, CatchUpIsFasterThanTheAppendsDespiteLateOnes) {
    EXPECT_NEAR(measure_read_rate(kLateLatency, /*appended_mib_per_second=*/200), 120, 5);
}

TEST_F(LogReadPacerTest, ReplayMeetsItsDeadlineDespiteLateAppends) {
    log.is_replaying = true;
    EXPECT_NEAR(measure_read_rate(kLateLatency), 240, 5);
    log.used_bytes = 12500 * kMiB;
    EXPECT_NEAR(measure_read_rate(kLateLatency), 1000, 10);
}

TEST_F(LogReadPacerTest, CatchUpInAHalfFullLogHasTheDeadlineOfAReplay) {
    log.capacity_bytes = 4 * kGiB;
    EXPECT_NEAR(measure_read_rate(kLateLatency), 240, 5);
}

class PacedReadTest : public testing::Test, public DriveHarness {
protected:
    static constexpr Sequence kRecordCount = 12'000;
    static constexpr Sequence kRecordsPerAppend = 20;

    PacedReadTest() : DriveHarness(64 * kMiB) {
        start_drive();
        for (Sequence first = 1; first <= kRecordCount; first += kRecordsPerAppend)
            call(Append{}, make_fragments(0, kFirstEpoch, first, first + kRecordsPerAppend - 1));
    }

    // Appends to another shard meanwhile. Returns MiB per second.
    double measure_bulk_read_rate(Duration device_latency) {
        device.latency = {.minimum = device_latency, .maximum = device_latency};
        const Duration start_time = simulation.get_elapsed_time();
        auto response =
            get_channel().call(ReadFragments{{0, kFirstEpoch}, make_record_set(kFirstEpoch, 1, kRecordCount), true});
        size_t read_size = 0;
        TaskScope scope(simulation.get_runtime().executor);
        scope.spawn(
            forward_result(std::move(response), [&](const auto& reply) { read_size = reply->attachment.size(); }));
        while (read_size == 0) call(Append{}, make_test_fragment(1, kFirstEpoch, ++last_appended_sequence_));
        return 1.0 * read_size / kMiB / ((simulation.get_elapsed_time() - start_time) / 1.0s);
    }

private:
    Sequence last_appended_sequence_ = 0;
};

TEST_F(PacedReadTest, BulkReadsYieldToLateAppends) {
    for (int count = 0; count < 10; ++count) measure_bulk_read_rate(250us);
    EXPECT_GT(measure_bulk_read_rate(250us), 350);
    for (int count = 0; count < 3; ++count) measure_bulk_read_rate(700us);
    EXPECT_LT(measure_bulk_read_rate(700us), 40);
}

}  // namespace
}  // namespace vdarray
