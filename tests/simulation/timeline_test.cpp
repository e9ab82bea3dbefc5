// Which state a restore selects in a backup, and in a bucket with forks of one array.
#include "format/root_copy.h"
#include "simulation/array_format_fixture.h"

namespace vdarray {
namespace {

using testing::HasSubstr;

class TimelineTest : public ArrayFormatTest {
public:
    // Volume "v0" is in shard 0, and each write adds 1 to its sequence.
    TimelineTest() : ArrayFormatTest(/*flush_age=*/2s) {
        create_and_run_array();
        create_volume("v0");
        context.wait_for(10s);
    }

    void stop_all_nodes() {
        array.crash_all(CrashMode::kKill);
        context.wait_for(10s);
    }

    void restart_all_nodes() {
        array.crash_all(CrashMode::kKill);
        for (SimulatedDrive& drive : array.drives) drive.start();
        run_controllers();
        context.wait_for(10s);
    }

    // Returns the qualified name.
    std::string create_hold() {
        const Hold hold{"nightly", context.client.executor.get_unix_time_ms()};
        update_catalog([&](Catalog& catalog) {
            return add_hold(catalog, context.client.random.generate_id(), hold.name, hold.creation_time_ms);
        });
        context.wait_for(20s);
        return hold.get_qualified_name();
    }

    void expect_sequence(const ArraySelection& selection, Sequence expected_sequence) {
        const Result<RestorePoint> point = inspect_bucket(selection);
        ASSERT_EQ(point.status(), Status());
        EXPECT_EQ(point->shards[0].root.checkpoint.flushed_sequence, expected_sequence);
        EXPECT_THAT(point->list_volume_names(&InspectedVolume::is_unreadable), testing::IsEmpty());
    }

    void expect_refusal(const ArraySelection& selection, const std::string& expected_text) {
        EXPECT_THAT(inspect_bucket(selection).status().ToString(), HasSubstr(expected_text));
    }

    // Replaces the manifests with the root copies that format version 3 has.
    static void convert_to_version_3(SimulatedBucket::Objects& objects) {
        const auto add_root = [&](Root root, HoldId hold_id) {
            root.history = {};
            objects[format_root_copy_key({root.array_id, hold_id, root.shard, root.epoch, root.revision})] =
                encode_root_copy(root);
        };
        for (const auto& [key, object] : SimulatedBucket::Objects(objects)) {
            if (parse_root_copy_key(key)) add_root(decode_root_copy(key, object).value(), kNoHold);
            const std::optional<RestorePointKey> point_key = parse_restore_point_key(key);
            if (!point_key) continue;
            objects.erase(key);
            if (point_key->hold_id == kNoHold) continue;
            const RestorePointManifest manifest = decode_restore_point_manifest(*point_key, object).value();
            add_root(manifest.catalog_root, point_key->hold_id);
            for (const Root& root : manifest.shard_roots) add_root(root, point_key->hold_id);
        }
    }

