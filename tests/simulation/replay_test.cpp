// The division of a controller's memory and flush capacity after a takeover.
#include <gtest/gtest.h>

#include "simulation/script.h"

namespace vdarray {
namespace {

constexpr uint64_t kWriteBufferSize = 2 * kMiB;
constexpr ShardId kInheritedShard = 0;
constexpr ShardId kSurvivorShard = 1;

ShardStatus get_shard_status(Script& script, ShardId shard) {
    const auto get_status = [](ControllerNode& node) { return node.get_status(); };
    auto call = script.scenario.array.controllers[1].call(get_status);
    return script.context.try_run_task(std::move(call), 2s).value().value().shards.at(shard);
}

// Returns once the survivor has indexed at least `size` recovered bytes. The bucket is then unreachable.
void take_over_backlog(Script& script, uint64_t size) {
    RecordedConnection* connection = script.connect(0, kInheritedShard);
    script.set_bucket_reachable(false);
    while (get_shard_status(script, kInheritedShard).usage.unflushed_bytes < size) script.write(connection);
    script.crash_controller(0);
    script.read(script.connect(1, kInheritedShard));
}

double sum_log_read_bytes(Script& script) {
    double size = 0;
    for (const SimulatedDrive& drive : script.scenario.array.drives)
        size += drive.get_process().get_metrics().get_counter("drive_log_read_bytes_total", "").Value();
    return size;
}

void run_steps(std::function<void(Script&)> steps) {
    RunOptions options = make_run_options({.steps = std::move(steps), .shard_count = 2, .log_size = 16 * kMiB});
    options.edit_tunables = [edit = options.edit_tunables](Tunables& tunables) {
        edit(tunables);
        tunables.config.controller.write_buffer_size = kWriteBufferSize;
        tunables.config.controller.worker_count = 2;
        tunables.config.controller.reserve_failover_workers = true;
        make_flush_wait_for_bucket(tunables);
        tunables.config.store.strip_size = 16 * kKiB;
    };
    EXPECT_EQ(run_seed(1, options).violation, std::nullopt);
}

TEST(Replay, BorrowsTheWriteBufferOfTheOtherWorkers) {
    run_steps([](Script& script) {
        take_over_backlog(script, 1.25 * kWriteBufferSize);
        script.wait_for(2s);
        EXPECT_EQ(get_shard_status(script, kInheritedShard).replay_remaining_bytes, 0U);
    });
}

TEST(Replay, AsksNoFurtherDrivesWhileAllQueuesAreLong) {
    run_steps([](Script& script) {
        take_over_backlog(script, 4 * kWriteBufferSize);
        script.wait_for(2s);
        const double initial_bytes = sum_log_read_bytes(script);
        script.set_log_latency(400ms);
        script.set_bucket_reachable(true);
        for (int count = 0; sum_log_read_bytes(script) == initial_bytes; ++count) {
            ASSERT_LT(count, 1000) << "the replay has not continued after 10 s";
            script.wait_for(10ms);
        }
        script.wait_for(150ms);
        const double requested_bytes = sum_log_read_bytes(script);
        script.wait_for(200ms);
        EXPECT_EQ(sum_log_read_bytes(script), requested_bytes);
        script.set_log_latency(100us);
    });
}

TEST(Replay, PrecedesTheFlushOfNewerWritesWithoutThrottlingThem) {
    run_steps([](Script& script) {
        take_over_backlog(script, 4 * kWriteBufferSize);
        RecordedConnection* connection = script.connect(1, kSurvivorShard);
        script.context.simulation.get_bucket().latency = {.minimum = 200ms, .maximum = 300ms};
        script.set_bucket_reachable(true);
        uint64_t peak_deferred_bytes = 0;
        for (int count = 0; get_shard_status(script, kInheritedShard).replay_remaining_bytes > 0; ++count) {
            ASSERT_LT(count, 200) << "the replay has not ended after 10 s";
            script.write(connection);
            script.wait_for(50ms);
            const ShardStatus status = get_shard_status(script, kSurvivorShard);
            ASSERT_EQ(status.backpressure, 0);
            peak_deferred_bytes = std::max(peak_deferred_bytes, status.usage.deferred_bytes);
        }
        EXPECT_GT(peak_deferred_bytes, 4 * kMaxRecordPayload);
        script.wait_for(10s);
        EXPECT_LT(get_shard_status(script, kSurvivorShard).usage.unflushed_bytes, 4 * kMaxRecordPayload);
    });
}

}  // namespace
}  // namespace vdarray
