// A restore, a verification and an export select the same state among all buckets, or all refuse.
#include "catalog/snapshot_edits.h"
#include "catalog/volume_deletion.h"
#include "format/bucket_beacon.h"
#include "simulation/backup_fixture.h"

namespace vdarray {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class BucketSelectionTest : public BackupTest {
public:
    // A failed restore leaves the drives blank, and this discards a successful one.
    Result<RestoredArray> restore_temporarily(const ArraySelection& selection) {
        const SimulatedBucket::Objects objects = bucket.objects;
        const ArrayId source_id = array_id;
        Result<RestoredArray> restored = try_to_restore({selection});
        start_blank_drives();
        bucket.objects = objects;
        array_id = source_id;
        return restored;
    }

    void expect_sequence(const ArraySelection& selection, Sequence expected_sequence) {
        const Result<RestorePoint> point = inspect_bucket(selection);
        ASSERT_EQ(point.status(), Status());
        EXPECT_EQ(point->shards[0].root.checkpoint.flushed_sequence, expected_sequence);
        EXPECT_THAT(point->list_volume_names(&InspectedVolume::is_unreadable), IsEmpty());
        const Result<ExportReport> report = try_to_export({"blank", selection});
        ASSERT_EQ(report.status(), Status());
        EXPECT_EQ(report->time_ms, point->instant_ms);
        const Result<RestoredArray> restored = restore_temporarily(selection);
        ASSERT_EQ(restored.status(), Status());
        EXPECT_EQ(restored->source.instant_ms, point->instant_ms);
    }

    void expect_refusal(const ArraySelection& selection, const std::string& expected_text) {
        EXPECT_THAT(inspect_bucket(selection).status().ToString(), HasSubstr(expected_text));
        EXPECT_THAT(try_to_export({"blank", selection}).status().ToString(), HasSubstr(expected_text));
        EXPECT_THAT(restore_temporarily(selection).status().ToString(), HasSubstr(expected_text));
    }

    // Returns a time between the restore points of sequences 2 and 3. A hold has sequence 1.
    uint64_t write_history() {
        write_volume("v0");
        create_hold();
        copy_to_replica();
        write_volume("v0");
        copy_to_replica();
        const uint64_t time_ms = get_time_ms();
        write_volume("v0");
        copy_to_replica();
        replace_nodes();
        return time_ms;
    }

