// `array create` and `array restore` with interruptions and a faulty bucket.
#include "catalog/catalog_edits.h"
#include "catalog/volume_deletion.h"
#include "format/root_copy.h"
#include "log/root_copies.h"
#include "simulation/array_format_fixture.h"
#include "simulation/runner.h"

namespace vdarray {
namespace {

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
    delete_objects(get_restore_points_prefix(array_id));
    for (const ShardId shard : {1, 3}) bucket.objects.erase(keys[shard]);
    bucket.objects[keys[2]] = Buffer::allocate_zeroed(100);
    const uint64_t write_count = count_writes();
    EXPECT_THAT(run_restore({{.uses_newest_shards = true}}).ToString(), testing::HasSubstr("volumes: v1, v2\n"));
    EXPECT_THAT(run_restore().ToString(), testing::HasSubstr("--newest-shards"));
    EXPECT_EQ(count_writes(), write_count);
    EXPECT_EQ(run_restore({.source = {.uses_newest_shards = true}, .accepts_data_loss = true}), Status());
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
    delete_objects(get_restore_points_prefix(array_id));
    std::erase_if(bucket.objects, [](const auto& object) {
        return parse_object_key(object.first).value_or(StripKey{}).drive % kDriveGroupSize >= kNarrowDataStripCount;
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

TEST_F(ArrayFormatTest, RestoreRefusesAnArrayWhoseUpgradeRecordedTooFewDriveGroups) {
    create_and_run_array();
    start_blank_drives();
    const uint16_t unlisted_drive = context.config.drives.size();
    bucket.objects[format_object_key({array_id, unlisted_drive, 0, SegmentId::make(Epoch{1}, 0, 2)})] = Buffer();
    ASSERT_EQ(inspect_bucket().value().omission, Status());
    bucket.objects[format_object_key({array_id, unlisted_drive, 2, {Epoch{1}, 0}})] = Buffer();
    EXPECT_THAT(run_restore().ToString(), testing::HasSubstr("shard 2 can read as zeros"));
    EXPECT_EQ(run_restore({.accepts_data_loss = true}), Status());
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
        purge_volume(catalog, get_volume(catalog, names.back()).value()->id);
        return Status();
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

TEST_F(ArrayFormatTest, CreateNeedsAKeyUnlessPlaintextIsAllowed) {
    Config config = context.config;
    config.encryption = {};
    const auto run_create = [&] {
        return context.try_run_task(create_array(context.client, config), 1min).value().status();
    };
    EXPECT_NE(run_create().ToString().find("encryption.allow_plaintext"), std::string::npos);
    EXPECT_TRUE(bucket.objects.empty());
    config.encryption.allow_plaintext = true;
    EXPECT_EQ(run_create(), Status());
}

TEST_F(ArrayFormatTest, CreateNeedsAdminTlsUnlessPlaintextIsAllowed) {
    Config config = context.config;
    config.admin = {};
    const auto run_create = [&] {
        return context.try_run_task(create_array(context.client, config), 1min).value().status();
    };
    EXPECT_THAT(run_create().ToString(), testing::HasSubstr("admin.allow_plaintext"));
    EXPECT_TRUE(bucket.objects.empty());
    config.admin.tls_certificate_file = "admin.crt";
    EXPECT_EQ(run_create(), Status());
}

TEST_F(ArrayFormatTest, NewArrayNeedsHostSecretsAndRestrictsLoopback) {
    Config config = context.config;
    config.hosts = {};
    for (SimulatedController& controller : array.controllers) controller.own_config = config;
    create_and_run_array();
    const auto update_catalog = [&](const CatalogUpdate& update) {
        const auto call = [update](ControllerNode& node) { return node.update_catalog(update); };
        return context.try_run_task(array.controllers[0].call(call), 10s).value().value();
    };
    const CatalogUpdate add_objects = [](Catalog& catalog) {
        RETURN_IF_ERROR(create_volumes(catalog, {"data"}, kMiB, ""));
        return add_host(catalog, "db", "", {"127.0.0.2"});
    };
    const CatalogUpdate grant = [](Catalog& catalog) { return set_grants(catalog, "db", {"data"}, true); };
    const CatalogUpdate add_secret = [](Catalog& catalog) {
        catalog.hosts.at("db").secrets[1] = {};
        return Status();
    };
    ASSERT_EQ(update_catalog(add_objects).status(), Status());
    EXPECT_THAT(update_catalog(grant).status().ToString(), testing::HasSubstr("hosts.allow_unauthenticated"));
    ASSERT_EQ(update_catalog(add_secret).status(), Status());
    Catalog catalog = *update_catalog(grant).value();
    const Volume& volume = *catalog.find_volume("data");
    EXPECT_TRUE(catalog.is_volume_visible(volume, {.address = "127.0.0.2"}));
    EXPECT_FALSE(catalog.is_volume_visible(volume, {.address = "127.0.0.1"}));
    EXPECT_FALSE(catalog.is_volume_visible(volume, {.address = "127.0.0.1", .nqn = "nqn.2027-01.test:other"}));

    const auto has_rule = [&](const Config& node_config) {
        const AccessRules rules = catalog.select_access_rules(node_config);
        return rules.is_secret_required || rules.is_loopback_restricted;
    };
    EXPECT_FALSE(has_rule(context.config));  // It has both settings.
    Config local_config = config;
    visit_nodes(local_config, [](NodeConfig& node) { node.host = "127.0.0.1"; });
    EXPECT_FALSE(has_rule(local_config));
    local_config.controllers[0].host = "0.0.0.0";
    EXPECT_TRUE(has_rule(local_config));
    catalog.has_access_rules = false;  // As in an array of an earlier release.
    EXPECT_FALSE(has_rule(config));
}

// Both rules should apply, as in a new array with this configuration. See journal/insecure-defaults.md.
TEST_F(ArrayFormatTest, ExpectedFailureArrayOfThePreviousReleaseHasAccessRules) {
    context.client.release = use_first_feature_version({}).release;
    create_and_run_array();
    Config config = context.config;
    config.hosts = {};
    const AccessRules rules = array.get_catalog()->select_access_rules(config);
    EXPECT_FALSE(rules.is_secret_required || rules.is_loopback_restricted);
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
    delete_objects(get_restore_points_prefix(array_id));
    const Status status = run_restore({{.uses_newest_shards = true}});
    EXPECT_EQ(status.code(), StatusCode::kDataLoss);
    if (status.ok()) run_controllers();
}

}  // namespace
}  // namespace vdarray
