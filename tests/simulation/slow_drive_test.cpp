#include <gmock/gmock.h>

#include "admin/health.h"
#include "simulation/script.h"

namespace vdarray {
namespace {

constexpr size_t kSlowDrive = 3;
// A fragment nearly fills a block, so a drive cannot catch up by saving padding in larger device writes.
constexpr uint32_t kWriteSize = kDataFragmentCount * kBlockSize - kSectorSize;
constexpr uint64_t kLogBandwidth = 512 * kKiB;  // Low, so that minutes of saturation take few events.
constexpr Duration kPhaseDuration = 20s;

struct PhaseResult {
    Duration write_p99{};
    size_t peak_undelivered_bytes = 0;  // From the owner to the slow drive.
};

Task<> run_writes(RunContext& context, RecordedConnection& connection, size_t index, Duration end_time,
                  std::vector<Duration>& latencies) {
    const uint64_t offset = connection.get_volume().size_bytes - (index + 1) * kWriteSize;
    while (context.get_time() < end_time) {
        const Duration start_time = context.get_time();
        const BlockResult result = co_await connection.submit({BlockOperation::kWrite, offset, kWriteSize});
        EXPECT_EQ(result.status(), Status());
        latencies.push_back(context.get_time() - start_time);
        if (!result.ok()) break;
    }
}

PhaseResult measure_phase(RunContext& context, RecordedConnection& connection, size_t queue_depth, Duration duration) {
    const Duration end_time = context.get_time() + duration;
    std::vector<Duration> latencies;
    TaskScope writers(context.client.executor);
    for (size_t index = 0; index < queue_depth; ++index) {
        writers.spawn(run_writes(context, connection, index, end_time, latencies));
    }
    size_t peak_size = 0;
    while (!context.wait_until([&] { return writers.get_task_count() == 0; }, 100ms)) {
        if (context.get_time() > end_time + 1s) context.abort_run("progress", "a write has been unanswered for 1 s");
        peak_size =
            std::max(peak_size, context.network.count_undelivered_bytes(context.config.controllers[0].host,
                                                                        context.config.drives[kSlowDrive].host));
    }
    std::ranges::sort(latencies);
    return {latencies.at(latencies.size() * 99 / 100), peak_size};
}

// The parameter is the queue depth. With the higher one, every append takes longer than the longest resend delay.
class SlowDriveTest : public testing::TestWithParam<size_t> {};

// The load saturates the log devices, so an equal share would put the slow one further behind every second.
TEST_P(SlowDriveTest, SlightlySlowThenFrozenDriveHasABoundedBacklogAndDelaysNoWrites) {
    const auto steps = [](Script& script) {
        RunContext& context = script.context;
        RecordedConnection* connection = script.connect(0);
        ASSERT_NE(connection, nullptr);
        for (SimulatedDrive& drive : script.scenario.array.drives) drive.device.write_bandwidth = kLogBandwidth;
        const PhaseResult baseline = measure_phase(context, *connection, GetParam(), kPhaseDuration);

        SimulatedDevice& device = script.scenario.array.drives[kSlowDrive].device;
        device.write_bandwidth = kLogBandwidth * 9 / 10;
        const PhaseResult slow = measure_phase(context, *connection, GetParam(), 2min);
        // The time to drain measures the backlog in the controller, the connection and the drive together.
        EXPECT_TRUE(context.wait_until([&] { return !device.has_pending_writes(); }, 500ms));

        script.injector.pause_drive(kSlowDrive, ClockMode::kRunning);
        const PhaseResult frozen = measure_phase(context, *connection, GetParam(), kPhaseDuration);
        for (const auto& [name, phase] : {std::pair("slow", slow), std::pair("frozen", frozen)}) {
            EXPECT_LE(1.0 * phase.write_p99 / baseline.write_p99, 1.25) << name;
            EXPECT_LE(phase.peak_undelivered_bytes, 256 * kKiB) << name;
        }
        EXPECT_LT(measure_phase(context, *connection, GetParam(), 5s).peak_undelivered_bytes, kKiB)
            << "only handshakes may remain";
    };
    EXPECT_EQ(run_seed(1, make_run_options({.steps = steps, .flush_age = 1s})).violation, std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(QueueDepths, SlowDriveTest, testing::Values(3, 12));

// Writes for 20 s, and calls `inject_fault` with the index of each second. Returns the problems of all those seconds.
std::string collect_problems_during_writes(const std::function<void(Script&, int)>& inject_fault) {
    std::string descriptions;
    const auto steps = [&](Script& script) {
        script.scenario.expect_recovery();
        RecordedConnection* connection = script.connect(0);
        for (int second = 0; second < 20; ++second) {
            inject_fault(script, second);
            for (int count = 0; count < 4; ++count) {
                script.submit_write(connection);
                script.wait_for(250ms);
            }
            const ArrayStatus status = script.scenario.get_status(1).value();
            for (const Problem& problem : assess_health(*status.config, status).problems) {
                if (problem.health != Health::kHealthy) descriptions += problem.description + "\n";
            }
        }
    };
    EXPECT_EQ(run_seed(1, make_run_options({.steps = steps})).violation, std::nullopt);
    return descriptions;
}

TEST(SlowDriveTest, StatusReportsADriveThatIsMostlyPaused) {
    const auto pause_drive = [](Script& script, int /*second*/) {
        script.injector.heal_after(script.injector.pause_drive(kSlowDrive, ClockMode::kRunning), 900ms);
    };
    EXPECT_THAT(collect_problems_during_writes(pause_drive), testing::HasSubstr("3 is slow, so writes avoid it"));
}

TEST(SlowDriveTest, StatusReportsASlowLogDeviceAlthoughHeartbeatsArePrompt) {
    const auto slow_down_device = [](Script& script, int /*second*/) {
        script.scenario.array.drives[kSlowDrive].device.latency = {.minimum = 50ms, .maximum = 50ms};
    };
    EXPECT_THAT(collect_problems_during_writes(slow_down_device), testing::HasSubstr("3 is slow, so writes avoid it"));
}

TEST(SlowDriveTest, StatusIgnoresOneShortPause) {
    const auto pause_drive_once = [](Script& script, int second) {
        if (second == 5)
            script.injector.heal_after(script.injector.pause_drive(kSlowDrive, ClockMode::kRunning), 800ms);
    };
    EXPECT_THAT(collect_problems_during_writes(pause_drive_once), testing::Not(testing::HasSubstr("is slow")));
}

}  // namespace
}  // namespace vdarray
