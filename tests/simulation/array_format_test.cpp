// `array create` and `array restore` with interruptions and a faulty bucket.
#include "controller/control_plane/array_format.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "admin/catalog_edits.h"
#include "admin/holds.h"
#include "bench/nbd_client.h"
#include "format/object_keys.h"
#include "format/root_copy.h"
#include "log/root_copies.h"
#include "restore/array_restore.h"
#include "simulation/simulated_array.h"

namespace vdarray {
namespace {

constexpr uint32_t kTestShardCount = 4;

Task<BlockResult> execute_request(BlockClient& client, BlockRequest request) {
    co_return co_await client.execute(std::move(request));
}

class ArrayFormatTest : public testing::Test {
public:
    ArrayFormatTest() {
        spdlog::set_level(spdlog::level::off);
        start_blank_drives();
    }

    void start_blank_drives() {
        array.crash_all(CrashMode::kKill);
        for (SimulatedDrive& drive : array.drives) {
            drive.device.contents.clear();
            drive.start();
        }
        context.wait_for(1s);
    }

    // Runs the array until it has copied its roots, and expects it to serve the catalog of `array_id`.
    void run_controllers() {
        for (SimulatedController& controller : array.controllers) controller.start();
        context.wait_for(10s);
        const auto read_catalog = [](ControllerNode& node) { return node.read_catalog(); };
        const auto catalog = context.try_run_task(array.controllers[0].call(read_catalog), 2s).value().value();
        EXPECT_EQ(catalog.value()->array_id, array_id);
        EXPECT_TRUE(bucket.objects.contains(get_marker_key(array_id)));
        EXPECT_EQ(list_root_keys().size(), kTestShardCount + 1);
    }

    void create_and_run_array() {
        array_id = context.try_run_task(create_array(context.client, context.config), 1min).value().value();
        run_controllers();
    }

    Status run_restore(const RestoreOptions& options = {}) {
        const auto restored =
            context.try_run_task(restore_array(context.client, context.config, options), 1min).value();
        if (restored.ok()) array_id = restored->catalog.array_id;
        return restored.status();
    }

    void update_catalog(const CatalogUpdate& edit) {
        const auto update = [&](ControllerNode& node) { return node.update_catalog(edit); };
        ASSERT_EQ(context.try_run_task(array.controllers[0].call(update), 10s).value().value().status(), Status());
    }

    void create_volume(const std::string& name) {
        update_catalog([&](Catalog& catalog) { return create_volumes(catalog, {name}, kMiB, ""); });
    }

    void write_volume(const std::string& name) {
        const ControllerNodeConfig& node = context.config.controllers[0];
        const BlockClientResult client =
            context.try_run_task(connect_nbd(context.client.network, {node.host, node.nbd_port}, name), 10s).value();
        const BlockRequest request{
            .operation = BlockOperation::kWrite, .length = kBlockSize, .data = Buffer::copy_from(Bytes(kBlockSize, 1))};
        ASSERT_EQ(context.try_run_task(execute_request(*client.value(), request), 10s).value().status(), Status());
    }

    // Creates and releases a hold, and returns the objects of the bucket while it was active.
    SimulatedBucket::Objects copy_bucket_under_hold() {
        const uint64_t time_ms = context.client.executor.get_unix_time_ms();
        update_catalog([&](Catalog& catalog) { return add_hold(catalog, catalog.next_hold_id++, "nightly", time_ms); });
        context.wait_for(20s);
        SimulatedBucket::Objects objects = bucket.objects;
        update_catalog([](Catalog& catalog) { return release_hold(catalog, "nightly"); });
        context.wait_for(10s);
        return objects;
    }

    void delete_objects(const std::string& prefix) {
        std::erase_if(bucket.objects, [&](const auto& object) { return object.first.starts_with(prefix); });
    }

    Result<RestorePoint> inspect_bucket(const std::string& hold_name = "") {
        const auto arrays = context.try_run_task(select_arrays(context.client, {.hold_name = hold_name}), 1min).value();
        RETURN_IF_ERROR(arrays.status());
        const InspectionOptions options{.reads_data = true, .replaces_absent_root_copies = true};
        return context
            .try_run_task(inspect_restore_point(context.client, context.config, arrays->front(), options), 1min)
            .value();
    }

