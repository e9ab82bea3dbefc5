// Catalog reads and updates are linearizable through both controllers, including updates that fail.
#include <gtest/gtest.h>

#include "bench/nvme_host.h"
#include "frontend/nvme/host_setup.h"
#include "simulation/script.h"

namespace vdarray {
namespace {

Task<Result<CatalogSnapshot>> read_catalog(ControllerNode& node) { return node.read_catalog(); }

Task<Result<CatalogSnapshot>> increment_hold_id(ControllerNode& node) {
    return node.update_catalog([](Catalog& catalog) {
        ++catalog.next_hold_id;
        return Status();
    });
}

Result<CatalogSnapshot> call_controller(Script& script, ControllerIndex index, auto function) {
    return script.context.try_run_task(script.scenario.array.controllers[index].call(function, 20s), 30s)
        .value()
        .value();
}

HoldId read_hold_id(Script& script) {
    for (int attempt = 0; attempt < 10; ++attempt) {
        if (const auto catalog = call_controller(script, 0, read_catalog); catalog.ok())
            return (*catalog)->next_hold_id;
    }
    throw std::runtime_error("10 reads of the catalog failed");
}

TEST(CatalogOrderTest, FailedUpdateTakesEffectBeforeTheNextReadOrNever) {
    for (const ControllerIndex controller : {0, 1}) {
        const auto steps = [controller](Script& script) {
            script.set_log_latency(200ms);
            TaskScope scope(script.context.client.executor);
            const auto update =
                start_task(scope, script.scenario.array.controllers[controller].call(increment_hold_id, 20s));
            script.wait_for(50ms);
            for (const size_t drive : {0, 1, 2, 3}) script.injector.pause_drive(drive, ClockMode::kRunning);
            ASSERT_TRUE(script.context.wait_until([&] { return update.is_ready(); }, 20s));
            script.injector.heal_all();
            const HoldId first_id = read_hold_id(script);
            script.wait_for(5s);
            EXPECT_EQ(read_hold_id(script), first_id);
            script.set_log_latency(1ms);
        };
        EXPECT_EQ(run_seed(1, make_run_options({.steps = steps})).violation, std::nullopt);
    }
}

Task<> update_continuously(SimulatedController& controller) {
    while (true) co_await controller.call(increment_hold_id, 20s);
}

TEST(CatalogOrderTest, FollowerUpdatesSucceedWhileTheLeaderUpdatesContinuously) {
    const auto steps = [](Script& script) {
        TaskScope scope(script.context.client.executor);
        for (int index = 0; index < 4; ++index) scope.spawn(update_continuously(script.scenario.array.controllers[0]));
        for (int index = 0; index < 20; ++index)
            ASSERT_EQ(call_controller(script, 1, increment_hold_id).status(), Status());
    };
    EXPECT_EQ(run_seed(1, make_run_options({.steps = steps})).violation, std::nullopt);
}

TEST(CatalogOrderTest, NvmeHandshakeWaitsForNoCommitOnSlowLogDevices) {
    const auto steps = [](Script& script) {
        constexpr Duration kLogLatency = 400ms;
        RunContext& context = script.context;
        const VolumeId volume = script.scenario.get_permanent_workloads().front()->get_record().volume.id;
        script.set_log_latency(kLogLatency);
        TaskScope scope(context.client.executor);
        scope.spawn(update_continuously(script.scenario.array.controllers[0]));
        for (const ControllerNodeConfig& node : context.config.controllers) {
            script.wait_for(1s);
            NvmeHost host(
                context.client.network,
                {{node.host, node.nvme_port}, get_subsystem_nqn(context.config.array.name), "nqn.2027-01.test:host"});
            const auto client = context.try_run_task(host.open_namespace(volume), kLogLatency);
            EXPECT_TRUE(client && client->ok()) << node.name;
        }
        script.set_log_latency(1ms);
    };
    RunOptions options = make_run_options({.steps = steps});
    options.edit_tunables = [edit_tunables = options.edit_tunables](Tunables& tunables) {
        edit_tunables(tunables);
        tunables.workload.uses_nvme = true;
    };
    EXPECT_EQ(run_seed(1, options).violation, std::nullopt);
}

TEST(CatalogOrderTest, LockOfAPausedFollowerExpiresBeforeALongFailureTimeout) {
    const auto steps = [](Script& script) {
        script.set_log_latency(200ms);
        TaskScope scope(script.context.client.executor);
        auto& controllers = script.scenario.array.controllers;
        const auto leader_update = start_task(scope, controllers[0].call(increment_hold_id, 20s));
        script.wait_for(50ms);
        const auto follower_update = start_task(scope, controllers[1].call(increment_hold_id, 20s));
        script.wait_for(50ms);
        script.injector.pause_controller(1, ClockMode::kRunning);  // Its lock request waits for the leader's commit.
        ASSERT_TRUE(script.context.wait_until([&] { return leader_update.is_ready(); }, 20s));
        script.set_log_latency(1ms);
        EXPECT_EQ(call_controller(script, 0, increment_hold_id).status(), Status());
        EXPECT_FALSE(follower_update.is_ready());
    };
    RunOptions options = make_run_options({.steps = steps});
    options.edit_tunables = [edit_tunables = options.edit_tunables](Tunables& tunables) {
        edit_tunables(tunables);
        tunables.config.array.failure_timeout = 30s;
    };
    EXPECT_EQ(run_seed(1, options).violation, std::nullopt);
}

Task<Status> enforce_first_catalog(ControllerNode& node) {
    while (!node.get_cached_catalog()) co_await sleep_for(1us);
    co_return co_await node.enforce_catalog({0});
}

TEST(CatalogOrderTest, StartingFollowerEnforcesItsFirstCatalog) {
    const auto steps = [](Script& script) {
        script.injector.heal(script.crash_controller(1));
        auto call = script.scenario.array.controllers[1].call(enforce_first_catalog, 20s);
        EXPECT_EQ(script.context.try_run_task(std::move(call), 30s).value(), Status());
    };
    EXPECT_EQ(run_seed(1, make_run_options({.steps = steps})).violation, std::nullopt);
}

}  // namespace
}  // namespace vdarray
