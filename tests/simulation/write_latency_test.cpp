// One worker, or a set of workers with append threads, under a quarter of the reference load, with latencies in virtual
// time.
#include <gtest/gtest.h>

#include "simulation/script.h"

namespace vdarray {
namespace {

constexpr uint32_t kShardCount = 8;
constexpr Duration kWriteInterval = 16us;  // 62,500 writes/s, a quarter of the reference load.
constexpr uint64_t kActiveSize = 64 * kMiB;
constexpr LatencyModel kLogLatency{.minimum = 200us, .maximum = 260us};

// Open-loop writes to the shards whose logs are on one drive group. Controller 0 owns every shard.
class WriteLoad {
public:
    WriteLoad(Script& script, size_t drive_group) : context_(script.context), tasks_(context_.client.executor) {
        script.crash_controller(1);
        script.wait_for(3s);
        for (ShardId shard = 0; shard < kShardCount; ++shard) {
            RecordedConnection* connection = script.connect(0, shard);
            if (context_.get_drive_group(connection->get_volume().shard) == drive_group)
                connections_.push_back(connection);
        }
        tasks_.spawn(run_arrivals());
        script.wait_for(20ms);
    }

    // Returns the latencies of the writes that were answered since the previous call, in ascending order.
    std::vector<Duration> take_latencies() {
        std::ranges::sort(latencies_);
        return std::exchange(latencies_, {});
    }

    Duration get_last_acknowledged_start_time() const { return last_acknowledged_start_time_; }

private:
    Task<> run_arrivals() {
        for (uint64_t index = 0;; ++index) {
            tasks_.spawn(write_block(*connections_[index % connections_.size()], index / connections_.size()));
            co_await sleep_for(kWriteInterval);
        }
    }

    Task<> write_block(RecordedConnection& connection, uint64_t block_index) {
        const uint64_t offset = connection.get_volume().size_bytes - kActiveSize + block_index * kBlockSize;
        const Duration start_time = context_.get_time();
        EXPECT_EQ((co_await connection.submit({BlockOperation::kWrite, offset, kBlockSize})).status(), Status());
        latencies_.push_back(context_.get_time() - start_time);
        last_acknowledged_start_time_ = std::max(last_acknowledged_start_time_, start_time);
    }