    // Cancels `task` once the drives have made `write_count` writes. Returns false if it finishes first.
    template <typename T>
    bool interrupt_task(Task<T> task, uint64_t write_count) {
        const uint64_t last_write_count = count_writes() + write_count;
        bool is_finished = false;
        TaskScope scope(context.client.executor);
        scope.spawn(forward_result(std::move(task), [&](const T&) { is_finished = true; }));
        context.wait_until([&] { return is_finished || count_writes() >= last_write_count; }, 1min);
        return !is_finished;
    }

    uint64_t count_writes() const {
        uint64_t write_count = 0;
        for (const SimulatedDrive& drive : array.drives) write_count += drive.device.get_write_count();
        return write_count;
    }

    double count_root_repairs() const {
        double repair_count = 0;
        for (const SimulatedController& controller : array.controllers) {
            for (const auto& family : controller.get_process().get_metrics().get_registry().Collect()) {
                if (family.name == "vdarray_root_copy_repairs_total") repair_count += family.metric[0].counter.value;
            }
        }
        return repair_count;
    }

    std::vector<std::string> list_root_keys() const {
        std::vector<std::string> keys;
        for (const auto& [key, object] : bucket.objects) {
            if (key.starts_with(get_roots_prefix(array_id))) keys.push_back(key);
        }
        return keys;
    }

    void flip_bit(const std::string& key, size_t offset) {
        Buffer& object = bucket.objects.at(key);
        object = Buffer::copy_from(object);
        object.data()[offset] ^= 1;
    }

