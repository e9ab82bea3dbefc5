#include <gtest/gtest.h>

#include "bench/nbd_client.h"
#include "catalog/snapshot_edits.h"
#include "simulation/snapshot_recovery.h"
#include "simulation/snapshot_schedules.h"
#include "simulation/snapshot_workload.h"

namespace vdarray {
namespace {

void expect_seeds_pass(const RunOptions& options, uint64_t seed_count) {
    for (uint64_t seed = 1; seed <= seed_count; ++seed) {
        EXPECT_EQ(run_seed(seed, options).violation, std::nullopt) << "seed " << seed;
    }
}

Task<BlockResult> execute_request(BlockClient& client, BlockRequest request) {
    co_return co_await client.execute(std::move(request));
}

// Replay: vdarray_simulator --schedule FindNewerVersionInBase --log info --seed N
TEST(SnapshotFaultTest, SnapshotsStayConsistentAndUnchangedUnderRandomFaults) {
    expect_seeds_pass(make_random_snapshot_options(), 30);
}

// Replay: vdarray_simulator --snapshots NAME --log info --seed N
TEST(SnapshotFaultTest, SnapshotsSurviveKeyRotationAndEachRecovery) {
    for (const auto& [name, options] : list_snapshot_recovery_options()) {
        SCOPED_TRACE(name);
        expect_seeds_pass(options, 8);
    }
}

TEST(SnapshotFaultTest, BarrierDoesNotWaitForAConfirmationOfTheView) {
    const auto steps = [](Script& script) {
        RunContext& context = script.context;
        SnapshotWorkload workload(script.scenario);
        for (const DriveNodeConfig& drive : context.config.drives)
            context.network.set_extra_delay(context.config.controllers[0].host, drive.host, 20ms);
        ASSERT_EQ(context.try_run_task(workload.take_snapshot(workload.list_volumes(), 0), 10s), true);
        // Each attempt has its own generation.
        EXPECT_EQ(script.scenario.array.get_catalog()->snapshots.get_entries().at(0).generation, 1);
    };
    expect_seeds_pass(make_run_options({.steps = steps, .shard_count = 2}), 2);
}

TEST(SnapshotFaultTest, CloseCancelsAWriteThatWaitsForTheCatalogOfItsClone) {
    const auto steps = [](Script& script) {
        RunContext& context = script.context;
        SnapshotWorkload workload(script.scenario);
        ASSERT_EQ(context.try_run_task(workload.take_snapshot({"chain1"}, 0), 10s), true);
        workload.stop_random_operations();
        const auto [snapshot, image] = *workload.get_snapshots().begin();
        ASSERT_EQ(script.scenario.array.get_catalog()->find_snapshot(snapshot)->shard, 1);
        const Script::FaultId pause = script.injector.pause_controller_thread(1, 0);
        const auto create_clone = [&](ControllerNode& node) {
            return node.update_catalog([&](Catalog& catalog) { return clone_snapshot(catalog, snapshot, "clone"); });
        };
        ASSERT_TRUE(context.try_run_task(script.scenario.array.controllers[0].call(create_clone), 1s).value()->ok());
        const auto connect_to_clone = [&] {
            const ControllerNodeConfig& node = context.config.controllers[0];
            return context.try_run_task(connect_nbd(context.client.network, {node.host, node.nbd_port}, "clone"), 1s)
                .value()
                .value();
        };
        std::unique_ptr<BlockClient> client = connect_to_clone();
        const Buffer data = Buffer::copy_from(Bytes(kBlockSize, 1));
        ASSERT_FALSE(
            context.try_run_task(execute_request(*client, {BlockOperation::kWrite, 0, kBlockSize, data}), 20ms));
        client = connect_to_clone();
        script.wait_for(100ms);
        script.injector.heal(pause);
        script.wait_for(100ms);
        const Buffer contents =
            context.try_run_task(execute_request(*client, {.length = WriteChain::kVolumeSize}), 1s).value().value();
        EXPECT_TRUE(std::ranges::equal(contents, image));
    };
    expect_seeds_pass(make_run_options({.steps = steps, .shard_count = 2}), 2);
}

TEST(SnapshotFaultTest, BarrierSucceedsOverSlowLink) {
    for (const Duration delay : {3ms, 15ms})
        expect_seeds_pass(make_run_options(make_delayed_barrier_schedule(delay)), 2);
}

TEST(SnapshotFaultTest, WritesAfterLossOfMarkerReachClonesAndNoSnapshot) {
    expect_seeds_pass(make_run_options(make_lost_marker_schedule()), 4);
}

TEST(SnapshotFaultTest, WritesResumeWhenLeaderPausesDuringBarrier) {
    Duration max_write_delay{};
    expect_seeds_pass(make_run_options(make_interrupted_barrier_schedule(max_write_delay)), 30);
    EXPECT_GT(max_write_delay, 5ms) << "no seed pauses the leader while writes are held";
    EXPECT_LT(max_write_delay, 20ms);
}

}  // namespace
}  // namespace vdarray