    void start_restored_array() {
        ASSERT_EQ(try_to_restore().status(), Status());
        run_controllers();
        context.wait_for(60s);
        ASSERT_THAT(array.get_catalog()->restore.needed_source_ids, IsEmpty());
    }
};

TEST_F(BucketSelectionTest, BeforeSelectsTheReplicasPointAndNeverAnOlderHold) {
    const uint64_t time_ms = write_history();
    expect_sequence({.max_time_ms = time_ms}, 2);
    expect_sequence({.max_time_ms = get_time_ms()}, 3);
    expect_sequence({.hold_name = "nightly"}, 1);
    expect_refusal({.max_time_ms = 1}, "the oldest restore point");
    expect_refusal({.bucket = "object_store", .max_time_ms = time_ms}, "only a replica keeps earlier ones");
    context.replica_bucket.faults.is_unreachable = true;
    expect_refusal({.max_time_ms = time_ms}, "cannot list the bucket of [replica]");
    expect_sequence({}, 3);
    context.client.replica_object_store = nullptr;
    expect_refusal({.max_time_ms = time_ms}, "only a replica keeps earlier ones");
}

Task<> renew_beacon(SimulatedBucket& bucket, ArrayId array_id) {
    for (BucketBeacon beacon{.history_id = 1};; ++beacon.serial_number) {
        bucket.objects[get_beacon_key(array_id, 0)] = Buffer::copy_from(encode(beacon, /*format_version=*/3));
        co_await sleep_for(500ms);
    }
}

TEST_F(BucketSelectionTest, DrillRefusesAPointThatItsRunningSourceDeletesSoon) {
    copy_to_replica();
    const uint64_t time_ms = get_time_ms();
    write_volume("v0");
    copy_to_replica();
    context.wait_for(1min);
    // The beacons of the source keep changing after its drives have been replaced.
    start_blank_drives();
    TaskScope scope(context.client.executor);
    scope.spawn(renew_beacon(bucket, array_id));
    const RestoreOptions options{.source = {.max_time_ms = time_ms}, .is_drill = true};
    config.replica.retention = 2min;
    EXPECT_THAT(try_to_restore(options).status().ToString(), HasSubstr("Raise replica.retention"));
    config.replica.retention = 1h;
    EXPECT_TRUE(try_to_restore(options).value().is_source_running);
}

TEST_F(BucketSelectionTest, BeforeDoesNotSkipACorruptManifest) {
    const uint64_t time_ms = write_history();
    auto manifest = context.replica_bucket.objects.lower_bound(get_restore_points_prefix(array_id));
    std::next(manifest)->second = Buffer::allocate_zeroed(100);
    EXPECT_THAT(inspect_bucket({.max_time_ms = time_ms}).value().omission.ToString(), HasSubstr("is corrupt"));
    EXPECT_THAT(restore_temporarily({.max_time_ms = time_ms}).status().ToString(), HasSubstr("is corrupt"));
}

TEST_F(BucketSelectionTest, NewestCompleteDoesNotPreferAHoldToTheReplica) {
    write_volume("v0");
    create_hold();
    const SimulatedBucket::Objects held_objects = bucket.objects;
    write_volume("v0");
    copy_to_replica();
    replace_nodes();
    std::erase_if(bucket.objects, [&](const auto& object) {
        return parse_object_key(object.first) && !held_objects.contains(object.first);
    });
    expect_refusal({.skips_incomplete_points = true}, "add --bucket replica");
    expect_sequence({.bucket = "replica", .skips_incomplete_points = true}, 2);
}

TEST_F(BucketSelectionTest, ReplicaIsPreferredToAnOlderCopyOfTheBucket) {
    write_volume("v0");
    source_bucket.objects = copy_bucket_under_hold();
    write_volume("v0");
    copy_to_replica();
    replace_nodes();
    bucket.objects.clear();
    context.client.source_object_store = source_client.get();
    expect_sequence({}, 2);
    context.replica_bucket.faults.is_unreachable = true;
    expect_refusal({}, "--bucket restore_source ignores it");
    expect_sequence({.bucket = "restore_source"}, 1);
}

TEST_F(BucketSelectionTest, ObsoleteSourceDoesNotHideTheReplicaOfItsSuccessor) {
    write_volume("v0");
    replace_nodes();
    source_bucket.objects = bucket.objects;
    const ArrayId source_id = array_id;
    start_restored_array();
    delete_objects(get_array_prefix(source_id));
    write_volume("v0");
    copy_to_replica();
    replace_nodes();
    bucket.objects.clear();
    context.client.source_object_store = source_client.get();
    EXPECT_THAT(restore_temporarily({}).status().ToString(), HasSubstr("choose one with --array-id"));
    EXPECT_THAT(try_to_export({"blank"}).status().ToString(), HasSubstr("choose one with --array-id"));
    expect_sequence({.array_id = array_id}, 2);
}

TEST_F(BucketSelectionTest, StripsOfASourceAreFoundInTheReplica) {
    write_volume("v0");
    copy_to_replica();
    replace_nodes();
    bucket.objects.clear();
    ASSERT_EQ(try_to_restore().status(), Status());
    start_blank_drives();
    expect_sequence({.array_id = array_id, .bucket = "object_store"}, 1);
    // That array has never served, so a repetition on blank drives selects its source.
    EXPECT_EQ(try_to_restore().value().source.bucket, "replica");
}

TEST_F(BucketSelectionTest, SourceInTheReplicaDoesNotCompeteWithItsSuccessor) {
    write_volume("v0");
    copy_to_replica();
    replace_nodes();
    const ArrayId source_id = array_id;
    start_restored_array();
    delete_objects(get_array_prefix(source_id));
    write_volume("v0");
    replace_nodes();
    expect_sequence({}, 2);
}

TEST_F(BucketSelectionTest, ReplicaOfARestoredArrayNeedsNoOtherBucket) {
    write_volume("v0");
    replace_nodes();
    const ArrayId source_id = array_id;
    start_restored_array();
    delete_objects(get_array_prefix(source_id));
    copy_to_replica();
    replace_nodes();
    bucket.faults.is_unreachable = true;
    EXPECT_EQ(inspect_bucket({.bucket = "replica"}).value().count_missing_strips(), 0);
    EXPECT_EQ(try_to_export({"blank", {.bucket = "replica"}}).status(), Status());
}

TEST_F(BucketSelectionTest, VerificationCountsNoStripOfASourceThatCanBeDeleted) {
    write_volume("v0");
    replace_nodes();
    ASSERT_EQ(try_to_restore().status(), Status());
    // The new array has none of its strips yet. Its replica, and a catalog that has released the source, need them all.
    for (auto& [key, object] : bucket.objects) {
        const std::optional<RestorePointKey> point_key = parse_restore_point_key(key);
        if (!point_key || point_key->array_id != array_id) continue;
        context.replica_bucket.objects[key] = object;
        RestorePointManifest manifest = decode_restore_point_manifest(*point_key, object).value();
        Catalog catalog = decode_catalog(manifest.catalog_root.checkpoint.state).value();
        catalog.restore.needed_source_ids.clear();
        manifest.catalog_root.checkpoint.state = encode_catalog(catalog);
        object = encode_restore_point_manifest(manifest);
    }
    context.client.replica_object_store = replica_client.get();
    for (const char* table : {"replica", "object_store"}) {
        const auto arrays = context.try_run_task(select_arrays(context.client, {array_id, "", table}), 1min).value();
        const auto list_unreadable_volumes = [&](InspectionOptions options) {
            auto inspection = inspect_restore_point(context.client, config, arrays.value().front(), std::move(options));
            const RestorePoint point = context.try_run_task(std::move(inspection), 1min).value().value();
            return point.list_volume_names(&InspectedVolume::is_unreadable);
        };
        EXPECT_THAT(list_unreadable_volumes({.ignores_unneeded_sources = true}), ElementsAre("v0", "blank"));
        EXPECT_THAT(list_unreadable_volumes({}), IsEmpty());
    }
}

// A root records too few timelines to join the two restore points, although the array has no fork.
TEST_F(BucketSelectionTest, ExpectedFailureReplicaIsUnambiguousAfterManyHoldsWithoutACopy) {
    copy_to_replica();
    for (int count = 0; count < 125; ++count) {
        update_catalog([&](Catalog& catalog) {
            return add_hold(catalog, context.client.random.generate_id(), "hourly", get_time_ms());
        });
        ASSERT_TRUE(context.wait_until(
            [&] { return array.get_catalog()->holds.size() == 1 && !array.get_catalog()->has_pending_hold(); }, 1min));
        update_catalog([](Catalog& catalog) { return release_hold(catalog, "hourly"); });
        ASSERT_TRUE(context.wait_until([&] { return array.get_catalog()->holds.empty(); }, 1min));
    }
    copy_to_replica();
    EXPECT_THAT(inspect_bucket({.bucket = "replica"}).status().ToString(), HasSubstr("ambiguous"));
}

TEST_F(BucketSelectionTest, MissingDataOfARecoverableVolumeIsNamed) {
    write_volume("v0");
    update_catalog([&](Catalog& catalog) {
        for (const char* name : {"v0", "blank"}) delete_volume(catalog, catalog.find_volume(name)->id, get_time_ms());
        return Status();
    });
    replace_nodes();
    EXPECT_THAT(inspect_bucket().value().list_volumes(), IsEmpty());
    delete_objects(get_strips_prefix(array_id));
    EXPECT_THAT(inspect_bucket().value().list_volume_names(&InspectedVolume::is_unreadable),
                ElementsAre("v0 (deleted)", "blank (deleted)"));
    EXPECT_THAT(try_to_restore().status().ToString(), HasSubstr("v0 (deleted)"));
}

TEST_F(BucketSelectionTest, HoldIsPartialIfARecoverableVolumeHasLostItsBlockMap) {
    write_volume("v0");
    replace_nodes();
    delete_objects(get_strips_prefix(array_id));
    ASSERT_EQ(try_to_restore({.accepts_data_loss = true}).status(), Status());
    run_controllers();
    update_catalog([&](Catalog& catalog) {
        for (const char* name : {"v0", "blank"}) delete_volume(catalog, catalog.find_volume(name)->id, get_time_ms());
        return Status();
    });
    create_hold();
    EXPECT_EQ(array.get_catalog()->holds.begin()->second.state, HoldState::kPartial);
}

TEST_F(BucketSelectionTest, RestoreNeedsAdminTlsUnlessPlaintextIsAllowed) {
    replace_nodes();
    config.admin.allow_plaintext = false;
    EXPECT_THAT(try_to_restore().status().ToString(), HasSubstr("admin.allow_plaintext"));
    config.admin.allow_plaintext = true;
    EXPECT_EQ(try_to_restore().status(), Status());
}

TEST_F(BucketSelectionTest, VolumeThatItsShardHasFreedCountsAsMissingData) {
    update_catalog([&](Catalog& catalog) {
        return request_snapshot(catalog, "origin", {catalog.find_volume("blank")->id}, get_time_ms());
    });
    context.wait_for(10s);
    update_catalog([](Catalog& catalog) { return clone_snapshot(catalog, "blank@origin", "clone"); });
    write_volume("clone");
    context.wait_for(10s);
    const CatalogSnapshot earlier = array.get_catalog();
    update_catalog([](Catalog& catalog) {
        purge_volume(catalog, catalog.find_volume("clone")->id);
        return Status();
    });
    context.wait_for(10s);
    write_volume("v0");
    context.wait_for(10s);
    // As a forced takeover that accepts the earlier catalog.
    update_catalog([&](Catalog& catalog) {
        catalog.volumes = earlier->volumes;
        catalog.branches = earlier->branches;
        return Status();
    });
    array.crash_all(CrashMode::kKill);
    for (SimulatedDrive& drive : array.drives) drive.start();
    run_controllers();
    write_volume("v0");
    create_hold();
    EXPECT_EQ(array.get_catalog()->holds.begin()->second.state, HoldState::kPartial);
    replace_nodes();
    for (const ArraySelection& selection : {ArraySelection(), {.hold_name = "nightly"}, {.uses_newest_shards = true}}) {
        EXPECT_THAT(inspect_bucket(selection).value().list_volume_names(&InspectedVolume::is_unreadable),
                    ElementsAre("clone"));
        EXPECT_THAT(try_to_export({"clone", selection}).status().ToString(), HasSubstr("has damaged volume clone"));
        EXPECT_THAT(try_to_restore({selection}).status().ToString(), HasSubstr("lacks data of these volumes: clone"));
    }
    ASSERT_EQ(try_to_restore({.accepts_data_loss = true}).status(), Status());
    run_controllers();
    write_volume("v0");
    context.wait_for(10s);
    EXPECT_THAT(inspect_bucket({array_id}).value().list_volume_names(&InspectedVolume::is_unreadable),
                ElementsAre("clone"));
}

// The tests tell the volumes of one name apart by their sizes.
class ExportNameTest : public BackupTest {
public:
    VolumeId replace_volume(uint64_t size_bytes) {
        VolumeId deleted_id = 0;
        update_catalog([&](Catalog& catalog) {
            deleted_id = catalog.find_volume("blank")->id;
            delete_volume(catalog, deleted_id, get_time_ms());
            return size_bytes == 0 ? Status() : create_volumes(catalog, {"blank"}, size_bytes, "group");
        });
        return deleted_id;
    }

