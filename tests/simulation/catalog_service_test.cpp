// What the leader's services do with deleted volumes, locks, snapshots and faulty edits.
#include <gtest/gtest.h>

#include "bench/nbd_client.h"
#include "bench/nvme_host.h"
#include "catalog/catalog_edits.h"
#include "catalog/snapshot_edits.h"
#include "catalog/snapshot_locks.h"
#include "catalog/volume_deletion.h"
#include "catalog/volume_edits.h"
#include "controller/pool_status.h"
#include "frontend/nvme/host_setup.h"
#include "simulation/restore_checks.h"
#include "simulation/restore_point_schedules.h"
#include "simulation/script.h"
#include "support/test_data.h"

namespace vdarray {
namespace {

constexpr uint64_t kDayMs = 24h / 1ms;

void expect_no_violation(const DirectedSchedule& schedule) {
    EXPECT_EQ(run_seed(1, make_run_options(schedule)).violation, std::nullopt);
}

CatalogSnapshot read_catalog(Script& script) {
    return script.context.try_run_task(script.scenario.admin.read_catalog(), 20s).value();
}

CatalogSnapshot update_catalog(Script& script, CatalogUpdate update) {
    return script.context.try_run_task(script.scenario.admin.update_catalog(std::move(update)), 20s).value();
}

VolumeId create_volume(Script& script, const std::string& name) {
    const auto update = [name](Catalog& catalog) { return create_volumes(catalog, {name}, 64 * kMiB, ""); };
    return update_catalog(script, update)->find_volume(name)->id;
}

void delete_volume(Script& script, VolumeId id) {
    update_catalog(script, [id](Catalog& catalog) {
        delete_volume(catalog, id, /*time_ms=*/0);
        return Status();
    });
}

void take_snapshot(Script& script, const std::string& name, VolumeId id) {
    update_catalog(script, [=](Catalog& catalog) { return request_snapshot(catalog, name, {id}, /*time_ms=*/0); });
    ASSERT_TRUE(script.context.wait_until(
        [&] { return script.scenario.array.get_catalog()->find_snapshot(id, name) != nullptr; }, 10s));
}

Task<BlockResult> execute_request(BlockClient& client, BlockRequest request) {
    co_return co_await client.execute(std::move(request));
}

std::unique_ptr<BlockClient> connect_client(Script& script, const std::string& name) {
    RunContext& context = script.context;
    const ControllerNodeConfig& node = context.config.controllers[0];
    return context.try_run_task(connect_nbd(context.client.network, {node.host, node.nbd_port}, name), 5s)
        .value()
        .value();
}

// Throws if the write gets no reply.
bool try_write_random_data(Script& script, BlockClient& client, uint64_t offset) {
    const BlockRequest write{BlockOperation::kWrite, offset, kMaxRecordPayload,
                             make_random_buffer(kMaxRecordPayload, offset + 1)};
    return script.context.try_run_task(execute_request(client, write), 30s).value().ok();
}

void write_random_data(Script& script, const std::string& name, uint64_t begin, uint64_t end) {
    const std::unique_ptr<BlockClient> client = connect_client(script, name);
    for (uint64_t offset = begin; offset < end; offset += kMaxRecordPayload) {
        ASSERT_TRUE(try_write_random_data(script, *client, offset)) << "offset=" << offset;
        script.wait_for(50ms);
    }
    script.wait_for(10s);
}

PoolSpace get_pool_space(Script& script) {
    return make_pool_space(script.context.config, script.scenario.get_status(0).value());
}

void set_data_capacity(Script& script, uint64_t capacity_bytes, std::optional<uint64_t> refill_rate = {}) {
    const std::vector<Script::FaultId> faults = script.cut_power();
    for (SimulatedDrive& drive : script.scenario.array.drives) {
        drive.own_config = script.context.config;
        drive.own_config->drive.data_capacity = capacity_bytes;
        if (refill_rate)
            drive.own_config->drive.refill_min_rate = drive.own_config->drive.refill_max_rate = *refill_rate;
    }
    for (const Script::FaultId fault : faults) script.injector.heal(fault);
    script.wait_for(20s);
}

TEST(DeletionServiceTest, LowerCapacityOfAllDrivesPurgesNoVolume) {
    const auto steps = [](Script& script) {
        set_data_capacity(script, 64 * kMiB);
        const VolumeId id = create_volume(script, "deleted");
        write_random_data(script, "deleted", 0, 9 * kMiB);
        delete_volume(script, id);
        script.wait_for(1s);
        set_data_capacity(script, 2 * kMiB);
        EXPECT_TRUE(is_pool_full(get_pool_space(script)));
        set_data_capacity(script, 64 * kMiB);
        EXPECT_EQ(read_catalog(script)->recoverable_volumes.size(), 1);
    };
    expect_no_violation({.steps = steps, .flush_age = 200ms});
}

// The volume should remain. See journal/lowered-capacity-purged-deleted-volumes.md.
TEST(DeletionServiceTest, ExpectedFailureLowerCapacityPurgesNoVolumeBeforeFinalization) {
    const auto steps = [](Script& script) {
        set_data_capacity(script, 64 * kMiB);
        const VolumeId id = create_volume(script, "deleted");
        write_random_data(script, "deleted", 0, 9 * kMiB);
        delete_volume(script, id);
        script.wait_for(1s);
        update_catalog(script, [](Catalog& catalog) {
            catalog.drive_capacity_bytes = 0;  // As in kFirstFeatureVersion.
            return Status();
        });
        set_data_capacity(script, 2 * kMiB);
        set_data_capacity(script, 64 * kMiB);
        EXPECT_EQ(read_catalog(script)->recoverable_volumes.size(), 0);
    };
    expect_no_violation({.steps = steps, .flush_age = 200ms});
}

TEST(DeletionServiceTest, GrowthPurgesOnlyTheOldestVolumeIfItsSnapshotHasEnoughData) {
    const auto steps = [](Script& script) {
        set_data_capacity(script, 8 * kMiB);
        const VolumeId older_id = create_volume(script, "older");
        const VolumeId newer_id = create_volume(script, "newer");
        create_volume(script, "growing");
        take_snapshot(script, "empty", older_id);
        write_random_data(script, "older", 0, 12 * kMiB);
        update_catalog(script, [](Catalog& catalog) { return roll_back_volumes(catalog, {"older@empty"}, "undo", 0); });
        write_random_data(script, "newer", 0, kMiB);
        for (const VolumeId id : {older_id, newer_id}) delete_volume(script, id);
        write_random_data(script, "growing", 0, 19 * kMiB);
        write_random_data(script, "growing", 0, 19 * kMiB);
        EXPECT_EQ(read_catalog(script)->recoverable_volumes.size(), 2) << "after overwrites at 81% fill";
        write_random_data(script, "growing", 19 * kMiB, 22 * kMiB);
        const CatalogSnapshot catalog = read_catalog(script);
        ASSERT_EQ(catalog->recoverable_volumes.size(), 1);
        EXPECT_EQ(catalog->recoverable_volumes.front().volume.id, newer_id);
    };
    expect_no_violation({.steps = steps, .flush_age = 200ms});
}

TEST(DeletionServiceTest, FullArrayRefusesWritesAndKeepsALockedVolume) {
    const auto steps = [](Script& script) {
        set_data_capacity(script, 2 * kMiB);
        const VolumeId id = create_volume(script, "deleted");
        create_volume(script, "growing");
        write_random_data(script, "deleted", 0, 4 * kMiB);
        take_snapshot(script, "s", id);
        const uint64_t time_ms = script.context.client.executor.get_unix_time_ms();
        update_catalog(script, [=](Catalog& catalog) {
            const Generation generation = catalog.find_snapshot(id, "s")->generation;
            delete_volume(catalog, id, time_ms);
            return lock_snapshot(catalog, generation, time_ms, /*lock_seconds=*/3600);
        });
        const std::unique_ptr<BlockClient> client = connect_client(script, "growing");
        uint64_t offset = 0;
        for (; offset < 8 * kMiB && try_write_random_data(script, *client, offset); offset += kMaxRecordPayload)
            script.wait_for(1s);
        EXPECT_LT(offset, 8 * kMiB);
        script.wait_for(10s);
        EXPECT_EQ(read_catalog(script)->recoverable_volumes.size(), 1);
        set_data_capacity(script, 64 * kMiB);
    };
    expect_no_violation({.steps = steps, .flush_age = 200ms});
}

TEST(DeletionServiceTest, FullArrayCancelsTheVerificationOfAHoldThatKeepsAPurgedVolume) {
    const auto steps = [](Script& script) {
        set_data_capacity(script, 4 * kMiB, /*refill_rate=*/2 * kKiB);
        const VolumeId id = create_volume(script, "deleted");
        create_volume(script, "growing");
        write_random_data(script, "deleted", 0, 12 * kMiB);
        const Instant hold_time(script.context.get_time());
        ASSERT_TRUE(script.context.try_run_task(script.scenario.admin.request_hold("backup"), 5s));
        delete_volume(script, id);
        script.wait_for(20s);
        ASSERT_EQ(read_catalog(script)->holds.begin()->second.state, HoldState::kPending);
        write_random_data(script, "growing", 0, 12 * kMiB);
        EXPECT_EQ(read_catalog(script)->holds.begin()->second.state, HoldState::kPartial);
        EXPECT_EQ(find_volume_entry(*read_catalog(script), id), nullptr);
        set_data_capacity(script, 64 * kMiB);
        expect_restore(script.scenario, {{script.scenario.array_id, "backup"}}, hold_time);
    };
    expect_no_violation({.steps = steps, .flush_age = 200ms});
}

TEST(DeletionServiceTest, FullArrayCancelsTheVerificationOfAHoldThatKeepsADeletedSnapshot) {
    const auto steps = [](Script& script) {
        set_data_capacity(script, 4 * kMiB, /*refill_rate=*/2 * kKiB);
        const VolumeId id = create_volume(script, "ledger");
        write_random_data(script, "ledger", 0, 12 * kMiB);
        take_snapshot(script, "old", id);
        ASSERT_TRUE(script.context.try_run_task(script.scenario.admin.request_hold("backup"), 5s));
        update_catalog(script, [](Catalog& catalog) { return delete_snapshot(catalog, "old"); });
        script.wait_for(20s);
        ASSERT_EQ(read_catalog(script)->holds.begin()->second.state, HoldState::kPending);
        const std::unique_ptr<BlockClient> client = connect_client(script, "ledger");
        for (uint64_t offset = 0; offset < 12 * kMiB && try_write_random_data(script, *client, offset);
             offset += kMaxRecordPayload)
            script.wait_for(200ms);
        script.wait_for(30s);
        EXPECT_EQ(read_catalog(script)->holds.begin()->second.state, HoldState::kPartial);
        EXPECT_TRUE(read_catalog(script)->snapshots.get_entries().empty());
        write_random_data(script, "ledger", 0, kMiB);
        set_data_capacity(script, 64 * kMiB);
    };
    expect_no_violation({.steps = steps, .flush_age = 200ms});
}

// The writes should cancel the verification. See journal/full-array-waited-for-a-hold.md.
TEST(DeletionServiceTest, ExpectedFailureFullArrayWaitsForNoPendingHoldBeforeFinalization) {
    const auto steps = [](Script& script) {
        set_data_capacity(script, 4 * kMiB, /*refill_rate=*/2 * kKiB);
        const VolumeId id = create_volume(script, "deleted");
        create_volume(script, "growing");
        write_random_data(script, "deleted", 0, 12 * kMiB);
        script.context.simulation.get_bucket().faults.denials = {{.operation = ObjectOperation::kGet,
                                                                  .prefix = get_strips_prefix(script.scenario.array_id),
                                                                  .is_silent = true}};
        ASSERT_TRUE(script.context.try_run_task(script.scenario.admin.request_hold("backup"), 5s));
        delete_volume(script, id);
        script.wait_for(20s);
        EXPECT_THROW(write_random_data(script, "growing", 0, 12 * kMiB), std::bad_optional_access);
        EXPECT_EQ(read_catalog(script)->holds.begin()->second.state, HoldState::kPending);
        script.context.simulation.get_bucket().faults.denials.clear();
        set_data_capacity(script, 64 * kMiB);
    };
    const RunOptions options = make_run_options({.steps = steps, .flush_age = 200ms});
    EXPECT_EQ(run_seed(1, use_first_feature_version(options)).violation, std::nullopt);
}

TEST(DeletionServiceTest, DiscardPassesAWriteThatWaitsForAPurge) {
    const auto steps = [](Script& script) {
        set_data_capacity(script, 2 * kMiB);
        const VolumeId id = create_volume(script, "deleted");
        create_volume(script, "full");
        const std::unique_ptr<BlockClient> client = connect_client(script, "full");
        for (uint64_t offset = 0; try_write_random_data(script, *client, offset); offset += kMaxRecordPayload)
            script.wait_for(1s);
        script.set_bucket_reachable(false);
        delete_volume(script, id);
        script.wait_for(1s);
        RunContext& context = script.context;
        const BlockRequest write{BlockOperation::kWrite, 32 * kMiB, kBlockSize, make_random_buffer(kBlockSize, 1)};
        ASSERT_FALSE(context.try_run_task(execute_request(*client, write), 1s));
        EXPECT_TRUE(context.try_run_task(execute_request(*client, {BlockOperation::kZero, 0, 4 * kMiB}), 1s));
        script.set_bucket_reachable(true);
        script.wait_for(20s);
    };
    expect_no_violation({.steps = steps, .flush_age = 200ms});
}

// With `is_purged`, the write waits for the end of that purge. Otherwise it waits for an early one.
void check_discards_keep_no_write_waiting(Script& script, bool is_purged) {
    set_data_capacity(script, 2 * kMiB);
    const VolumeId id = create_volume(script, "deleted");
    create_volume(script, "full");
    const std::unique_ptr<BlockClient> client = connect_client(script, "full");
    for (uint64_t offset = 0; try_write_random_data(script, *client, offset); offset += kMaxRecordPayload)
        script.wait_for(1s);
    RunContext& context = script.context;
    const auto discard_unwritten_range = [&](int count) {
        for (; count > 0; --count, script.wait_for(10ms))
            ASSERT_TRUE(
                context.try_run_task(execute_request(*client, {BlockOperation::kZero, 32 * kMiB, 8 * kMiB}), 5s));
    };
    discard_unwritten_range(50);
    update_catalog(script, [=](Catalog& catalog) {
        delete_volume(catalog, id, /*time_ms=*/0);
        if (is_purged) purge_volume(catalog, id);
        return Status();
    });
    discard_unwritten_range(1500);
    EXPECT_FALSE(script.scenario.array.get_catalog()->can_reclaim_space());
    set_data_capacity(script, 64 * kMiB);
}

TEST(DeletionServiceTest, ContinuousDiscardsPostponeNoEarlyPurgeForEver) {
    const auto steps = [](Script& script) { check_discards_keep_no_write_waiting(script, /*is_purged=*/false); };
    expect_no_violation({.steps = steps, .flush_age = 200ms});
}

TEST(DeletionServiceTest, ContinuousDiscardsDoNotProlongTheWaitAfterAPurge) {
    const auto steps = [](Script& script) { check_discards_keep_no_write_waiting(script, /*is_purged=*/true); };
    expect_no_violation({.steps = steps, .flush_age = 200ms});
}

// The pool holds 40 MiB, of which the snapshot "s" alone has 12 MiB. Returns the id of a volume with 1 MiB.
VolumeId fill_pool_with_snapshot(Script& script, uint64_t growing_size) {
    set_data_capacity(script, 8 * kMiB);
    const VolumeId source_id = create_volume(script, "source");
    const VolumeId deleted_id = create_volume(script, "deleted");
    create_volume(script, "growing");
    write_random_data(script, "deleted", 0, kMiB);
    write_random_data(script, "source", 0, 12 * kMiB);
    take_snapshot(script, "s", source_id);
    write_random_data(script, "source", 0, 12 * kMiB);
    write_random_data(script, "growing", 0, growing_size);
    return deleted_id;
}

void request_snapshot_deletion(Script& script, const std::string& name) {
    update_catalog(script, [name](Catalog& catalog) { return delete_snapshot(catalog, name); });
}

TEST(DeletionServiceTest, SnapshotThatWasJustDeletedCausesNoPurge) {
    const auto steps = [](Script& script) {
        const VolumeId id = fill_pool_with_snapshot(script, 9 * kMiB);
        ASSERT_GT(get_bytes_to_purge(get_pool_space(script)), 0);
        request_snapshot_deletion(script, "s");
        delete_volume(script, id);
        script.wait_for(20s);
        EXPECT_EQ(read_catalog(script)->recoverable_volumes.size(), 1);
    };
    expect_no_violation({.steps = steps, .flush_age = 200ms});
}

TEST(DeletionServiceTest, SnapshotThatWasDeletedInAnOutageCausesNoPurge) {
    const auto steps = [](Script& script) {
        delete_volume(script, fill_pool_with_snapshot(script, 6 * kMiB));
        script.set_bucket_reachable(false);
        request_snapshot_deletion(script, "s");
        write_random_data(script, "growing", 6 * kMiB, 8 * kMiB + 768 * kKiB);
        EXPECT_GT(get_bytes_to_purge(get_pool_space(script)), 0);
        script.set_bucket_reachable(true);
        script.wait_for(30s);
        EXPECT_EQ(read_catalog(script)->recoverable_volumes.size(), 1);
    };
    expect_no_violation({.steps = steps, .flush_age = 200ms});
}

TEST(DeletionServiceTest, ContinuousSnapshotDeletionsPostponeNoEarlyPurgeForEver) {
    const auto steps = [](Script& script) {
        set_data_capacity(script, 2 * kMiB);
        const VolumeId deleted_id = create_volume(script, "deleted");
        const VolumeId full_id = create_volume(script, "full");
        const std::unique_ptr<BlockClient> client = connect_client(script, "full");
        for (uint64_t offset = 0; try_write_random_data(script, *client, offset); offset += kMaxRecordPayload)
            script.wait_for(1s);
        for (int index = 0; index < 200; ++index) {
            if (index == 10) delete_volume(script, deleted_id);
            take_snapshot(script, std::to_string(index), full_id);
            request_snapshot_deletion(script, std::to_string(index));
            script.wait_for(100ms);
        }
        EXPECT_FALSE(script.scenario.array.get_catalog()->can_reclaim_space());
        set_data_capacity(script, 64 * kMiB);
    };
    expect_no_violation({.steps = steps, .flush_age = 200ms});
}

TEST(DeletionServiceTest, WritesDoNotWaitForAPurgeThatNeedsTheBucket) {
    const auto steps = [](Script& script) {
        set_data_capacity(script, 8 * kMiB);
        const VolumeId id = create_volume(script, "deleted");
        create_volume(script, "growing");
        write_random_data(script, "deleted", 0, 28 * kMiB);
        delete_volume(script, id);
        script.set_bucket_reachable(false);
        write_random_data(script, "growing", 0, 9 * kMiB);
        EXPECT_TRUE(is_pool_full(get_pool_space(script)));
        write_random_data(script, "growing", 9 * kMiB, 14 * kMiB);
        EXPECT_LT(get_stored_fraction(get_pool_space(script)), 1.01);
        script.set_bucket_reachable(true);
        write_random_data(script, "growing", 14 * kMiB, 15 * kMiB);
        script.wait_for(20s);
        EXPECT_FALSE(is_pool_full(get_pool_space(script)));
    };
    expect_no_violation({.steps = steps, .flush_age = 200ms, .log_size = 64 * kMiB});
}

// The writes should succeed, as in the previous test.
TEST(DeletionServiceTest, ExpectedFailureWritesDoNotWaitForAPurgeThatNeedsTheCopyOfTheCatalog) {
    const auto steps = [](Script& script) {
        set_data_capacity(script, 8 * kMiB);
        const VolumeId id = create_volume(script, "deleted");
        create_volume(script, "growing");
        write_random_data(script, "deleted", 0, 28 * kMiB);
        delete_volume(script, id);
        auto& denials = script.context.simulation.get_bucket().faults.denials;
        denials = {{.operation = ObjectOperation::kPut,
                    .prefix = fmt::format("{}{:04x}/", get_roots_prefix(script.scenario.array_id), kCatalogShard)}};
        write_random_data(script, "growing", 0, 6 * kMiB);
        EXPECT_THROW(write_random_data(script, "growing", 6 * kMiB, 14 * kMiB), std::bad_optional_access);
        denials.clear();
        script.wait_for(20s);
    };
    expect_no_violation({.steps = steps, .flush_age = 200ms, .log_size = 64 * kMiB});
}

Task<> run_discards(BlockClient& client) {
    while ((co_await execute_request(client, {BlockOperation::kZero, 32 * kMiB, 8 * kMiB})).ok())
        co_await sleep_for(10ms);
}

// The catalog should get the lower capacity during the discards. See journal/discards-postponed-purge.md.
TEST(DeletionServiceTest, ExpectedFailureLowerCapacityIsAcceptedDuringContinuousDiscards) {
    const auto steps = [](Script& script) {
        set_data_capacity(script, 64 * kMiB);
        delete_volume(script, create_volume(script, "deleted"));
        create_volume(script, "discarded");
        write_random_data(script, "discarded", 0, kMiB);
        const uint64_t initial_capacity = read_catalog(script)->drive_capacity_bytes;
        const std::unique_ptr<BlockClient> client = connect_client(script, "discarded");
        TaskScope discards(script.context.client.executor);
        discards.spawn(run_discards(*client));
        for (size_t index = 0; index < kDriveGroupSize; ++index) {
            const Script::FaultId fault = script.injector.crash_drive(index, CrashMode::kKill);
            script.scenario.array.drives[index].own_config->drive.data_capacity = 32 * kMiB;
            script.injector.heal(fault);
            script.wait_for(2s);
        }
        script.wait_for(15s);
        EXPECT_EQ(read_catalog(script)->drive_capacity_bytes, initial_capacity);
        discards.cancel_all();
        script.wait_for(30s);
        EXPECT_LT(read_catalog(script)->drive_capacity_bytes, initial_capacity);
    };
    expect_no_violation({.steps = steps, .flush_age = 200ms});
}

// Deletes `deleted_name` from a family of "origin" with 14 MiB and its "clone" with 14 MiB more, and then fills the
// pool in a bucket outage. Returns whether the stores still admit writes.
bool are_writes_admitted_after_deletion(Script& script, const std::string& deleted_name) {
    set_data_capacity(script, 8 * kMiB);
    const VolumeId origin_id = create_volume(script, "origin");
    create_volume(script, "growing");
    write_random_data(script, "origin", 0, 14 * kMiB);
    take_snapshot(script, "s", origin_id);
    update_catalog(script, [](Catalog& catalog) { return clone_snapshot(catalog, "origin@s", "clone"); });
    write_random_data(script, "clone", 14 * kMiB, 28 * kMiB);
    delete_volume(script, read_catalog(script)->find_volume(deleted_name)->id);
    script.set_bucket_reachable(false);
    write_random_data(script, "growing", 0, 5 * kMiB);
    for (uint64_t offset = 5 * kMiB; offset < 12 * kMiB && !is_pool_full(get_pool_space(script));
         offset += kMaxRecordPayload)
        write_random_data(script, "growing", offset, offset + kMaxRecordPayload);
    EXPECT_TRUE(is_pool_full(get_pool_space(script)));
    const bool is_full = script.scenario.get_status(0).value().shards.at(0).is_full;
    script.set_bucket_reachable(true);
    set_data_capacity(script, 64 * kMiB);
    return !is_full;
}

TEST(DeletionServiceTest, BlocksThatACloneKeepsAdmitNoWritesInAnOutage) {
    const auto steps = [](Script& script) { EXPECT_FALSE(are_writes_admitted_after_deletion(script, "origin")); };
    expect_no_violation({.steps = steps, .flush_age = 200ms, .log_size = 64 * kMiB});
}

TEST(DeletionServiceTest, BlocksOfADeletedCloneAdmitWritesInAnOutage) {
    const auto steps = [](Script& script) { EXPECT_TRUE(are_writes_admitted_after_deletion(script, "clone")); };
    expect_no_violation({.steps = steps, .flush_age = 200ms, .log_size = 64 * kMiB});
}

TEST(DeletionServiceTest, StalledShardDelaysNoPurgeOfAnotherShard) {
    const auto steps = [](Script& script) {
        std::map<size_t, VolumeId> ids;  // By drive group.
        for (const char* name : {"a", "b", "c", "d"}) {
            const VolumeId id = create_volume(script, name);
            ids[script.context.get_drive_group(read_catalog(script)->volumes.at(id).shard)] = id;
        }
        for (const size_t drive : {7, 8, 9}) script.injector.crash_drive(drive, CrashMode::kKill);
        for (const size_t drive_group : {1, 0}) {
            update_catalog(script, [id = ids.at(drive_group)](Catalog& catalog) {
                purge_volume(catalog, id);
                return Status();
            });
            script.wait_for(5s);
        }
        EXPECT_TRUE(read_catalog(script)->volumes.contains(ids.at(1)));
        EXPECT_FALSE(read_catalog(script)->volumes.contains(ids.at(0)));
        script.injector.heal_all();
        script.wait_for(15s);
        EXPECT_FALSE(read_catalog(script)->volumes.contains(ids.at(1)));
    };
    expect_no_violation({.steps = steps, .shard_count = 4, .drive_group_count = 2});
}

TEST(DeletionServiceTest, DeletedVolumeOutlastsItsRecoveryPeriodUntilItsLockEnds) {
    const auto steps = [](Script& script) {
        const VolumeId id = create_volume(script, "deleted");
        take_snapshot(script, "s", id);
        const uint64_t time_ms = script.context.client.executor.get_unix_time_ms();
        update_catalog(script, [=](Catalog& catalog) {
            const Generation generation = catalog.find_snapshot(id, "s")->generation;
            delete_volume(catalog, id, time_ms);
            catalog.recoverable_volumes.back().age_minutes = kRecoveryPeriod.count();
            return lock_snapshot(catalog, generation, time_ms, /*lock_seconds=*/90);
        });
        script.wait_for(80s);
        EXPECT_EQ(read_catalog(script)->recoverable_volumes.size(), 1);
        script.wait_for(50s);
        EXPECT_TRUE(read_catalog(script)->recoverable_volumes.empty());
    };
    expect_no_violation({.steps = steps});
}

TEST(SnapshotServiceTest, LockFromAWrongClockEndsAfterItsDurationDespiteAFailover) {
    const auto steps = [](Script& script) {
        const VolumeId id = create_volume(script, "locked");
        take_snapshot(script, "s", id);
        const uint64_t wrong_time_ms = script.context.client.executor.get_unix_time_ms() + 730 * kDayMs;
        update_catalog(script, [=](Catalog& catalog) {
            edit_snapshots(catalog, [=](Snapshot& snapshot) { snapshot.creation_time_ms = wrong_time_ms; });
            return lock_snapshot(catalog, catalog.find_snapshot(id, "s")->generation, wrong_time_ms,
                                 /*lock_seconds=*/90);
        });
        const auto is_locked = [&] {
            return !check_is_unlocked(*read_catalog(script), {.id = id},
                                      script.context.client.executor.get_unix_time_ms())
                        .ok();
        };
        script.wait_for(65s);
        script.crash_controller(0);
        script.wait_for(24s);
        EXPECT_TRUE(is_locked());
        script.wait_for(20s);
        EXPECT_FALSE(is_locked());
    };
    expect_no_violation({.steps = steps});
}

TEST(SnapshotServiceTest, SnapshotOfAnIdleVolumeReportsNoStall) {
    const auto steps = [](Script& script) {
        const VolumeId id = create_volume(script, "idle");
        script.wait_for(10s);
        script.set_log_latency(100ms);
        update_catalog(script, [id](Catalog& catalog) { return request_snapshot(catalog, "s", {id}, 0); });
        Duration max_wait{};
        for (int count = 0; count < 50; ++count) {
            script.wait_for(20ms);
            max_wait = std::max(max_wait, script.scenario.get_status(0).value().shards.at(0).wait.duration);
        }
        EXPECT_GT(max_wait, 0s) << "no status was taken during the commit of the marker";
        EXPECT_LT(max_wait, 1s);
    };
    expect_no_violation({.steps = steps});
}

TEST(SnapshotServiceTest, NoRestorePointHasARollbackWithoutItsUndoSnapshot) {
    const auto steps = [](Script& script) {
        const CatalogSnapshot initial_catalog = read_catalog(script);
        const Volume volume = std::ranges::find_if(initial_catalog->volumes, [&](const auto& entry) {
                                  return script.context.get_drive_group(entry.second.shard) == 1;
                              })->second;
        take_snapshot(script, "base", volume.id);
        script.wait_for(2s);
        size_t max_snapshot_count = 0;
        const auto has_pending_undo_snapshot = [&] {
            for (const auto& [name, data] : script.context.simulation.get_bucket().objects) {
                const std::optional<RestorePointKey> key = parse_restore_point_key(name);
                if (!key) continue;
                const Catalog catalog =
                    decode_catalog(decode_restore_point_manifest(*key, data).value().catalog_root.checkpoint.state)
                        .value();
                const std::vector<Snapshot>& snapshots = catalog.snapshots.get_entries();
                max_snapshot_count = std::max(max_snapshot_count, snapshots.size());
                if (std::ranges::count(snapshots, SnapshotState::kPendingUndo, &Snapshot::state) > 0) return true;
            }
            return false;
        };
        // The undo snapshot stays pending while its shard is stalled.
        for (const size_t drive : {7, 8, 9}) script.injector.pause_drive(drive, ClockMode::kRunning);
        update_catalog(
            script, [&](Catalog& catalog) { return roll_back_volumes(catalog, {volume.name + "@base"}, "undo", 0); });
        script.wait_for(500ms);
        script.injector.heal_all();
        for (int count = 0; count < 3000; ++count) {
            script.wait_for(1ms);
            ASSERT_FALSE(has_pending_undo_snapshot());
        }
        EXPECT_EQ(max_snapshot_count, 2);
    };
    expect_no_violation({.steps = steps, .shard_count = 4, .drive_group_count = 2, .flush_age = 20ms});
}

// A restore point should follow within 10 s. See journal/restore-point-lacked-undo-snapshot.md.
TEST(SnapshotServiceTest, ExpectedFailureOverlappingRollbacksDelayNoRestorePoint) {
    const auto steps = [](Script& script) {
        std::vector<std::string> snapshot_names;
        for (int index = 0; index < 16; ++index) {
            const std::string name = fmt::format("rolled-back-{}", index);
            take_snapshot(script, "base", create_volume(script, name));
            snapshot_names.push_back(name + "@base");
        }
        script.set_log_latency(20ms);
        RecordedConnection* connection = script.connect(0);
        script.wait_for(10s);
        const RestorePointKey key = list_restore_points(script.scenario).back();
        script.submit_write(connection);
        const Duration end_time = script.context.get_time() + 15s;
        for (size_t count = 0; script.context.get_time() < end_time; ++count) {
            update_catalog(script, [&](Catalog& catalog) {
                return roll_back_volumes(catalog, {snapshot_names[count % snapshot_names.size()]},
                                         fmt::format("undo{}", count), /*time_ms=*/0);
            });
        }
        EXPECT_EQ(list_restore_points(script.scenario).back(), key);
        script.wait_for(10s);
        EXPECT_NE(list_restore_points(script.scenario).back(), key);
    };
    expect_no_violation({.steps = steps, .flush_age = 1s});
}

// One undo snapshot has a write, and the other lacks one that was acknowledged before that was sent. Unregistered
// loopback clients keep their namespace ids, as all hosts do before `array upgrade finalize`.
TEST(SnapshotServiceTest, ExpectedFailureUndoSnapshotOfAForcedRollbackIsConsistentAcrossVolumes) {
    const auto steps = [](Script& script) {
        RunContext& context = script.context;
        std::array<std::string, kControllerCount> names;  // By owner.
        std::array<std::unique_ptr<BlockClient>, kControllerCount> clients;
        for (const char* name : {"a", "b"}) {
            const VolumeId id = create_volume(script, name);
            take_snapshot(script, "base", id);
            const ControllerIndex owner = read_catalog(script)->volumes.at(id).shard;
            const ControllerNodeConfig& node = context.config.controllers[owner];
            NvmeHost host(context.client.network, {.address = {node.host, node.nvme_port},
                                                   .subsystem_nqn = get_subsystem_nqn(context.config.array.name),
                                                   .host_nqn = "nqn.2027-01.test:local",
                                                   .io_queue_count = 1});
            names[owner] = name;
            clients[owner] = context.try_run_task(host.open_namespace(id), 5s).value().value();
        }
        const Script::FaultId pause = script.injector.pause_controller_thread(1, /*thread=*/0);
        const auto roll_back = [&](ControllerNode& node) {
            return node.update_catalog(
                [](Catalog& catalog) { return roll_back_volumes(catalog, {"a@base", "b@base"}, "undo", 0); });
        };
        TaskScope scope(context.client.executor);
        const auto rollback = start_task(scope, script.scenario.array.controllers[0].call(roll_back, 10s));
        script.wait_for(20ms);
        for (const auto& client : clients) ASSERT_TRUE(try_write_random_data(script, *client, 0));
        script.injector.heal(pause);
        script.wait_for(10s);
        const auto has_write = [&](const std::string& name) {
            const std::unique_ptr<BlockClient> client = connect_client(script, name + "@undo");
            const Buffer data =
                context.try_run_task(execute_request(*client, {BlockOperation::kRead, 0, kBlockSize}), 5s)
                    .value()
                    .value();
            return std::ranges::count(data.get_span(), 0) < std::ssize(data.get_span());
        };
        EXPECT_FALSE(has_write(names[0]));
        EXPECT_TRUE(has_write(names[1]));
    };
    RunOptions options = make_run_options({.steps = steps, .shard_count = 2});
    options.edit_tunables = [configure = options.edit_tunables](Tunables& tunables) {
        configure(tunables);
        tunables.workload.uses_nvme = true;
    };
    EXPECT_EQ(run_seed(1, options).violation, std::nullopt);
}

// The writes beyond the quota should fail. See journal/quotas-and-reservations.md.
TEST(CatalogServiceTest, ExpectedFailureVolumeCannotExceedItsQuota) {
    const auto steps = [](Script& script) {
        const VolumeId id = create_volume(script, "limited");
        update_catalog(script, [id](Catalog& catalog) {
            catalog.volumes.at(id).space_limits.quota_bytes = kMiB;
            return Status();
        });
        script.wait_for(2s);
        const std::unique_ptr<BlockClient> client = connect_client(script, "limited");
        for (uint64_t offset = 0; offset < 4 * kMiB; offset += kMaxRecordPayload)
            ASSERT_TRUE(try_write_random_data(script, *client, offset)) << "offset=" << offset;
        script.wait_for(1min);
        EXPECT_FALSE(try_write_random_data(script, *client, 4 * kMiB));
    };
    expect_no_violation({.steps = steps, .flush_age = 1s});
}

// A change should store only itself. See journal/nbd-sessions.md and journal/deleted-volumes-slow-catalog-changes.md.
TEST(CatalogServiceTest, ExpectedFailureNbdConnectionUploadsNoDeletedVolumes) {
    const auto steps = [](Script& script) {
        constexpr size_t kDeletedCount = 1000;
        create_volume(script, "opened");
        update_catalog(script, [](Catalog& catalog) {
            for (size_t index = 0; index < kDeletedCount; ++index) {
                RETURN_IF_ERROR(create_volumes(catalog, {"deleted"}, kMiB, ""));
                delete_volume(catalog, catalog.find_volume("deleted")->id, /*time_ms=*/0);
            }
            return Status();
        });
        script.wait_for(10s);
        SimulatedBucket& bucket = script.context.simulation.get_bucket();
        const SimulatedBucket::Objects earlier_objects = bucket.objects;
        const std::unique_ptr<BlockClient> client = connect_client(script, "opened");
        script.wait_for(2s);
        size_t uploaded_size = 0;
        for (const auto& [key, data] : bucket.objects) uploaded_size += earlier_objects.contains(key) ? 0 : data.size();
        EXPECT_GT(uploaded_size, 10 * kDeletedCount);
    };
    expect_no_violation({.steps = steps});
}

// The write should succeed, as its own drive group is whole. See journal/nbd-sessions.md.
TEST(CatalogServiceTest, ExpectedFailureFirstWriteOfAnNbdConnectionNeedsNoWritableCatalog) {
    const auto steps = [](Script& script) {
        std::string name;
        for (const char* candidate : {"a", "b", "c", "d"}) {
            const VolumeId id = create_volume(script, candidate);
            if (script.context.get_drive_group(read_catalog(script)->volumes.at(id).shard) == 1) name = candidate;
        }
        update_catalog(script, [&](Catalog& catalog) {
            RETURN_IF_ERROR(add_host(catalog, "db", "", {"10.1.0.1"}));
            return set_grants(catalog, "db", {name}, /*is_granted=*/true);
        });
        Simulation& simulation = script.context.simulation;
        const Runtime& host = simulation.add_process("10.1.0.1").get_runtime();
        const ControllerNodeConfig& node = script.context.config.controllers[0];
        const auto open_connection = [&] {
            return simulation.run_task(host.executor, connect_nbd(host.network, {node.host, node.nbd_port}, name))
                .value();
        };
        const auto is_write_answered = [&](BlockClient& client) {
            const BlockRequest write{BlockOperation::kWrite, 0, kBlockSize, make_random_buffer(kBlockSize, 1)};
            return simulation.try_run_task(host.executor, execute_request(client, write), 20s).has_value();
        };
        const std::unique_ptr<BlockClient> earlier_client = open_connection();
        ASSERT_TRUE(is_write_answered(*earlier_client));
        for (const size_t drive : {0, 1, 2}) script.injector.crash_drive(drive, CrashMode::kKill);
        script.wait_for(5s);
        ASSERT_TRUE(is_write_answered(*earlier_client));
        EXPECT_FALSE(is_write_answered(*open_connection()));
    };
    expect_no_violation({.steps = steps, .shard_count = 4, .drive_group_count = 2});
}

TEST(CatalogServiceTest, OwnerListsMoreDamagedSnapshotsThanStatus) {
    static constexpr size_t kDamagedCount = ShardRedundancy::kMaxReportedSnapshotCount + 1;
    const auto steps = [](Script& script) {
        const VolumeId id = create_volume(script, "source");
        for (size_t index = 0; index <= kDamagedCount; ++index) take_snapshot(script, fmt::format("s{}", index), id);
        const CatalogSnapshot earlier = read_catalog(script);
        update_catalog(script, [](Catalog& catalog) {
            Status status;
            for (size_t index = 1; index <= kDamagedCount; ++index)
                status.Update(delete_snapshot(catalog, fmt::format("s{}", index)));
            return status;
        });
        script.wait_for(10s);
        write_random_data(script, "source", 0, kMaxRecordPayload);
        // As a forced takeover that accepts the earlier catalog.
        const CatalogSnapshot catalog = update_catalog(script, [&](Catalog& updated) {
            updated.snapshots = earlier->snapshots;
            return Status();
        });
        const auto list_snapshots = [&](ControllerNode& node) {
            return node.list_damaged_snapshots(catalog->volumes.at(id).shard, catalog->version);
        };
        for (SimulatedController& controller : script.scenario.array.controllers) {
            const auto damaged = script.context.try_run_task(controller.call(list_snapshots), 20s).value().value();
            ASSERT_EQ(damaged.value().size(), kDamagedCount);
            EXPECT_EQ(damaged->front(), catalog->find_snapshot("source@s1")->get_dataset());
        }
    };
    expect_no_violation({.steps = steps, .flush_age = 200ms});
}

TEST(CatalogServiceTest, RequestForVolumeContentsFailsBeforeTheFirstView) {
    const auto steps = [](Script& script) {
        const CatalogSnapshot catalog = read_catalog(script);
        const Script::FaultId crash = script.crash_controller(1);
        script.wait_for(3s);
        script.injector.heal(crash);
        const auto check_contents = [&](ControllerNode& node) {
            return node.is_volume_blank(catalog->volumes.begin()->second, catalog->version, /*offset=*/0);
        };
        const auto result = script.context.try_run_task(script.scenario.array.controllers[1].call(check_contents), 2s);
        EXPECT_TRUE(absl::IsUnavailable(result.value().value().status()));
    };
    expect_no_violation({.steps = steps});
}

TEST(CatalogServiceTest, FaultyEditFailsAloneAndEndsNoController) {
    const CatalogUpdate throw_exception = [](Catalog& catalog) {
        catalog.volumes.at(kMaxAddressableVolumeId).name = "absent";
        return Status();
    };
    const CatalogUpdate use_unknown_branch = [](Catalog& catalog) {
        catalog.volumes.begin()->second.branch = kMaxBranchId;
        return Status();
    };
    const auto steps = [&](Script& script) {
        for (ControllerIndex index = 0; index < kControllerCount; ++index) {
            const auto send_batch = [&](ControllerNode& node) {
                std::vector<Task<Result<CatalogSnapshot>>> updates;
                for (const CatalogUpdate& edit : {throw_exception, use_unknown_branch}) {
                    updates.push_back(node.update_catalog([](Catalog& catalog) {
                        return create_volumes(catalog, {fmt::format("volume-{}", catalog.next_volume_id)}, kMiB, "");
                    }));
                    updates.push_back(node.update_catalog(edit));
                }
                return await_all(std::move(updates));
            };
            const std::vector<Result<CatalogSnapshot>> results =
                script.context.try_run_task(script.scenario.array.controllers[index].call(send_batch), 2s)
                    .value()
                    .value();
            for (size_t position = 0; position < results.size(); ++position)
                EXPECT_EQ(results[position].status().code(),
                          position % 2 == 0 ? StatusCode::kOk : StatusCode::kInternal);
        }
        script.scenario.expect_recovery();
    };
    expect_no_violation({.steps = steps});
}

}  // namespace
}  // namespace vdarray