    static void advance_times(SimulatedBucket::Objects& objects) {
        for (auto& [key, object] : objects) {
            const std::optional<RestorePointKey> point_key = parse_restore_point_key(key);
            if (!point_key) continue;
            RestorePointManifest manifest = decode_restore_point_manifest(*point_key, object).value();
            manifest.time_ms += 24h / 1ms;
            manifest.catalog_root.checkpoint.restore_point_ms += 24h / 1ms;
            object = encode_restore_point_manifest(manifest);
        }
    }
};

TEST_F(TimelineTest, LastHoldOfABackupIsUsedAlthoughEarlierManifestsHaveLaterTimes) {
    SimulatedBucket::Objects backup = copy_bucket_under_hold();
    advance_times(backup);
    for (int night = 0; night < 2; ++night) {
        restart_all_nodes();
        write_volume("v0");
        for (const auto& object : copy_bucket_under_hold()) {
            if (parse_object_key(object.first) || object.first.starts_with(get_holds_prefix(array_id)))
                backup.insert(object);
        }
    }
    stop_all_nodes();
    bucket.objects = backup;
    expect_sequence({}, 2);
    expect_sequence({.hold_name = "nightly"}, 2);
    expect_sequence({.uses_newest_shards = true}, 2);

    const std::string suffix = fmt::format("{:016x}", inspect_bucket().value().timeline_id);
    for (auto& [key, object] : bucket.objects) {
        if (key.ends_with(suffix)) object = Buffer::allocate_zeroed(100);
    }
    EXPECT_THAT(inspect_bucket({.hold_name = "nightly"}).value().omission.ToString(), HasSubstr(suffix));
}

TEST_F(TimelineTest, ForcedTakeoverRestartAndRestoreStartChildTimelines) {
    TimelineId parent_id = inspect_bucket().value().timeline_id;
    const auto expect_child_timeline = [&] {
        context.wait_for(10s);
        const std::vector<Timeline> timelines = inspect_bucket({array_id}).value().catalog_root.history.timelines;
        EXPECT_EQ(timelines.at(timelines.size() - 2).id, std::exchange(parent_id, timelines.back().id));
    };
    const auto force_takeover = [](ControllerNode& node) -> Task<Status> {
        node.force_takeover({ForceMode::kAcceptDataLoss});
        co_return Status();
    };
    ASSERT_TRUE(context.try_run_task(array.controllers[1].call(force_takeover), 2s));
    expect_child_timeline();
    restart_all_nodes();
    expect_child_timeline();
    start_blank_drives();
    ASSERT_EQ(run_restore(), Status());
    expect_child_timeline();
}

// The backup has the root copies from before the hold was taken again, and then also a catalog from after its release.
TEST_F(TimelineTest, HoldThatWasTakenAgainIsUsedBeforeAndAfterItsRelease) {
    write_volume("v0");
    bucket.faults.denials.push_back({.operation = ObjectOperation::kPut, .prefix = get_holds_prefix(array_id)});
    create_hold();
    SimulatedBucket::Objects backup = bucket.objects;
    const auto copy_prefix = [&](const std::string& prefix) {
        backup.insert(bucket.objects.lower_bound(prefix), bucket.objects.lower_bound(get_key_after_prefix(prefix)));
        return backup;
    };
    write_volume("v0");
    stop_all_nodes();
    bucket.faults = {};
    restart_all_nodes();
    copy_prefix(get_strips_prefix(array_id));
    const SimulatedBucket::Objects before_release = copy_prefix(get_holds_prefix(array_id));
    update_catalog([](Catalog& catalog) { return release_hold(catalog, "nightly"); });
    context.wait_for(10s);
    stop_all_nodes();
    for (const auto& objects :
         {before_release, copy_prefix(get_shard_roots_prefix(array_id, kNoHold, kCatalogShard))}) {
        bucket.objects = objects;
        expect_sequence({}, 2);
        expect_sequence({.uses_newest_shards = true}, 2);
    }
}

TEST_F(TimelineTest, ActiveHoldThatPredatesTheRecordedHistoryIsNoFork) {
    create_hold();
    for (size_t count = 0; count < TimelineHistory::kMaxTimelineCount; ++count) {
        update_catalog(
            [&](Catalog& catalog) { return add_hold(catalog, context.client.random.generate_id(), "other", 1); });
        update_catalog([](Catalog& catalog) { return release_hold(catalog, "other"); });
        context.wait_for(500ms);
    }
    write_volume("v0");
    context.wait_for(20s);
    stop_all_nodes();
    const TimelineHistory history = inspect_bucket().value().catalog_root.history;
    ASSERT_FALSE(history.contains_timeline(inspect_bucket({.hold_name = "nightly"}).value().timeline_id));
    EXPECT_EQ(history.timelines.size(), TimelineHistory::kMaxTimelineCount);
    Root root = inspect_bucket().value().catalog_root;
    root.checkpoint.state.clear();
    EXPECT_LT(encode(root).size(), 4 * kKiB);
    expect_sequence({}, 1);
}

TEST_F(TimelineTest, OldHoldDoesNotReplaceACorruptOrAbsentManifest) {
    create_hold();
    write_volume("v0");
    context.wait_for(20s);
    start_blank_drives();
    for (auto& [key, object] : bucket.objects) {
        if (key.starts_with(get_restore_points_prefix(array_id))) object = Buffer::allocate_zeroed(100);
    }
    EXPECT_THAT(run_restore().ToString(), HasSubstr("--newest-shards"));
    expect_sequence({.uses_newest_shards = true}, 1);
    const SimulatedBucket::Objects objects = bucket.objects;
    delete_objects(get_restore_points_prefix(array_id));
    EXPECT_THAT(run_restore().ToString(), HasSubstr("--newest-shards"));
    bucket.objects = objects;
    delete_objects(get_roots_prefix(array_id));
    EXPECT_THAT(run_restore().ToString(), HasSubstr("--accept-data-loss"));
    EXPECT_EQ(run_restore({.accepts_data_loss = true}), Status());
}

TEST_F(TimelineTest, EarlierManifestReplacesAnIncompleteOneOnlyOnRequest) {
    SimulatedBucket::Objects backup = bucket.objects;
    write_volume("v0");
    context.wait_for(20s);
    backup.insert(bucket.objects.begin(), bucket.objects.end());
    write_volume("v0");
    context.wait_for(20s);
    start_blank_drives();
    delete_objects(get_strips_prefix(array_id));
    bucket.objects.merge(backup);
    EXPECT_THAT(run_restore().ToString(), HasSubstr("--newest-complete"));
    expect_sequence({.skips_incomplete_points = true}, 1);

    // Without any complete one, --accept-data-loss must get the newest.
    bucket.objects.erase(bucket.objects.lower_bound(get_restore_points_prefix(array_id)));
    delete_objects(get_strips_prefix(array_id));
    EXPECT_EQ(inspect_bucket({.skips_incomplete_points = true}).value().shards[0].root.checkpoint.flushed_sequence, 2);
}

// A replica that receives no deletions gains 19,000 manifests per day.
TEST_F(TimelineTest, OnlyTheNeededManifestsOfAReplicaAreRead) {
    SimulatedBucket::Objects replica;
    const std::string prefix = get_restore_points_prefix(array_id);
    for (int count = 1; count <= 30; ++count) {
        write_volume("v0");
        context.wait_for(5s);
        for (const auto& object : bucket.objects) {
            if (count < 30 || object.first.starts_with(prefix)) replica.insert(object);
        }
    }
    stop_all_nodes();
    bucket.objects = replica;
    size_t read_count = 0;
    bucket.on_request = [&](std::string_view method, const std::string& key) {
        read_count += method == "GET" && parse_restore_point_key(key);
    };
    EXPECT_EQ(inspect_bucket().value().shards[0].root.checkpoint.flushed_sequence, 30);
    EXPECT_LE(std::exchange(read_count, 0), 2);
    expect_sequence({.skips_incomplete_points = true}, 29);
    EXPECT_LE(read_count, 5);
    bucket.on_request = nullptr;
}

TEST_F(TimelineTest, OnlyAManifestIsReportedAsOneInstant) {
    write_volume("v0");
    create_hold();
    stop_all_nodes();
    EXPECT_NE(inspect_bucket().value().instant_ms, std::nullopt);
    EXPECT_NE(inspect_bucket({.hold_name = "nightly"}).value().instant_ms, std::nullopt);
    EXPECT_EQ(inspect_bucket({.uses_newest_shards = true}).value().instant_ms, std::nullopt);
    convert_to_version_3(bucket.objects);
    EXPECT_EQ(inspect_bucket().value().instant_ms, std::nullopt);
    EXPECT_EQ(inspect_bucket({.hold_name = "nightly"}).value().instant_ms, std::nullopt);
}

TEST_F(TimelineTest, ShardsThatKeepTheirViewInAFailoverAreNoFork) {
    create_hold();
    for (SimulatedController& controller : array.controllers) {
        controller.crash(CrashMode::kKill);
        context.wait_for(10s);
        controller.start();
        context.wait_for(20s);
    }
    write_volume("v0");
    context.wait_for(10s);
    stop_all_nodes();
    for (const bool is_version_3 : {false, true}) {
        if (is_version_3) convert_to_version_3(bucket.objects);
        expect_sequence({}, 1);
        expect_sequence({.hold_name = "nightly"}, 0);
        expect_sequence({.timeline_id = inspect_bucket().value().timeline_id, .uses_newest_shards = true}, 1);
    }
}

class ForkTest : public TimelineTest {
public:
    // A fork of the stopped array makes 2 writes under higher epochs. The original then runs, and makes 1.
    void run_fork_and_original(const std::function<void()>& finish_fork) {
        stop_all_nodes();
        const SimulatedBucket::Objects original_objects = bucket.objects;
        const SimulatedBucket::Faults faults = bucket.faults;
        std::vector<decltype(array.drives[0].device.contents)> snapshots;
        snapshots.reserve(array.drives.size());
        for (const SimulatedDrive& drive : array.drives) snapshots.push_back(drive.device.contents);
        for (int count = 0; count < 2; ++count) {
            restart_all_nodes();
            write_volume("v0");
        }
        finish_fork();
        stop_all_nodes();
        fork_id = inspect_bucket().value().timeline_id;
        fork_objects = std::exchange(bucket.objects, original_objects);
        bucket.faults = faults;
        for (size_t index = 0; SimulatedDrive & drive : array.drives) drive.device.contents = snapshots[index++];
        restart_all_nodes();
        write_volume("v0");
        context.wait_for(20s);
    }