    bool try_to_create_snapshot(const std::string& name) {
        update_catalog([&](Catalog& catalog) {
            return request_snapshot(catalog, name, {catalog.find_volume("blank")->id}, get_time_ms());
        });
        return context.wait_until([&] { return array.get_catalog()->find_snapshot("blank@" + name).has_value(); }, 20s);
    }

    void create_snapshot() { ASSERT_TRUE(try_to_create_snapshot("daily")); }

    void delete_daily_snapshot() {
        update_catalog([](Catalog& catalog) { return delete_snapshot(catalog, "blank@daily"); });
    }
};

TEST_F(ExportNameTest, IdSelectsADeletedVolumeWhoseNameIsReused) {
    create_snapshot();
    const VolumeId first_id = replace_volume(2 * kMiB);
    context.wait_for(10s);
    EXPECT_EQ(try_to_export({"blank"}).value().size_bytes, 2 * kMiB);
    EXPECT_THAT(try_to_export({"blank@daily"}).status().ToString(), HasSubstr(fmt::format("--id {} ", first_id)));
    const ExportReport report = try_to_export({.name = "blank@daily", .volume_id = first_id}).value();
    EXPECT_EQ(report.size_bytes, kMiB);
    EXPECT_TRUE(report.is_deleted);

    const VolumeId second_id = replace_volume(0);
    context.wait_for(10s);
    EXPECT_THAT(try_to_export({"blank"}).status().ToString(), HasSubstr("2 deleted volumes"));
    EXPECT_EQ(try_to_export({.name = "blank", .volume_id = second_id}).value().size_bytes, 2 * kMiB);
    EXPECT_THAT(try_to_export({.name = "v0", .volume_id = second_id}).status().ToString(), HasSubstr("has no volume"));
}

TEST_F(ExportNameTest, ReusedSnapshotNameNeverGivesThePreviousSnapshot) {
    create_snapshot();
    context.wait_for(10s);
    const uint64_t time_ms = get_time_ms();
    bucket.faults.denials.push_back(
        {.operation = ObjectOperation::kPut, .prefix = get_restore_points_prefix(array_id)});
    replace_volume(2 * kMiB);
    create_snapshot();
    context.wait_for(1s);
    EXPECT_THAT(try_to_export({"blank@daily"}).status().ToString(), HasSubstr("after the newest restore point"));
    EXPECT_EQ(try_to_export({"blank@daily", {.max_time_ms = time_ms}}).value().size_bytes, kMiB);
    bucket.faults.denials.clear();
    EXPECT_EQ(try_to_export({"blank@daily"}).value().size_bytes, 2 * kMiB);
}

TEST_F(ExportNameTest, ReusedSnapshotNameNeverGivesThePreviousSnapshotOfTheReplica) {
    create_snapshot();
    copy_to_replica();
    replace_volume(2 * kMiB);
    create_snapshot();
    const ExportOptions options{"blank@daily", {.bucket = "replica"}};
    EXPECT_THAT(try_to_export(options).status().ToString(), HasSubstr("after the newest restore point"));
    copy_to_replica();
    EXPECT_EQ(try_to_export(options).value().size_bytes, 2 * kMiB);
}

TEST_F(ExportNameTest, ExportFromTheReplicaDoesNotWaitForAFirstBucketThatAnswersOnlyListings) {
    copy_to_replica();
    replace_nodes();
    bucket.faults.denials.push_back({.operation = ObjectOperation::kGet, .is_silent = true});
    const Duration original_timeout = std::exchange(bucket.timeout, 20s);
    const uint64_t start_time_ms = get_time_ms();
    EXPECT_EQ(try_to_export({"blank", {.bucket = "replica"}}).value().size_bytes, kMiB);
    EXPECT_LT(get_time_ms() - start_time_ms, 35s / 1ms);
    bucket.timeout = original_timeout;
    bucket.faults.denials.clear();
    ASSERT_TRUE(try_to_restore().ok());
    run_controllers();
}

TEST_F(ExportNameTest, VolumeThatOnlyAHoldKeepsHasNeitherGrantsNorTheNameOfAnExistingVolume) {
    update_catalog([](Catalog& catalog) {
        RETURN_IF_ERROR(add_host(catalog, "db", "", {"10.1.0.1"}));
        catalog.hosts.at("db").secrets = {{1, {.data_key = catalog.encryption.data_key_count}}};
        return set_grants(catalog, "db", {"blank"}, /*is_granted=*/true);
    });
    bucket.faults.denials.push_back(
        {.operation = ObjectOperation::kPut, .prefix = get_array_prefix(array_id) + "holds/"});
    create_hold();
    const VolumeId deleted_id = replace_volume(2 * kMiB);
    update_catalog([](Catalog& catalog) { return set_grants(catalog, "db", {"blank"}, /*is_granted=*/true); });
    const VolumeId existing_id = array.get_catalog()->find_volume("blank")->id;
    for (SimulatedController& controller : array.controllers) controller.crash(CrashMode::kKill);
    bucket.faults.denials.clear();
    run_controllers();  // The hold is taken again.
    ASSERT_TRUE(context.wait_until([&] { return !array.get_catalog()->has_pending_hold(); }, 1min));
    replace_nodes();

    const std::string revived_name = fmt::format("blank-{}", deleted_id);
    EXPECT_EQ(try_to_export({"blank", {.hold_name = "nightly"}}).value().size_bytes, 2 * kMiB);
    const Catalog catalog = try_to_restore({{.hold_name = "nightly"}}).value().catalog;
    EXPECT_EQ(catalog.volumes.at(existing_id).name, "blank");
    EXPECT_EQ(catalog.volumes.at(deleted_id).name, revived_name);
    EXPECT_THAT(catalog.hosts.at("db").granted_volumes, ElementsAre(existing_id));
    run_controllers();
}

TEST_F(ExportNameTest, ExportRightAfterTheReuseOfASnapshotNameWaitsForThatSnapshot) {
    create_snapshot();
    context.wait_for(10s);
    bucket.faults.denials.push_back({.operation = ObjectOperation::kPut, .prefix = get_array_prefix(array_id)});
    Timer timer(context.client.executor);
    timer.start(4s, [this] { bucket.faults.denials.clear(); });
    replace_volume(2 * kMiB);
    create_snapshot();
    EXPECT_EQ(try_to_export({"blank@daily"}).value().size_bytes, 2 * kMiB);
}

TEST_F(ExportNameTest, OnlyASnapshotWhoseNameTheBucketStillHasIsRefusedInAnOutage) {
    create_snapshot();
    context.wait_for(10s);
    bucket.faults.is_unreachable = true;
    delete_daily_snapshot();
    EXPECT_FALSE(try_to_create_snapshot("daily"));
    EXPECT_TRUE(try_to_create_snapshot("weekly"));
    replace_volume(2 * kMiB);
    EXPECT_FALSE(try_to_create_snapshot("weekly"));
    bucket.faults.is_unreachable = false;
    context.wait_for(20s);
    create_snapshot();
    EXPECT_EQ(try_to_export({"blank@daily"}).value().size_bytes, 2 * kMiB);
}

// The bucket has the rename, so the name is not ambiguous. The array does not record which renames the bucket has.
TEST_F(ExportNameTest, ExpectedFailureSnapshotNameOfARenamedVolumeIsUsableInAnOutage) {
    update_catalog([](Catalog& catalog) { return change_volume(catalog, "v0", {.name = "renamed"}); });
    update_catalog([&](Catalog& catalog) {
        return request_snapshot(catalog, "daily", {catalog.find_volume("renamed")->id}, get_time_ms());
    });
    context.wait_for(10s);
    ASSERT_TRUE(array.get_catalog()->find_snapshot("renamed@daily").has_value());
    bucket.faults.is_unreachable = true;
    EXPECT_TRUE(try_to_create_snapshot("weekly"));
    EXPECT_FALSE(try_to_create_snapshot("daily"));
}

TEST_F(ExportNameTest, SnapshotNameCanBeReusedInAnOutageThatFollowsItsDeletion) {
    create_snapshot();
    delete_daily_snapshot();
    context.wait_for(10s);
    bucket.faults.is_unreachable = true;
    create_snapshot();
}

}  // namespace
}  // namespace vdarray
