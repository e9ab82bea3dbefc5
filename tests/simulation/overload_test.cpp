#include <gtest/gtest.h>

#include "simulation/script.h"

namespace vdarray {
namespace {

// The hosts write faster than the shard flushes, so each write waits for longer than 300 ms.
std::optional<std::string> find_violation_under_overload(Duration request_timeout) {
    const auto steps = [](Script& script) {
        script.scenario.start_load();
        for (int count = 0; count < 20; ++count) {
            script.wait_for(1s);
            script.scenario.expect_progress();
        }
    };
    RunOptions options = make_run_options({.steps = steps, .flush_age = 1s, .has_hosts = true});
    options.edit_tunables = [=, configure = options.edit_tunables](Tunables& tunables) {
        configure(tunables);
        tunables.config.controller.write_buffer_size = 64 * kKiB;
        tunables.bucket_latency = {.minimum = 100ms, .maximum = 120ms};
        tunables.workload.host_count = 3;
        tunables.workload.queue_depth = 4;
        tunables.workload.large_probability = 0.5;
        tunables.workload.request_timeout = request_timeout;
    };
    return run_seed(1, options).violation;
}

TEST(OverloadTest, ThrottledHostsMakeProgress) { EXPECT_EQ(find_violation_under_overload(30s), std::nullopt); }

// The owner must drop the writes that their hosts have abandoned, or the retries time out behind them.
TEST(OverloadTest, HostsWithATimeoutBelowTheirLatencyMakeProgress) {
    EXPECT_EQ(find_violation_under_overload(300ms), std::nullopt);
}

TEST(OverloadTest, OnlyControllerWithAHungBackgroundThreadWritesBeyondItsWriteBuffer) {
    const auto steps = [](Script& script) {
        script.crash_controller(1);
        script.wait_for(3s);
        script.injector.pause_controller_thread(0, 1 + script.context.config.controller.worker_count);
        script.wait_for(7s);
        RecordedConnection* connection = script.connect(0);
        for (int count = 0; count < 40; ++count) script.write(connection);
        script.wait_for(2s);
        EXPECT_GE(script.scenario.get_status(0).value().shards[0].usage.unflushed_bytes, 40 * kMaxRecordPayload);
    };
    RunOptions options = make_run_options({.steps = steps, .log_size = 16 * kMiB});
    options.edit_tunables = [configure = options.edit_tunables](Tunables& tunables) {
        configure(tunables);
        tunables.config.controller.write_buffer_size = 256 * kKiB;
        tunables.config.drive.data_capacity = 64 * kMiB;
    };
    EXPECT_EQ(run_seed(1, options).violation, std::nullopt);
}

TEST(OverloadTest, ControllerWithAHungBackgroundThreadYieldsItsShards) {
    for (ControllerIndex controller = 0; controller < kControllerCount; ++controller) {
        const auto steps = [controller](Script& script) {
            script.scenario.start_load();
            script.injector.pause_controller_thread(controller, 1 + script.context.config.controller.worker_count);
            for (int count = 0; count < 20; ++count) {
                script.wait_for(1s);
                script.scenario.expect_progress();
            }
        };
        const DirectedSchedule schedule{.steps = steps, .shard_count = 2, .log_size = 512 * kKiB, .has_hosts = true};
        EXPECT_EQ(run_seed(1, make_run_options(schedule)).violation, std::nullopt) << "controller " << int{controller};
    }
}

}  // namespace
}  // namespace vdarray