    void merge_buckets() {
        stop_all_nodes();
        original_id = inspect_bucket().value().timeline_id;
        bucket.objects.insert(fork_objects.begin(), fork_objects.end());
    }

    void keep_only_holds_of_fork() {
        std::erase_if(fork_objects, [&](const auto& object) {
            return !parse_object_key(object.first) && !object.first.starts_with(get_holds_prefix(array_id));
        });
    }

    void expect_choice(const ArraySelection& selection) {
        for (const TimelineId id : {original_id, fork_id})
            expect_refusal(selection, fmt::format("--timeline {:016x}", id));
    }

    SimulatedBucket::Objects fork_objects;
    TimelineId fork_id = kNoTimeline;
    TimelineId original_id = kNoTimeline;
};

TEST_F(ForkTest, TimelineSelectsEitherFork) {
    std::string fork_name;
    run_fork_and_original([&] { fork_name = create_hold(); });
    const std::string original_name = create_hold();
    merge_buckets();
    for (ArraySelection selection : {ArraySelection{}, {.hold_name = "nightly"}, {.uses_newest_shards = true}}) {
        expect_choice(selection);
        selection.timeline_id = original_id;
        expect_sequence(selection, 1);
        selection.timeline_id = fork_id;
        expect_sequence(selection, 2);
    }
    expect_sequence({.hold_name = original_name}, 1);
    expect_sequence({.hold_name = fork_name}, 2);
    expect_refusal({.hold_name = fork_name, .timeline_id = original_id}, "has no hold");
    expect_refusal({.timeline_id = 2}, "has no restore point on timeline 0000000000000002");
}

TEST_F(ForkTest, HoldOfAForkWhoseClockWasAheadIsRefused) {
    run_fork_and_original([&] { create_hold(); });
    keep_only_holds_of_fork();
    advance_times(fork_objects);
    merge_buckets();
    expect_choice({});
    expect_choice({.hold_name = "nightly"});
}

TEST_F(ForkTest, HoldOfAForkIsRefusedIfOnlyDataShardsShowTheOriginal) {
    run_fork_and_original([&] { create_hold(); });
    keep_only_holds_of_fork();
    merge_buckets();
    delete_objects(get_shard_roots_prefix(array_id, kNoHold, kCatalogShard));
    expect_choice({});
    delete_objects(get_restore_points_prefix(array_id));
    for (const bool is_version_3 : {false, true}) {
        if (is_version_3) convert_to_version_3(bucket.objects);
        for (const ArraySelection& selection :
             {ArraySelection{}, {.hold_name = "nightly"}, {.uses_newest_shards = true}})
            expect_refusal(selection, "is not known to belong to timeline");
    }
}

TEST_F(ForkTest, HoldThatWasPendingAtTheForkNeedsATimeline) {
    bucket.faults.denials.push_back({.operation = ObjectOperation::kPut, .prefix = get_holds_prefix(array_id)});
    const std::string name = create_hold();
    const auto complete_hold = [&] {
        stop_all_nodes();
        bucket.faults = {};
        restart_all_nodes();
        context.wait_for(20s);
    };
    run_fork_and_original(complete_hold);
    complete_hold();
    merge_buckets();
    expect_choice({.hold_name = name});
    expect_sequence({.hold_name = name, .timeline_id = original_id}, 1);
    expect_sequence({.hold_name = name, .timeline_id = fork_id}, 2);

    delete_objects(get_holds_prefix(array_id));
    bucket.objects.merge(fork_objects);
    expect_choice({.hold_name = name});
}

// The original continues without a takeover or a catalog change, so only the fork has a new timeline.
TEST_F(ForkTest, ForkOfARunningArrayDoesNotContinueItsLaterRestorePoints) {
    const SimulatedBucket::Objects common_objects = bucket.objects;
    std::vector<decltype(array.drives[0].device.contents)> snapshots;
    snapshots.reserve(array.drives.size());
    for (const SimulatedDrive& drive : array.drives) snapshots.push_back(drive.device.contents);
    write_volume("v0");
    context.wait_for(8s);
    stop_all_nodes();
    expect_sequence({}, 1);
    fork_id = inspect_bucket().value().timeline_id;
    fork_objects = std::exchange(bucket.objects, common_objects);
    for (size_t index = 0; SimulatedDrive & drive : array.drives) drive.device.contents = snapshots[index++];
    restart_all_nodes();
    for (int count = 0; count < 2; ++count) write_volume("v0");
    context.wait_for(20s);
    merge_buckets();
    expect_choice({});
}

TEST_F(ForkTest, ForksOfFormatVersion3AreRefused) {
    std::string fork_name;
    run_fork_and_original([&] { fork_name = create_hold(); });
    keep_only_holds_of_fork();
    stop_all_nodes();
    convert_to_version_3(bucket.objects);
    convert_to_version_3(fork_objects);
    merge_buckets();
    fork_id = inspect_bucket({.hold_name = fork_name}).value().timeline_id;
    expect_choice({});
    expect_choice({.hold_name = "nightly"});
    expect_sequence({.timeline_id = original_id}, 1);
    expect_sequence({.timeline_id = fork_id}, 2);
}

TEST_F(ForkTest, HoldOfFormatVersion3DoesNotUseTheRootOfACollidingHold) {
    write_volume("v0");
    const std::string name = create_hold();
    stop_all_nodes();
    convert_to_version_3(bucket.objects);
    const auto [held_key, held_object] = *bucket.objects.lower_bound(get_holds_prefix(array_id));
    RootCopyKey key = parse_root_copy_key(held_key).value();
    Root root = decode_root_copy(held_key, held_object).value();
    root.view = Epoch::make(1, 0, 0);
    ++root.checkpoint.flushed_sequence;
    for (int count = 0; count < 2; ++count) {
        key.revision = ++root.revision;
        bucket.objects[format_root_copy_key(key)] = encode_root_copy(root);
    }
    expect_sequence({.hold_name = name}, 1);
    bucket.objects.erase(held_key);
    expect_refusal({.hold_name = name}, "under the same id");
}

}  // namespace
}  // namespace vdarray
