// Shards move between workers and controllers under checked load, with and without faults.
#include <gtest/gtest.h>

#include "format/object_keys.h"
#include "format/restore_point_manifest.h"
#include "simulation/random_faults.h"
#include "simulation/runner.h"

namespace vdarray {
namespace {

// Shards 0, 2, 4 and 6 belong to controller 0, and shards 0 and 4 start on its worker 0.
void configure_balancing(Tunables& tunables) {
    Config config = make_base_config(1);
    config.array.shard_count = 8;
    config.controller.worker_count = 2;
    config.controller.balance_threshold = 1;
    tunables.config = config;
    tunables.added_drive_group_count = 0;
    tunables.fault_scope = FaultScope::kWithinBudget;
    tunables.has_volume_churn = false;
    tunables.workload.think_time = 5ms;
    tunables.workload.uses_nvme = false;
}

void configure_multipath_balancing(Tunables& tunables) {
    configure_balancing(tunables);
    tunables.workload.uses_nvme = true;
}

using SeparationPredicate = bool (*)(const ShardStatus& first, const ShardStatus& second);

bool have_different_workers(const ShardStatus& first, const ShardStatus& second) {
    return first.worker != second.worker;
}
bool have_different_owners(const ShardStatus& first, const ShardStatus& second) { return first.owner != second.owner; }

// Empty if `is_separated` holds for shards 0 and 4.
const char* describe_separation(Scenario& scenario, SeparationPredicate is_separated) {
    const std::vector<ShardStatus> shards = scenario.get_status(0).value().shards;
    return shards[0].owner && shards[4].owner && is_separated(shards[0], shards[4])
               ? ""
               : "shards 0 and 4 have not been separated";
}

// Loads shards 0 and 4 until `is_separated` holds for them, or until `deadline`. Returns the time.
Duration run_until_moved(Scenario& scenario, SeparationPredicate is_separated, Duration deadline) {
    scenario.expect_recovery();
    for (const size_t shard : {0, 4}) scenario.get_permanent_workloads()[shard]->start();
    while (scenario.context.get_time() < deadline) {
        const std::vector<ShardStatus> shards = scenario.get_status(0).value().shards;
        if (shards[0].owner && shards[4].owner && is_separated(shards[0], shards[4])) break;
        scenario.context.wait_for(500us);
    }
    return scenario.context.get_time();
}

// The second run of a seed repeats the first until shortly before the move has completed.
void check_moves(const RunContext::TunablesEditor& configure, SeparationPredicate is_separated) {
    constexpr Duration kDeadline = 10s;
    for (uint64_t seed = 1; seed <= 25; ++seed) {
        Duration move_time{};
        const auto run_without_fault = [&](Scenario& scenario) {
            move_time = run_until_moved(scenario, is_separated, kDeadline);
            scenario.context.wait_for(200ms);
            scenario.read_back_volumes();
        };
        ASSERT_EQ(run_seed(seed, {run_without_fault, configure}).violation, std::nullopt) << "seed " << seed;
        ASSERT_LT(move_time, kDeadline) << "seed " << seed;

        const auto run_with_faults = [&](Scenario& scenario) {
            run_until_moved(scenario, is_separated, move_time - seed % 8 * 1ms);
            RandomFaults faults(scenario);
            for (int count = 0; count < 3; ++count) {
                faults.inject_fault(1500ms, /*must_heal=*/true);
                scenario.wait_for_events(scenario.context.random.generate_below(200));
            }
            scenario.context.wait_for(1500ms);
            scenario.injector.heal_all();
            scenario.expect_recovery();
            scenario.read_back_volumes();
        };
        EXPECT_EQ(run_seed(seed, {run_with_faults, configure}).violation, std::nullopt) << "seed " << seed;
    }
}

TEST(BalanceTest, BusyShardsSeparateAndFaultsDuringTheMoveAreHarmless) {
    check_moves(configure_balancing, have_different_workers);
}

TEST(BalanceTest, MultipathLoadChangesControllerAndFaultsDuringTheMoveAreHarmless) {
    check_moves(configure_multipath_balancing, have_different_owners);
}

TEST(BalanceTest, TakeoverKeepsBusyShardsOnSeparateWorkers) {
    const auto schedule = [](Scenario& scenario) {
        run_until_moved(scenario, have_different_workers, 10s);
        scenario.context.wait_for(2s);
        scenario.injector.crash_controller(0, CrashMode::kKill);
        std::vector<ShardStatus> shards;
        scenario.expect_within("takeover", 5s, [&] {
            shards = scenario.get_status(1).value().shards;
            return shards[0].owner == 1 && shards[4].owner == 1 ? "" : "controller 1 does not own shards 0 and 4";
        });
        EXPECT_TRUE(have_different_workers(shards[0], shards[4]));
    };
    const auto configure = [](Tunables& tunables) {
        configure_balancing(tunables);
        tunables.network.latency = tunables.disk_latency = {.minimum = 10us, .maximum = 50us};
    };
    EXPECT_EQ(run_seed(1, {schedule, configure}).violation, std::nullopt);
}

// A move would abandon the marker of the restore point, which here waits for the upload of its manifest.
void check_moves_wait_for_restore_point(const RunContext::TunablesEditor& configure, SeparationPredicate is_separated) {
    const auto schedule = [&](Scenario& scenario) {
        RunContext& context = scenario.context;
        scenario.expect_recovery();
        context.wait_for(5s);
        auto& denials = context.simulation.get_bucket().faults.denials;
        denials = {{.operation = ObjectOperation::kPut,
                    .prefix = get_restore_points_prefix(scenario.array_id),
                    .is_silent = true}};
        ASSERT_TRUE(context.try_run_task(scenario.admin.create_volume(), 10s));
        context.wait_for(300ms);
        const Duration deadline = context.get_time() + 4s;
        EXPECT_GE(run_until_moved(scenario, is_separated, deadline) / 1ms, deadline / 1ms);

        denials.clear();
        scenario.expect_within("balance", 2min, [&] { return describe_separation(scenario, is_separated); });
    };
    EXPECT_EQ(run_seed(1, {schedule, configure}).violation, std::nullopt);
}

TEST(BalanceTest, ShardKeepsItsWorkerUntilTheRestorePointIsPublished) {
    check_moves_wait_for_restore_point(configure_balancing, have_different_workers);
}

TEST(BalanceTest, ShardKeepsItsControllerUntilTheRestorePointIsPublished) {
    check_moves_wait_for_restore_point(configure_multipath_balancing, have_different_owners);
}

// A move would restart the hold, which here waits for the upload of its manifest.
void check_moves_wait_for_hold(const RunContext::TunablesEditor& configure, SeparationPredicate is_separated,
                               bool needs_failback) {
    const auto schedule = [&](Scenario& scenario) {
        RunContext& context = scenario.context;
        scenario.expect_recovery();
        auto& denials = context.simulation.get_bucket().faults.denials;
        denials = {
            {.operation = ObjectOperation::kPut, .prefix = get_holds_prefix(scenario.array_id), .is_silent = true}};
        TaskScope hold(context.client.executor);
        hold.spawn(scenario.admin.create_hold("backup"));
        context.wait_for(200ms);
        const Duration deadline = context.get_time() + 10s;
        EXPECT_GE(run_until_moved(scenario, is_separated, deadline) / 1ms, deadline / 1ms);

        denials.clear();
        EXPECT_TRUE(context.wait_until([&] { return hold.get_task_count() == 0; }, 30s));
        // The denial has also caused a hand-over, and a move between controllers waits for the failback.
        if (needs_failback) scenario.expect_recovery();
        scenario.expect_within("balance", 10s, [&] { return describe_separation(scenario, is_separated); });
    };
    EXPECT_EQ(run_seed(1, {schedule, configure}).violation, std::nullopt);
}

TEST(BalanceTest, ShardKeepsItsWorkerUntilItHasTakenAPendingHold) {
    check_moves_wait_for_hold(configure_balancing, have_different_workers, /*needs_failback=*/false);
}

TEST(BalanceTest, ShardKeepsItsControllerUntilItHasTakenAPendingHold) {
    check_moves_wait_for_hold(configure_multipath_balancing, have_different_owners, /*needs_failback=*/true);
}

}  // namespace
}  // namespace vdarray