    RunContext context{1, [](Tunables& tunables) { tunables.config.array.shard_count = kTestShardCount; }};
    SimulatedArray array{context};
    SimulatedBucket& bucket = context.simulation.get_bucket();
    ArrayId array_id = 0;
};

TEST_F(ArrayFormatTest, RestoreRefusesAShardWithVolumesAndNoRootCopy) {
    create_and_run_array();
    const auto add_volumes = [](ControllerNode& node) {
        return node.update_catalog(
            [](Catalog& catalog) { return create_volumes(catalog, {"v0", "v1", "v2"}, kMiB, ""); });
    };
    ASSERT_TRUE(context.try_run_task(array.controllers[0].call(add_volumes), 2s).value().value().ok());
    context.wait_for(5s);
    start_blank_drives();
    const std::vector<std::string> keys = list_root_keys();
    for (const ShardId shard : {1, 3}) bucket.objects.erase(keys[shard]);
    bucket.objects[keys[2]] = Buffer::allocate_zeroed(100);
    const uint64_t write_count = count_writes();
    EXPECT_THAT(run_restore().ToString(), testing::HasSubstr("volumes: v1, v2\n"));
    EXPECT_EQ(count_writes(), write_count);
    EXPECT_EQ(run_restore({.accepts_data_loss = true}), Status());
}

TEST_F(ArrayFormatTest, RepeatedRestoreKeepsItsIdAndRefusesAnotherSource) {
    create_and_run_array();
    const ArrayId first_id = array_id;
    start_blank_drives();
    create_and_run_array();
    const ArrayId second_id = array_id;
    start_blank_drives();
    EXPECT_THAT(run_restore().ToString(), testing::HasSubstr("several arrays"));
    ASSERT_EQ(run_restore({{first_id}}), Status());
    const ArrayId restored_id = array_id;
    EXPECT_TRUE(absl::IsAlreadyExists(run_restore({{second_id}})));
    ASSERT_EQ(run_restore(), Status());
    EXPECT_EQ(array_id, restored_id);
    run_controllers();
}

TEST_F(ArrayFormatTest, RestoreSurvivesFlippedBitsAndFailedRequests) {
    create_and_run_array();
    for (const std::string& key : list_root_keys()) flip_bit(key, 20);
    bucket.faults.error_probability = 0.2;
    for (int restore_count = 0; restore_count < 5; ++restore_count) {
        start_blank_drives();
        ASSERT_EQ(run_restore(), Status());
    }
    bucket.faults = {};
    run_controllers();
}

TEST_F(ArrayFormatTest, NoSingleFaultyGetChangesTheResultOfAnInspection) {
    using enum SimulatedBucket::RequestFault::Kind;
    create_and_run_array();
    create_volume("v0");
    write_volume("v0");
    const SimulatedBucket::Objects objects = copy_bucket_under_hold();
    array.crash_all(CrashMode::kKill);
    context.wait_for(10s);
    bucket.objects = objects;
    // The inspection then depends on the hold, and on each remaining strip.
    delete_objects(get_shard_roots_prefix(array_id, kNoHold, 0));
    std::erase_if(bucket.objects, [](const auto& object) {
        return parse_object_key(object.first).value_or(StripKey{}).drive % kDriveGroupSize >= kDataStripCount;
    });
    size_t get_count = 0;
    size_t faulty_get_number = 0;
    SimulatedBucket::RequestFault fault;
    bucket.on_request = [&](std::string_view method, const std::string&) {
        if (method == "GET" && ++get_count == faulty_get_number) bucket.request_faults = {fault};
    };
    const RestorePoint expected = inspect_bucket().value();
    ASSERT_THAT(expected.list_volume_names(&InspectedVolume::is_unreadable), testing::IsEmpty());
    ASSERT_GT(expected.count_missing_strips(), 0);
    const size_t total_get_count = get_count;
    for (const auto kind : {kNotFound, kShortObject, kWrongBytes}) {
        fault.kind = kind;
        for (faulty_get_number = 1; faulty_get_number <= total_get_count; ++faulty_get_number) {
            SCOPED_TRACE(fmt::format("kind={} faulty_get_number={}", static_cast<int>(kind), faulty_get_number));
            get_count = 0;
            const Result<RestorePoint> point = inspect_bucket();
            EXPECT_THAT(bucket.request_faults, testing::IsEmpty());
            EXPECT_EQ(point.status(), Status());
            if (!point.ok()) continue;
            EXPECT_THAT(point->list_volume_names(&InspectedVolume::is_unreadable), testing::IsEmpty());
            EXPECT_EQ(point->count_missing_strips(), expected.count_missing_strips());
        }
    }
    bucket.on_request = nullptr;
}

TEST_F(ArrayFormatTest, InspectionUsesTheLatestReleasedHoldThatHasTheShard) {
    create_and_run_array();
    create_volume("v0");
    std::vector<SimulatedBucket::Objects> copies;
    for (int night = 0; night < 3; ++night) {
        write_volume("v0");
        copies.push_back(copy_bucket_under_hold());
    }
    array.crash_all(CrashMode::kKill);
    context.wait_for(10s);
    // Shard 0 has a root copy from the first night only, and the third hold lacks it.
    bucket.objects.merge(copies[2]);
    bucket.objects.merge(copies[1]);
    delete_objects(get_shard_roots_prefix(array_id, kNoHold, 0));
    delete_objects(get_shard_roots_prefix(array_id, 3, 0));
    bucket.objects.merge(copies[0]);
    const Root expected = context.try_run_task(read_newest_root_copy(context.client, array_id, 2, 0), 1min)->value();
    EXPECT_EQ(inspect_bucket().value().shards[0].root.get_version(), expected.get_version());
}

TEST_F(ArrayFormatTest, InspectionIgnoresTheHoldOfADiscardedClone) {
    create_and_run_array();
    create_volume("v0");
    write_volume("v0");
    context.wait_for(20s);
    const SimulatedBucket::Objects copy = copy_bucket_under_hold();
    array.crash_all(CrashMode::kKill);
    context.wait_for(10s);
    const RestorePoint expected = inspect_bucket().value();
    // A clone has the array's id, and takes over each shard with a higher epoch.
    for (const auto& [key, object] : copy) {
        if (!key.starts_with(get_holds_prefix(array_id))) continue;
        Root root = decode_root_copy(key, object).value();
        root.epoch = Epoch::make(root.epoch.get_counter() + 1, 0, 0);
        ASSERT_EQ(context.try_run_task(write_root_copy(context.client, root, 1), 1min).value(), Status());
    }
    const RestorePoint point = inspect_bucket().value();
    EXPECT_EQ(point.catalog_root.get_version(), expected.catalog_root.get_version());
    for (ShardId shard = 0; shard < kTestShardCount; ++shard)
        EXPECT_EQ(point.shards[shard].root.get_version(), expected.shards[shard].root.get_version());
}

TEST_F(ArrayFormatTest, InspectionUsesALaterHoldAlthoughTheRootCopiesHaveLaterTimes) {
    create_and_run_array();
    create_volume("v0");
    const SimulatedBucket::Objects first_copy = copy_bucket_under_hold();
    write_volume("v0");
    const SimulatedBucket::Objects second_copy = copy_bucket_under_hold();
    array.crash_all(CrashMode::kKill);
    context.wait_for(10s);
    bucket.objects = second_copy;
    delete_objects(get_roots_prefix(array_id));
    for (const auto& [key, object] : first_copy) {
        if (!key.starts_with(get_roots_prefix(array_id))) continue;
        Root root = decode_root_copy(key, object).value();
        root.checkpoint.restore_point_ms += 24h / 1ms;
        bucket.objects[key] = encode_root_copy(root);
    }
    const Root expected = context.try_run_task(read_newest_root_copy(context.client, array_id, 2, 0), 1min)->value();
    EXPECT_EQ(inspect_bucket().value().shards[0].root.get_version(), expected.get_version());
}

// The array runs again after a clone of its drives has created hold 1, with higher epochs, and has been discarded.
class DiscardedCloneTest : public ArrayFormatTest {
public:
    DiscardedCloneTest() {
        create_and_run_array();
        create_volume("v0");
        context.wait_for(10s);
        array.crash_all(CrashMode::kKill);
        std::vector<decltype(array.drives[0].device.contents)> snapshots;
        snapshots.reserve(array.drives.size());
        for (const SimulatedDrive& drive : array.drives) snapshots.push_back(drive.device.contents);
        restart_all_nodes();
        restart_all_nodes();
        clone_objects = copy_bucket_under_hold();
        array.crash_all(CrashMode::kKill);
        context.wait_for(10s);
        bucket.objects = clone_objects;
        delete_objects(get_roots_prefix(array_id));
        for (size_t index = 0; SimulatedDrive & drive : array.drives) drive.device.contents = snapshots[index++];
        restart_all_nodes();
        write_volume("v0");
    }

