#include "local/latency_disk.h"

#include <gmock/gmock.h>

#include "io/async.h"
#include "support/simulation.h"

namespace vdarray {
namespace {

class LatencyDiskTest : public testing::Test {
protected:
    // Submits `count` writes at once, and returns the time that each took.
    std::vector<Duration> measure_writes(const Config::Injection& injection, size_t count, size_t size = kBlockSize) {
        device.latency = {.minimum = 0ns, .maximum = 0ns, .spike_maximum = 0ns};
        const auto disk = inject_disk_latency(device.open(executor), executor, random, injection, "drive-00");
        std::vector<Task<Duration>> writes;
        writes.reserve(count);
        for (size_t index = 0; index < count; ++index) writes.push_back(measure_write(*disk, size));
        return simulation.run_task(executor, await_all(std::move(writes)));
    }
    Task<Duration> measure_write(Disk& disk, size_t size) {
        const Instant start = executor.get_time();
        EXPECT_EQ(co_await disk.write_and_sync(0, data.get_slice(0, size)), device.write_error);
        co_return executor.get_time() - start;
    }
    Task<Duration> measure_read_behind_write(Disk& disk) {
        const Instant start = executor.get_time();
        const Future<Status> write = disk.write_and_sync(0, data);
        EXPECT_TRUE((co_await disk.read(0, kMiB)).ok());
        co_return executor.get_time() - start;
    }
    // The simulator adds a small delay to each event.
    static auto match_duration(Duration expected) {
        return testing::AllOf(testing::Ge(expected), testing::Lt(expected * 1.1));
    }

    Simulation simulation{1};
    SimulatedExecutor& executor = simulation.add_process("drive-00", 1).get_thread(0).executor;
    SimulatedDevice& device = simulation.add_device(kMiB);
    SeededRandom random{1};
    const Buffer data = Buffer::allocate_zeroed(kMiB);
};

TEST_F(LatencyDiskTest, LatencyHasAMinimumAnExponentialPartAndStalls) {
    std::vector<Duration> durations = measure_writes(
        {.log_latency = 200ms, .log_jitter = 30ms, .log_stall_probability = 0.01, .log_stall_duration = 2s}, 10000);
    std::ranges::sort(durations);
    EXPECT_THAT(durations.front(), match_duration(200ms));
    EXPECT_NEAR((durations[5000] - 200ms) / 1.0ms, 30 * std::log(2), 2);
    EXPECT_NEAR(std::ranges::count_if(durations, [](Duration duration) { return duration >= 2200ms; }), 100, 35);
}

TEST_F(LatencyDiskTest, WritesBeyondTheQueueDepthWait) {
    EXPECT_THAT(measure_writes({.log_latency = 1s, .log_queue_depth = 2}, 3),
                testing::ElementsAre(match_duration(1s), match_duration(1s), match_duration(2s)));
}

TEST_F(LatencyDiskTest, ConcurrentWritesShareTheBandwidth) {
    EXPECT_THAT(measure_writes({.log_bandwidth = kMiB}, 2, kMiB),
                testing::ElementsAre(match_duration(1s), match_duration(2s)));
}

TEST_F(LatencyDiskTest, WritesBeyondTheIopsLimitWaitAndLargeOnesCountSeveralTimes) {
    EXPECT_THAT(measure_writes({.log_latency = 1s, .log_iops = 1000}, 1002).back(), match_duration(2s));
    EXPECT_THAT(measure_writes({.log_latency = 1s, .log_iops = 100}, 27, kMiB).back(), match_duration(2s));
}

TEST_F(LatencyDiskTest, ReadsPayTheLatencyAndShareBothLimitsWithWrites) {
    for (const Config::Injection& injection :
         {Config::Injection{.log_latency = 2s}, Config::Injection{.log_latency = 1s, .log_queue_depth = 1},
          Config::Injection{.log_bandwidth = kMiB}}) {
        const auto disk = inject_disk_latency(device.open(executor), executor, random, injection, "drive-00");
        EXPECT_THAT(simulation.run_task(executor, measure_read_behind_write(*disk)), match_duration(2s));
    }
}

TEST_F(LatencyDiskTest, OnlyTheNamedDriveIsSlow) {
    EXPECT_THAT(measure_writes({.slow_drive = "drive-00", .slow_drive_latency = 1s}, 1)[0], match_duration(1s));
    EXPECT_LT(measure_writes({.slow_drive = "drive-01", .slow_drive_latency = 1s}, 1)[0], 1s);
}

TEST_F(LatencyDiskTest, ErrorsOfTheDeviceAreReturned) {
    device.write_error = absl::DataLossError("injected");
    measure_writes({.log_latency = 1ms}, 1);
}

}  // namespace
}  // namespace vdarray
