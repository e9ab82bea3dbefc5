// Interrupts each administrative operation under load, at points from its start to its completion.
#include <gtest/gtest.h>

#include "catalog/snapshot_edits.h"
#include "catalog/volume_deletion.h"
#include "catalog/volume_edits.h"
#include "simulation/script.h"
#include "simulation/storage_checks.h"

namespace vdarray {
namespace {

// `volume` has data and clients, and is not one of the permanent workloads.
using AdminOperation = Task<> (*)(Scenario& scenario, VolumeWorkload& volume);

enum class Interruption { kLeaderCrash, kFollowerCrash, kDriveRestart, kQuorumLoss };

void interrupt_operation(Script& script, Interruption interruption) {
    if (interruption == Interruption::kDriveRestart) return script.restart_drives({0});
    if (interruption != Interruption::kQuorumLoss) {
        script.crash_controller(interruption == Interruption::kLeaderCrash ? 0 : 1);
        return;
    }
    constexpr Duration kOutageDuration = 3s;  // Long enough for the step in progress to time out.
    for (const size_t drive : {0, 1, 2, 3}) {
        script.injector.heal_after(script.injector.pause_drive(drive, ClockMode::kRunning), kOutageDuration);
    }
    script.wait_for(kOutageDuration);
}

void expect_both_controllers_to_accept_updates(Scenario& scenario) {
    const auto update = [](ControllerNode& node) { return node.update_catalog([](Catalog&) { return Status(); }); };
    for (SimulatedController& controller : scenario.array.controllers) {
        const auto result = scenario.context.try_run_task(controller.call(update), 10s).value();
        EXPECT_TRUE(result && result->ok()) << controller.get_host();
    }
}

// Returns false if `operation` completed within `event_count` events, and so before the interruption.
bool run_interrupted_operation(AdminOperation operation, Interruption interruption, uint64_t event_count) {
    bool was_interrupted = false;
    const auto steps = [&](Script& script) {
        Scenario& scenario = script.scenario;
        VolumeWorkload& volume = *script.context.try_run_task(scenario.admin.create_volume(), 10s).value();
        volume.start();
        scenario.start_load();
        script.wait_for(1s);

        scenario.start_burst();
        TaskScope scope(script.context.client.executor);
        const Future<> completion = start_task(scope, operation(scenario, volume));
        scenario.wait_for_events(event_count);
        was_interrupted = !completion.is_ready();
        interrupt_operation(script, interruption);
        scenario.expect_progress();  // A crashed controller is still down.
        EXPECT_TRUE(script.context.wait_until([&] { return completion.is_ready(); }, 10s));

        script.injector.heal_all();
        scenario.expect_recovery();
        scenario.expect_progress();
        expect_both_controllers_to_accept_updates(scenario);
        scenario.stop_load();
        expect_clean_storage(scenario);
    };
    RunOptions options = make_run_options({.steps = steps, .shard_count = 2, .flush_age = 500ms});
    options.edit_tunables = [configure = options.edit_tunables](Tunables& tunables) {
        configure(tunables);
        WorkloadOptions& workload = tunables.workload;
        workload.hot_size = 4 * kBlockSize;
        workload.host_count = kControllerCount;
        workload.queue_depth = 1;
        workload.burst_size = 4;
        workload.think_time = 100ms;
        workload.read_probability = 0.5;
    };
    EXPECT_EQ(run_seed(1, options).violation, std::nullopt);
    return was_interrupted;
}

// The stride grows, because the steps of an operation are densest at its start, and later events are mostly load.
void sweep_interruptions(AdminOperation operation) {
    using enum Interruption;
    for (const Interruption interruption : {kLeaderCrash, kFollowerCrash, kDriveRestart, kQuorumLoss}) {
        size_t run_count = 0;
        for (uint64_t event_count = 1;; event_count += kDriveGroupSize + event_count / 8, ++run_count) {
            SCOPED_TRACE(fmt::format("interruption {} after {} events", static_cast<int>(interruption), event_count));
            if (!run_interrupted_operation(operation, interruption, event_count) || testing::Test::HasFailure()) break;
        }
        ASSERT_GE(run_count, 10);
    }
}

TEST(AdminInterruptionTest, VolumeCreation) {
    sweep_interruptions([](Scenario& scenario, VolumeWorkload&) -> Task<> {
        VolumeWorkload* created = co_await scenario.admin.create_volume();
        co_await created->read_active_range(0);
    });
}

TEST(AdminInterruptionTest, VolumeResize) {
    sweep_interruptions([](Scenario& scenario, VolumeWorkload& volume) -> Task<> {
        co_await scenario.admin.grow_volume(volume);
        co_await volume.read_active_range(0);
    });
}

TEST(AdminInterruptionTest, VolumeDeletion) {
    sweep_interruptions(
        [](Scenario& scenario, VolumeWorkload& volume) { return scenario.admin.delete_volume(volume); });
}

Task<> take_and_delete_snapshot(Scenario& scenario, VolumeWorkload& workload) {
    const VolumeId volume = workload.get_record().volume.id;
    VolumeAdmin& admin = scenario.admin;
    co_await admin.update_catalog([volume](Catalog& catalog) {
        if (find_requested_snapshot(catalog, volume, "s") != nullptr) return Status();
        return request_snapshot(catalog, "s", list_volume_ids(catalog), /*time_ms=*/0);
    });
    while ((co_await admin.read_catalog())->find_snapshot(volume, "s") == nullptr) co_await sleep_for(5ms);
    co_await admin.update_catalog([volume](Catalog& catalog) {
        return catalog.find_snapshot(volume, "s") == nullptr ? Status() : delete_snapshot(catalog, "s");
    });
    while ((co_await admin.read_catalog())->snapshots.get_member_count() > 0) co_await sleep_for(5ms);
}

TEST(AdminInterruptionTest, SnapshotCreationAndDeletion) { sweep_interruptions(take_and_delete_snapshot); }

TEST(AdminInterruptionTest, NewLeaderContinuesTheRecoveryPeriodOfADeletedVolume) {
    const auto steps = [](Script& script) {
        VolumeAdmin& admin = script.scenario.admin;
        const auto delete_almost_a_day_ago = [](Catalog& catalog) {
            RETURN_IF_ERROR(create_volumes(catalog, {"deleted"}, kMiB, /*volume_group=*/""));
            delete_volume(catalog, catalog.find_volume("deleted")->id, /*time_ms=*/0);
            catalog.recoverable_volumes.back().age_minutes = kRecoveryPeriod.count() - 1;
            return Status();
        };
        const auto read_catalog = [&] { return script.context.try_run_task(admin.read_catalog(), 10s).value(); };
        const size_t dataset_count = read_catalog()->list_datasets().size();
        ASSERT_TRUE(script.context.try_run_task(admin.update_catalog(delete_almost_a_day_ago), 10s));
        script.wait_for(70s);
        script.crash_controller(0);
        script.wait_for(50s);
        EXPECT_EQ(read_catalog()->recoverable_volumes.size(), 1);
        script.wait_for(20s);
        EXPECT_EQ(read_catalog()->list_datasets().size(), dataset_count);
        EXPECT_FALSE(read_catalog()->can_reclaim_space());
    };
    EXPECT_EQ(run_seed(1, make_run_options({.steps = steps})).violation, std::nullopt);
}

// Ends when one controller serves every shard. That is the drained one if its peer crashes.
Task<> drain_controller(Scenario& scenario, ControllerIndex drained) {
    scenario.injector.drain_controller(drained);
    for (ControllerIndex index = 0;; index = 1 - index) {
        co_await sleep_for(5ms);
        const std::optional<ArrayStatus> status =
            co_await scenario.array.controllers[index].call([](ControllerNode& node) { return node.get_status(); });
        const auto is_served = [index](const ShardStatus& shard) { return shard.owner == index; };
        if (status && !status->shards.empty() && std::ranges::all_of(status->shards, is_served)) co_return;
    }
}

TEST(AdminInterruptionTest, LeaderDrain) {
    sweep_interruptions([](Scenario& scenario, VolumeWorkload&) { return drain_controller(scenario, 0); });
}

TEST(AdminInterruptionTest, FollowerDrain) {
    sweep_interruptions([](Scenario& scenario, VolumeWorkload&) { return drain_controller(scenario, 1); });
}

TEST(AdminInterruptionTest, DriveReplacement) {
    sweep_interruptions([](Scenario& scenario, VolumeWorkload&) -> Task<> {
        const auto fault = scenario.injector.crash_drive(0, CrashMode::kKill, LogDamage::kBlank);
        scenario.array.drives[0].directory.files.clear();
        scenario.injector.heal(fault);
        while (!scenario.budget.list_failed_drives().empty()) co_await sleep_for(5ms);
    });
}

}  // namespace
}  // namespace vdarray