    void restart_all_nodes() {
        array.crash_all(CrashMode::kKill);
        for (SimulatedDrive& drive : array.drives) drive.start();
        run_controllers();
        context.wait_for(10s);
    }

    // Returns the qualified name.
    std::string create_hold_and_stop_nodes() {
        const Hold hold{"nightly", context.client.executor.get_unix_time_ms()};
        update_catalog([&](Catalog& catalog) {
            return add_hold(catalog, catalog.next_hold_id++, hold.name, hold.creation_time_ms);
        });
        context.wait_for(20s);
        array.crash_all(CrashMode::kKill);
        context.wait_for(10s);
        return hold.get_qualified_name();
    }

    void expect_refusal(const std::string& hold_name, const std::string& expected_text) {
        EXPECT_THAT(inspect_bucket(hold_name).status().ToString(), testing::HasSubstr(expected_text));
    }

    SimulatedBucket::Objects clone_objects;
};

TEST_F(DiscardedCloneTest, NewHoldSkipsTheIdOfTheClonesHold) {
    const std::string qualified_name = create_hold_and_stop_nodes();
    const Root expected =
        context.try_run_task(read_newest_root_copy(context.client, array_id, kNoHold, 0), 1min)->value();
    for (const std::string& name : {qualified_name, std::string("nightly"), std::string()}) {
        const Result<RestorePoint> point = inspect_bucket(name);
        ASSERT_EQ(point.status(), Status());
        EXPECT_EQ(point->shards[0].root.epoch, expected.epoch);
    }
    for (const auto& [key, object] : bucket.objects)
        EXPECT_TRUE(!key.starts_with(get_roots_prefix(array_id, 1)) || clone_objects.contains(key)) << key;
}

TEST_F(DiscardedCloneTest, InspectionRefusesAHoldOfUnknownHistory) {
    array.crash_all(CrashMode::kKill);
    expect_refusal("", get_roots_prefix(array_id, 1));
    expect_refusal("nightly", "hold name nightly is ambiguous");
}

TEST_F(DiscardedCloneTest, InspectionWithoutTheCatalogsCopyRefusesAHoldThatPrecedesAFlush) {
    context.wait_for(1min);
    array.crash_all(CrashMode::kKill);
    context.wait_for(10s);
    delete_objects(get_shard_roots_prefix(array_id, kNoHold, kCatalogShard));
    expect_refusal("", get_roots_prefix(array_id, 1));

    // Expected failure: without a later flush, the clone's hold is used. See
    // journal/restore-refused-backup-after-power-cut.md.
    for (auto& [key, object] : bucket.objects) {
        if (!key.starts_with(get_roots_prefix(array_id))) continue;
        Root root = decode_root_copy(key, object).value();
        root.checkpoint.restore_point_ms = 1;
        object = encode_root_copy(root);
    }
    const Root held = context.try_run_task(read_newest_root_copy(context.client, array_id, 1, 0), 1min)->value();
    EXPECT_EQ(inspect_bucket().value().shards[0].root.epoch, held.epoch);
}

TEST_F(DiscardedCloneTest, InspectionRefusesABackupWithTwoHoldsOfOneId) {
    delete_objects(get_holds_prefix(array_id));
    const std::string qualified_name = create_hold_and_stop_nodes();
    bucket.objects.merge(clone_objects);
    expect_refusal(qualified_name, "both use prefix " + get_roots_prefix(array_id, 1));
    expect_refusal("", get_roots_prefix(array_id, 1));
}

TEST_F(DiscardedCloneTest, InspectionRefusesTheClonesRootCopiesInABackupWithALaterHold) {
    const std::string qualified_name = create_hold_and_stop_nodes();
    bucket.objects.merge(clone_objects);
    expect_refusal("", "either hold " + qualified_name);
    EXPECT_EQ(inspect_bucket(qualified_name).status(), Status());
}

TEST_F(DiscardedCloneTest, HoldIsTakenAgainIfTheClonesHoldAppearsBeforeItsActivation) {
    delete_objects(get_holds_prefix(array_id));
    const std::string prefix = get_roots_prefix(array_id, 1);
    std::erase_if(clone_objects, [&](const auto& object) { return !object.first.starts_with(prefix); });
    size_t put_count = 0;
    bucket.on_request = [&](std::string_view method, const std::string& key) {
        if (method == "PUT" && key.starts_with(prefix) && ++put_count == kTestShardCount)
            bucket.objects.merge(clone_objects);
    };
    EXPECT_EQ(inspect_bucket(create_hold_and_stop_nodes()).status(), Status());
    EXPECT_TRUE(clone_objects.empty());
    bucket.on_request = nullptr;
}

// Expected failure: see journal/restore-used-hold-of-discarded-clone.md.
TEST_F(DiscardedCloneTest, ExpectedFailureInspectionRefusesTheHoldOfACloneWhoseClockWasAhead) {
    array.crash_all(CrashMode::kKill);
    Root root = context.try_run_task(read_newest_root_copy(context.client, array_id, 1, kCatalogShard), 1min)->value();
    root.checkpoint.restore_point_ms += 24h / 1ms;
    ASSERT_EQ(context.try_run_task(write_root_copy(context.client, root, 1), 1min).value(), Status());
    EXPECT_EQ(inspect_bucket().value().catalog_root.epoch, root.epoch);
}

TEST_F(DiscardedCloneTest, InspectionRefusesABackupWithACollidingHoldWithoutACatalog) {
    Root root = context.try_run_task(read_newest_root_copy(context.client, array_id, 1, 0), 1min)->value();
    delete_objects(get_holds_prefix(array_id));
    const std::string qualified_name = create_hold_and_stop_nodes();
    const std::string prefix = get_shard_roots_prefix(array_id, 1, kCatalogShard);
    std::erase_if(clone_objects, [&](const auto& object) {
        return object.first.starts_with(prefix) || object.first.starts_with(get_roots_prefix(array_id));
    });
    bucket.objects.merge(clone_objects);
    expect_refusal(qualified_name, "a hold without a catalog");

    // Expected failure: the clone's root is used if its view is not later than the hold's catalog. See
    // journal/restore-used-hold-of-discarded-clone.md.
    std::erase_if(bucket.objects, [&](const auto& object) {
        return parse_root_copy_key(object.first) && decode_root_copy(object.first, object.second)->view == root.view;
    });
    root.view = Epoch::make(1, 0, 0);
    ASSERT_EQ(context.try_run_task(write_root_copy(context.client, root, 1), 1min).value(), Status());
    EXPECT_EQ(inspect_bucket(qualified_name).value().shards[0].root.epoch, root.epoch);
}

TEST_F(ArrayFormatTest, RestoresOfOneArrayAllocateDifferentVolumeIds) {
    create_and_run_array();
    const ArrayId source_id = array_id;
    const auto restore_and_get_next_volume_id = [&] {
        start_blank_drives();
        auto restore = restore_array(context.client, context.config, {{source_id}});
        const Catalog catalog = context.try_run_task(std::move(restore), 1min).value().value().catalog;
        array_id = catalog.array_id;
        run_controllers();
        return catalog.next_volume_id;
    };
    std::set<VolumeId> ids;
    for (int restore_count = 0; restore_count < 4; ++restore_count) {
        const VolumeId id = restore_and_get_next_volume_id();
        EXPECT_GE(id, (ids.empty() ? 0 : *ids.rbegin()) + kMaxVolumeCount);
        ids.insert(id);
    }
}

// Its ids are random, but congruent modulo `modulus`.
class CongruentRandom final : public Random {
public:
    explicit CongruentRandom(uint64_t modulus) : step_(2 * modulus) {}

