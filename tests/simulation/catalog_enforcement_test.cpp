// A change of the catalog while one controller lacks it. Controller 0 leads, and controller 1 owns shard 1.
#include <gtest/gtest.h>

#include "bench/nbd_client.h"
#include "catalog/persistent_reservation_edits.h"
#include "catalog/snapshot_edits.h"
#include "catalog/volume_deletion.h"
#include "catalog/volume_edits.h"
#include "simulation/script.h"

namespace vdarray {
namespace {

constexpr size_t kControlThread = 0;
constexpr size_t kFirstWorkerThread = 1;
constexpr Duration kCatalogDelay = 200ms;  // Below array.failure_timeout.

void run_steps(std::function<void(Script&)> steps) {
    EXPECT_EQ(run_seed(1, make_run_options({.steps = std::move(steps), .shard_count = 2})).violation, std::nullopt);
}

CatalogSnapshot update_catalog(Script& script, const CatalogUpdate& update, ControllerIndex controller = 0) {
    const auto call = [&](ControllerNode& node) { return node.update_catalog(update); };
    return script.context.try_run_task(script.scenario.array.controllers[controller].call(call), 1s)
        .value()
        .value()
        .value();
}

Volume create_volume_in_shard(Script& script, ShardId shard) {
    const CatalogSnapshot catalog = update_catalog(
        script, [](Catalog& edited) { return create_volumes(edited, {"first", "second"}, kMiB, /*volume_group=*/""); });
    script.wait_for(kCatalogDelay);
    return *catalog->find_volume(catalog->find_volume("first")->shard == shard ? "first" : "second");
}

std::unique_ptr<BlockClient> connect_to_leader(Script& script, const std::string& name) {
    const ControllerNodeConfig& node = script.context.config.controllers[0];
    return script.context.try_run_task(connect_nbd(script.context.client.network, {node.host, node.nbd_port}, name), 1s)
        .value()
        .value();
}

BlockRequest make_write_request() {
    return {BlockOperation::kWrite, 0, kBlockSize, Buffer::copy_from(Bytes(kBlockSize, 1))};
}

Task<Status> enforce_on_controllers(ControllerNode& node) { return node.enforce_catalog_on_controllers(); }

TEST(CatalogEnforcementTest, EnforcementWaitsForEachThreadOfTheOtherController) {
    for (const auto& [controller, paused_thread] :
         {std::pair(0, kControlThread), std::pair(0, kFirstWorkerThread), std::pair(1, kFirstWorkerThread)}) {
        run_steps([controller = controller, paused_thread = paused_thread](Script& script) {
            const Script::FaultId pause = script.injector.pause_controller_thread(1 - controller, paused_thread);
            update_catalog(
                script, [](Catalog& catalog) { return create_volumes(catalog, {"data"}, kMiB, ""); }, controller);
            TaskScope scope(script.context.client.executor);
            const auto enforcement =
                start_task(scope, script.scenario.array.controllers[controller].call(enforce_on_controllers, 20s));
            script.wait_for(kCatalogDelay);
            EXPECT_FALSE(enforcement.is_ready());
            script.injector.heal(pause);
            EXPECT_TRUE(script.context.wait_until([&] { return enforcement.is_ready(); }, kCatalogDelay));
        });
    }
}

TEST(CatalogEnforcementTest, EnforcementSucceedsOnceASilentFollowerIsDeposed) {
    run_steps([](Script& script) {
        script.injector.pause_controller(1, ClockMode::kRunning);
        update_catalog(script, [](Catalog& catalog) { return create_volumes(catalog, {"data"}, kMiB, ""); });
        auto enforcement = script.scenario.array.controllers[0].call(enforce_on_controllers, 20s);
        EXPECT_EQ(script.context.try_run_task(std::move(enforcement), 20s).value(), Status());
    });
}

TEST(CatalogEnforcementTest, UndoSnapshotWaitsUntilTheOwnerHasTheRollback) {
    run_steps([](Script& script) {
        const Volume volume = create_volume_in_shard(script, 1);
        const auto wait_for_snapshot = [&](const std::string& name, Duration timeout) {
            return script.context.wait_until(
                [&] { return script.scenario.array.get_catalog()->find_snapshot(volume.id, name) != nullptr; },
                timeout);
        };
        update_catalog(script, [&](Catalog& catalog) { return request_snapshot(catalog, "old", {volume.id}, 0); });
        ASSERT_TRUE(wait_for_snapshot("old", 5s));
        script.wait_for(kCatalogDelay);

        const Script::FaultId pause = script.injector.pause_controller_thread(1, kControlThread);
        update_catalog(script,
                       [&](Catalog& catalog) { return roll_back_volumes(catalog, {volume.name + "@old"}, "undo", 0); });
        EXPECT_FALSE(wait_for_snapshot("undo", kCatalogDelay));
        script.injector.heal(pause);
        EXPECT_TRUE(wait_for_snapshot("undo", 5s));
    });
}

TEST(CatalogEnforcementTest, RequestsWaitUntilTheOwnerHasTheUndeletion) {
    run_steps([](Script& script) {
        const Volume volume = create_volume_in_shard(script, 1);
        update_catalog(script, [&](Catalog& catalog) {
            delete_volume(catalog, volume.id, 0);
            return Status();
        });
        script.wait_for(kCatalogDelay);

        const Script::FaultId pause = script.injector.pause_controller_thread(1, kControlThread);
        update_catalog(script,
                       [&](Catalog& catalog) { return undelete_volume(catalog, volume.name, volume.id, volume.name); });
        const std::unique_ptr<BlockClient> client = connect_to_leader(script, volume.name);
        std::vector<Status> statuses;
        for (const BlockRequest& request : {make_write_request(), BlockRequest{.length = kBlockSize}})
            client->submit(request, [&](const BlockResult& result) { statuses.push_back(result.status()); });
        script.wait_for(kCatalogDelay);
        script.injector.heal(pause);
        script.wait_for(kCatalogDelay);
        EXPECT_EQ(statuses, std::vector<Status>(2));
    });
}

TEST(CatalogEnforcementTest, IsolatedControllerSendsNoReservationConflict) {
    run_steps([](Script& script) {
        const Volume volume = create_volume_in_shard(script, 0);
        update_catalog(script, [&](Catalog& catalog) {
            const Registrant holder = make_registrant("nqn.2027-01.test:holder", {});
            catalog.persistent_reservations[volume.id] = {
                .type = ReservationType::kWriteExclusive, .holder = holder.id, .registrants = {holder}};
            return Status();
        });
        const std::unique_ptr<BlockClient> client = connect_to_leader(script, volume.name);
        const auto execute_write = [&] {
            std::optional<Status> status;
            client->submit(make_write_request(), [&](const BlockResult& result) { status = result.status(); });
            script.context.wait_until([&] { return status.has_value(); }, 20s);
            return status.value();
        };
        const Status conflict = execute_write();
        ASSERT_FALSE(conflict.ok() || absl::IsUnavailable(conflict));

        script.partition(0, {0, 1, 2, 3, 4, 5, 6});
        script.partition_controllers();
        EXPECT_EQ(execute_write().code(), StatusCode::kUnavailable);  // The connection ends without a reply.
    });
}

}  // namespace
}  // namespace vdarray