    RunContext& context_;
    std::vector<RecordedConnection*> connections_;
    std::vector<Duration> latencies_;
    Duration last_acknowledged_start_time_{};
    TaskScope tasks_;
};

struct ThreadCounts {
    uint32_t worker_count = 1;
    uint32_t append_thread_count = 0;
};
constexpr ThreadCounts kSharedStreamThreads{.worker_count = kShardCount, .append_thread_count = 2};

void run_steps(ThreadCounts threads, const std::function<void(Script&)>& steps) {
    RunOptions options = make_run_options({.shard_count = kShardCount, .drive_group_count = 2, .log_size = 256 * kMiB});
    options.schedule = [&](Scenario& scenario) {
        Script script(scenario);
        steps(script);
    };
    options.edit_tunables = [configure = options.edit_tunables, threads](Tunables& tunables) {
        configure(tunables);
        tunables.config.controller.worker_count = threads.worker_count;
        tunables.config.controller.append_thread_count = threads.append_thread_count;
        tunables.disk_latency = kLogLatency;
        tunables.workload.active_size = kActiveSize;
        tunables.config.controller.write_buffer_size = kGiB;
        tunables.config.store.strip_size = kMiB;
    };
    EXPECT_EQ(run_seed(1, options).violation, std::nullopt);
}

// Both directions between controller 0 and the drives of `drive_group`.
uint64_t count_packets(RunContext& context, size_t drive_group) {
    uint64_t packet_count = 0;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        const std::string& drive = context.config.drives[drive_group * kDriveGroupSize + slot].host;
        packet_count += context.network.count_packets("controller-0", drive);
        packet_count += context.network.count_packets(drive, "controller-0");
    }
    return packet_count;
}

void pause_drive(Script& script, size_t drive, Duration duration) {
    const Script::FaultId pause = script.injector.pause_drive(drive, ClockMode::kRunning);
    script.wait_for(duration);
    script.injector.heal(pause);
}

class WriteLatencyTest : public testing::TestWithParam<ThreadCounts> {};

// The short pauses are those of a busy hypervisor.
TEST_P(WriteLatencyTest, PausedDriveDelaysNoWriteAfterShortPausesOfTheOthers) {
    run_steps(GetParam(), [](Script& script) {
        WriteLoad load(script, 0);
        for (size_t index = 0; index < 70; ++index) pause_drive(script, index % kDriveGroupSize, 2ms);
        pause_drive(script, 0, 200ms);
        script.wait_for(20ms);
        EXPECT_LE(load.take_latencies().back() / 1us, 3000);
    });
}

TEST_P(WriteLatencyTest, HungLogDeviceOfADriveThatAnswersEpochChecksDelaysNoWrite) {
    run_steps(GetParam(), [](Script& script) {
        script.set_log_latency(500us);  // Epoch checks then get replies of their own.
        WriteLoad load(script, 0);
        script.scenario.array.drives[0].device.latency = {.minimum = 200ms, .maximum = 200ms};
        script.wait_for(220ms);
        const std::vector<Duration> latencies = load.take_latencies();
        EXPECT_LE(latencies.at(latencies.size() * 99 / 100) / 1us, 1000);
        EXPECT_LE(latencies.back() / 1us, 3000);
    });
}

TEST_P(WriteLatencyTest, SlowWriteOfOneLogDeviceDoesNotDelayItsRecords) {
    run_steps(GetParam(), [](Script& script) {
        WriteLoad load(script, 0);
        const auto measure_p99 = [&] {
            load.take_latencies();
            script.wait_for(150ms);
            const std::vector<Duration> latencies = load.take_latencies();
            return latencies.at(latencies.size() * 99 / 100);
        };
        const Duration expected_p99 = measure_p99() + script.context.config.log.batch_interval;
        for (SimulatedDrive& drive : script.scenario.array.drives) {
            drive.device.latency.spike_probability = 0.005;
            drive.device.latency.spike_maximum = 2ms;
        }
        EXPECT_LE(measure_p99() / 1us, expected_p99 / 1us);
    });
}

TEST_P(WriteLatencyTest, ThirdHungLogDeviceStopsAllLaterWritesUnderLoad) {
    run_steps(GetParam(), [](Script& script) {
        const WriteLoad load(script, 0);
        for (const size_t drive : {0, 1, 2}) {
            const Duration failure_time = script.context.get_time();
            script.scenario.array.drives[drive].device.latency = {.minimum = 1s, .maximum = 1s};
            script.wait_for(50ms);
            EXPECT_EQ(load.get_last_acknowledged_start_time() >= failure_time, drive < 2) << "drive " << drive;
        }
        script.set_log_latency(kLogLatency.minimum);
    });
}

TEST_P(WriteLatencyTest, ViewChecksAddFewPacketsToWritesOnAnotherDriveGroup) {
    run_steps(GetParam(), [](Script& script) {
        RunContext& context = script.context;
        context.network.options.latency = {.minimum = 40us, .maximum = 150us};
        const WriteLoad load(script, 1);
        const std::array initial_counts{count_packets(context, 0), count_packets(context, 1)};
        script.wait_for(100ms);
        EXPECT_LE(count_packets(context, 0) - initial_counts[0], (count_packets(context, 1) - initial_counts[1]) / 3);
    });
}

INSTANTIATE_TEST_SUITE_P(Threads, WriteLatencyTest, testing::Values(ThreadCounts{}, kSharedStreamThreads));

TEST(LogStreamTest, FourWorkersSendAboutAsManyPacketsAsOne) {
    const auto measure_packet_count = [](ThreadCounts threads) {
        uint64_t packet_count = 0;
        run_steps(threads, [&](Script& script) {
            const WriteLoad load(script, 0);
            const uint64_t initial_count = count_packets(script.context, 0);
            script.wait_for(50ms);
            packet_count = count_packets(script.context, 0) - initial_count;
        });
        return packet_count;
    };
    EXPECT_LE(measure_packet_count(kSharedStreamThreads), measure_packet_count({}) * 5 / 4);
}

TEST(LogStreamTest, WorkersUseTheirOwnConnectionsWhileAnAppendThreadIsPaused) {
    run_steps(kSharedStreamThreads, [](Script& script) {
        const WriteLoad load(script, 0);
        const size_t last_thread = script.scenario.array.controllers[0].get_process().get_thread_count() - 1;
        const Script::FaultId pause = script.injector.pause_controller_thread(0, last_thread);
        script.wait_for(600ms);
        EXPECT_GE(load.get_last_acknowledged_start_time(), script.context.get_time() - 2ms);
        script.injector.heal(pause);
        script.wait_for(120ms);
        EXPECT_GE(load.get_last_acknowledged_start_time(), script.context.get_time() - 2ms);
    });
}

}  // namespace
}  // namespace vdarray