    uint64_t generate_uint64() override { return source_.generate_uint64() / step_ * step_; }

private:
    SeededRandom source_{1};
    uint64_t step_;  // Even, because generate_id sets the lowest bit.
};

// Neither restore finds the other in its bucket.
TEST_F(ArrayFormatTest, RestoresWithCongruentArrayIdsAllocateDifferentNamespaceGuids) {
    create_and_run_array();
    array.crash_all(CrashMode::kKill);
    context.wait_for(10s);
    const SimulatedBucket::Objects source_objects = bucket.objects;
    // Release 0.5 gave such arrays the same namespace GUIDs.
    CongruentRandom random((kMaxAddressableVolumeId - Catalog().next_volume_id - (1U << 16)) / 64 + 1);
    const Runtime& client = context.client;
    const Runtime runtime{client.executor, client.network, client.object_store, random, client.metrics};
    const auto restore_source = [&] {
        start_blank_drives();
        bucket.objects = source_objects;
        return context.try_run_task(restore_array(runtime, context.config, {}), 1min).value().value().catalog;
    };
    const Catalog first = restore_source();
    const Catalog second = restore_source();
    ASSERT_NE(first.array_id, second.array_id);
    EXPECT_EQ(first.get_volume_creator_id(first.next_volume_id), first.array_id);
    EXPECT_EQ(second.get_volume_creator_id(second.next_volume_id), second.array_id);
}

TEST_F(ArrayFormatTest, VolumeIsDeletedFromAFullCatalogDuringAPendingHold) {
    create_and_run_array();
    const auto try_update = [&](const CatalogUpdate& edit) {
        const auto update = [&](ControllerNode& node) { return node.update_catalog(edit); };
        return context.try_run_task(array.controllers[0].call(update), 10s).value().value().status().code();
    };
    std::vector<std::string> names(1500);
    for (size_t index = 0; index < names.size(); ++index) names[index] = fmt::format("volume-{}", index);
    update_catalog([&](Catalog& catalog) { return create_volumes(catalog, names, kMiB, ""); });
    bucket.faults.denials.push_back({.operation = ObjectOperation::kPut, .prefix = get_holds_prefix(array_id)});
    update_catalog([](Catalog& catalog) { return add_hold(catalog, catalog.next_hold_id++, "nightly", 1); });

    // Session keys fill the catalog to the last byte that a new entry may use.
    const auto try_add_session = [&](size_t key_size) {
        update_catalog([](Catalog& catalog) {
            catalog.nbd_sessions.clear();
            return Status();
        });
        return try_update([key_size](Catalog& catalog) {
            catalog.nbd_sessions[std::string(key_size, 'a')].emplace_back();
            return Status();
        });
    };
    size_t key_size = 0;
    for (size_t step = kMiB; step > 0; step /= 2) {
        if (try_add_session(key_size + step) == StatusCode::kOk) key_size += step;
    }
    ASSERT_EQ(try_add_session(key_size + 1), StatusCode::kResourceExhausted);
    ASSERT_EQ(try_add_session(key_size), StatusCode::kOk);
    const auto delete_last_volume = [&](Catalog& catalog) {
        return delete_volume(catalog, get_volume(catalog, names.back()).value()->id);
    };
    EXPECT_EQ(try_update(delete_last_volume), StatusCode::kOk);
}

TEST_F(ArrayFormatTest, OwnerRepairsADamagedOrAbsentRootCopy) {
    create_and_run_array();
    context.wait_for(1min);
    const std::string key = list_root_keys().front();
    const Buffer original_object = bucket.objects.at(key);
    flip_bit(key, 20);
    context.wait_for(1min);
    EXPECT_TRUE(std::ranges::equal(bucket.objects[key], original_object));
    bucket.objects.erase(key);
    context.wait_for(1min);
    EXPECT_TRUE(std::ranges::equal(bucket.objects[key], original_object));
    EXPECT_EQ(count_root_repairs(), 2);

    // The catalog gets a new version every 30 s, which must not be what restores an absent copy.
    const std::string previous_key = list_root_keys().back();
    ASSERT_TRUE(context.wait_until([&] { return list_root_keys().back() != previous_key; }, 1min));
    context.wait_for(1s);
    const auto absent_copy = bucket.objects.extract(list_root_keys().back());
    context.wait_for(6s);
    EXPECT_TRUE(std::ranges::equal(bucket.objects[absent_copy.key()], absent_copy.mapped()));
    EXPECT_EQ(count_root_repairs(), 3);

    // Likewise for a damaged copy.
    ASSERT_TRUE(context.wait_until([&] { return list_root_keys().back() != absent_copy.key(); }, 1min));
    const std::string damaged_key = list_root_keys().back();
    const Buffer undamaged_object = bucket.objects.at(damaged_key);
    flip_bit(damaged_key, 20);
    for (int count = 0; count < 310 && count_root_repairs() == 3; ++count) context.wait_for(100ms);
    EXPECT_TRUE(std::ranges::equal(bucket.objects[damaged_key], undamaged_object));
    EXPECT_EQ(count_root_repairs(), 4);

    // Damage just after a verification lasts for 30 s, so a later version can replace the copy first.
    flip_bit(list_root_keys().back(), 20);
    context.wait_for(31s);
    const std::string catalog_key = list_root_keys().back();
    const Result<Root> root = decode_root_copy(catalog_key, bucket.objects[catalog_key]);
    ASSERT_EQ(root.status(), Status());
    EXPECT_EQ(root->shard, kCatalogShard);
    EXPECT_TRUE(std::ranges::equal(bucket.objects[catalog_key], encode_root_copy(*root)));
}

TEST_F(ArrayFormatTest, CreateAndRestoreResumeAfterAnInterruption) {
    int interruption_count = 0;
    for (uint64_t write_count = 1;; write_count += 9, ++interruption_count) {
        SCOPED_TRACE(write_count);
        bucket.objects.clear();
        if (!interrupt_task(create_array(context.client, context.config), write_count)) break;
        create_and_run_array();
        start_blank_drives();
        interrupt_task(restore_array(context.client, context.config, {}), write_count);
        ASSERT_EQ(run_restore(), Status());
        run_controllers();
        start_blank_drives();
    }
    EXPECT_GE(interruption_count, 4);
}

// Each controller would end in turn when it drops that volume.
TEST_F(ArrayFormatTest, RestoreRefusesACatalogWithADeletionInAnAbsentShard) {
    create_and_run_array();
    start_blank_drives();
    const std::string key = list_root_keys().back();
    Root root = decode_root_copy(key, bucket.objects.at(key)).value();
    Catalog catalog = decode_catalog(root.checkpoint.state).value();
    catalog.recent_deletions.push_back({1, kMaxShardCount});
    root.checkpoint.state = encode_catalog(catalog);
    bucket.objects[key] = encode_root_copy(root);
    const Status status = run_restore();
    EXPECT_EQ(status.code(), StatusCode::kDataLoss);
    if (status.ok()) run_controllers();
}

}  // namespace
}  // namespace vdarray
