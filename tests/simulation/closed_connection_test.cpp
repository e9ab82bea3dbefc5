// The writes of a closed connection during a takeover.
#include <gtest/gtest.h>

#include "bench/nbd_client.h"
#include "simulation/script.h"

namespace vdarray {
namespace {

// With this many records, a background thread reads the headers.
void append_many_records(RunContext& context, const Volume& volume) {
    const ControllerNodeConfig& node = context.config.controllers[1];
    const auto client =
        context.try_run_task(connect_nbd(context.client.network, {node.host, node.nbd_port}, volume.name), 1s)
            .value()
            .value();
    size_t open_count = 80;
    for (size_t index = 0; index < open_count; ++index)
        client->submit({BlockOperation::kZero, 0, kBlockSize}, [&open_count](const BlockResult&) { --open_count; });
    ASSERT_TRUE(context.wait_until([&] { return open_count == 0; }, 60s));
}

TEST(ClosedConnectionTest, ARetryThatAwaitsTheHeaderReplayDoesNotOverwriteALaterWrite) {
    const auto steps = [](Script& script) {
        RecordedConnection* connection = script.connect(0, 1);
        append_many_records(script.context, connection->get_volume());
        script.injector.pause_controller(1, ClockMode::kRunning);
        script.start_write(connection);
        const Config::Controller& config = script.context.config.controller;
        std::vector<Script::FaultId> replay_pauses;
        replay_pauses.reserve(*config.background_thread_count);
        for (size_t index = 0; index < *config.background_thread_count; ++index)
            replay_pauses.push_back(script.injector.pause_controller_thread(0, 1 + config.worker_count + index));
        script.injector.heal(script.injector.crash_controller(1, CrashMode::kKill));
        script.wait_for(500ms);
        connection->disconnect();
        script.wait_for(10ms);
        connection->expire_writes();
        RecordedConnection* next_connection = script.connect(1, 1);
        ASSERT_EQ(next_connection->get_controller(), 1);
        script.start_write(next_connection);
        for (const Script::FaultId pause : replay_pauses) script.injector.heal(pause);
        script.wait_for(1s);
        script.read(next_connection);
    };
    EXPECT_EQ(run_seed(1, make_run_options({.steps = steps, .shard_count = 2, .log_size = 128 * kMiB})).violation,
              std::nullopt);
}

}  // namespace
}  // namespace vdarray
