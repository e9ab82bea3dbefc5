// Variants of the schedules in bucket_schedules.h.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "simulation/bucket_damage.h"
#include "simulation/bucket_schedules.h"
#include "simulation/extra_nodes.h"
#include "simulation/restore_checks.h"

namespace vdarray {
namespace {

void expect_no_violation(const std::function<void(Script&)>& steps, size_t drive_group_count = 1) {
    const RunOptions options =
        make_run_options({.steps = steps, .drive_group_count = drive_group_count, .flush_age = 100ms});
    for (uint64_t seed = 1; seed <= 3; ++seed)
        EXPECT_EQ(run_seed(seed, options).violation, std::nullopt) << "seed " << seed;
}

TEST(BucketDamageTest, OldLogDevicesAreRefusedWhicheverOtherNodesKeepRunning) {
    for (const size_t drive_group_count : {1, 2}) {
        for (const size_t controller_count : {0, 1, 2}) {
            SCOPED_TRACE(fmt::format("drive_group_count={} controller_count={}", drive_group_count, controller_count));
            const OldDiskOptions options{.restarted_controller_count = controller_count, .reads_at_once = true};
            expect_no_violation([&](Script& script) { restart_every_drive_on_old_disks(script, options); },
                                drive_group_count);
        }
    }
}

TEST(BucketDamageTest, OldLogDevicesAreRefusedOnceTheBucketReturns) {
    expect_no_violation([](Script& script) {
        restart_every_drive_on_old_disks(script, {.reads_at_once = true, .has_bucket_outage = true});
    });
}

// The catalog and shard 1 do not change, so only shard 0 shows that the devices are old.
TEST(BucketDamageTest, CurrentLogDevicesServeAfterOldOnesWereRefused) {
    const auto steps = [](Script& script) {
        auto& drives = script.scenario.array.drives;
        std::vector<decltype(SimulatedDevice::contents)> other_contents;
        other_contents.reserve(drives.size());
        script.wait_for(5s);
        for (const SimulatedDrive& drive : drives) other_contents.push_back(drive.device.contents);
        script.write(script.connect(0));
        script.wait_for(5s);
        script.scenario.live_data_monitor.stop_checks();
        for (const bool exchanges_devices : {true, false, false, true}) {
            script.cut_power();
            script.wait_for(1s);
            for (size_t index = 0; exchanges_devices && index < drives.size(); ++index) {
                std::swap(drives[index].device.contents, other_contents[index]);
            }
            script.injector.heal_all();
            script.wait_for(5s);
        }
        script.scenario.expect_recovery();
        script.write(script.connect(1, 1));
        script.wait_for(5s);
        expect_restore(script.scenario, /*is_flushed=*/true);
    };
    EXPECT_EQ(run_seed(1, make_run_options({.steps = steps, .shard_count = 2, .flush_age = 100ms})).violation,
              std::nullopt);
}

TEST(BucketDamageTest, EmptiedBucketIsARestorePointOnceTheArrayIsHealthy) {
    for (const bool pauses_controllers : {false, true}) {
        SCOPED_TRACE(fmt::format("pauses_controllers={}", pauses_controllers));
        expect_no_violation(
            [&](Script& script) { lose_the_array_once_an_emptied_bucket_is_healthy(script, pauses_controllers); });
    }
}

// The bucket loses 6 objects of a segment while its flush waits for the seventh. Returns once a root copy refers to it.
void lose_objects_of_running_flush(Script& script, BucketDamage& damage) {
    SimulatedBucket& bucket = script.context.simulation.get_bucket();
    script.wait_for(6s);  // The drives have just listed their prefixes.
    bucket.faults.denials.push_back({.operation = ObjectOperation::kPut,
                                     .prefix = get_drive_prefix(script.scenario.array_id, kDriveGroupSize - 1)});
    script.write(script.connect(0));
    script.wait_for(500ms);
    BucketDamage::Objects objects = bucket.objects;
    EXPECT_EQ(std::erase_if(objects, [](const auto& object) { return parse_object_key(object.first).has_value(); }),
              kDriveGroupSize - 1);
    damage.replace_objects(std::move(objects));
    damage.expect_repair();  // No manifest has the segment yet.
    bucket.faults.denials.clear();
    const std::string end_key = get_key_after_prefix(get_restore_points_prefix(script.scenario.array_id));
    const auto get_newest_manifest_key = [&] { return std::prev(bucket.objects.lower_bound(end_key))->first; };
    const std::string previous_key = get_newest_manifest_key();
    EXPECT_TRUE(script.context.wait_until([&] { return get_newest_manifest_key() != previous_key; }, 10s));
}

TEST(BucketDamageTest, ObjectsLostDuringTheirFlushAreRepairedAfterItsCommit) {
    expect_no_violation([](Script& script) {
        BucketDamage damage(script.scenario);
        lose_objects_of_running_flush(script, damage);
        damage.wait_for_uncommitted_segments();
        expect_restore(script.scenario, /*is_flushed=*/true);
    });
}

TEST(BucketDamageTest, RestoreIsRefusedUntilObjectsLostDuringTheirFlushAreRepaired) {
    expect_no_violation([](Script& script) {
        BucketDamage damage(script.scenario);
        lose_objects_of_running_flush(script, damage);
        EXPECT_EQ(try_restore(script.scenario, {}).code(), StatusCode::kDataLoss);
    });
}

// The beacons show this loss, so the drives must not wait for a live set. See StripIndex::add_uncommitted_suspects.
TEST(BucketDamageTest, RolledBackObjectsOfARunningFlushAreRepairedBeforeItsCommit) {
    for (const bool empties_bucket : {false, true}) {
        SCOPED_TRACE(fmt::format("empties_bucket={}", empties_bucket));
        expect_no_violation([&](Script& script) {
            SimulatedBucket& bucket = script.context.simulation.get_bucket();
            BucketDamage damage(script.scenario);
            script.wait_for(3s);
            if (!empties_bucket) damage.save_copy();
            script.wait_for(10s);
            bucket.faults.denials.push_back(
                {.operation = ObjectOperation::kPut,
                 .prefix = get_drive_prefix(script.scenario.array_id, kDriveGroupSize - 1)});
            script.write(script.connect(0));
            script.wait_for(500ms);
            std::vector<std::string> strip_keys;
            for (const auto& [key, data] : bucket.objects) {
                if (parse_object_key(key)) strip_keys.push_back(key);
            }
            ASSERT_EQ(strip_keys.size(), kDriveGroupSize - 1);
            damage.replace_objects(damage.get_saved_copy());
            const auto is_stored = [&](const std::string& key) { return bucket.objects.contains(key); };
            EXPECT_TRUE(script.context.wait_until([&] { return std::ranges::all_of(strip_keys, is_stored); }, 15s));
            bucket.faults.denials.clear();
        });
    }
}

TEST(BucketDamageTest, UploadsThatWentToAnotherBucketAreRepeated) {
    std::vector<std::string> drives;
    for (const DriveNodeConfig& drive : make_base_config(1).drives) drives.push_back(drive.host);
    std::vector<std::string> nodes = drives;
    nodes.insert(nodes.end(), {"controller-0", "controller-1"});
    const std::vector<std::vector<std::string>> host_sets = {
        {"drive-00", "drive-01", "drive-02"}, {"controller-0"}, {"controller-0", "controller-1"}, drives, nodes};
    for (const std::vector<std::string>& hosts : host_sets) {
        for (const bool is_copy : {false, true}) {
            for (const Duration duration : {500ms, 3000ms, 10000ms}) {
                SCOPED_TRACE(
                    fmt::format("hosts={} is_copy={} duration={} ms", fmt::join(hosts, ","), is_copy, duration / 1ms));
                expect_no_violation([&](Script& script) { reroute_running_nodes(script, hosts, is_copy, duration); });
            }
        }
    }
}

// Returns when controller 0 has sent the first read of a round.
void wait_for_beacon_round(Script& script) {
    SimulatedBucket& bucket = script.context.simulation.get_bucket();
    Duration last_time = script.context.get_time();
    bool has_started = false;
    auto previous_observer = std::exchange(bucket.on_request, [&](std::string_view /*method*/, const std::string& key) {
        if (key != get_beacon_key(script.scenario.array_id, 0)) return;
        const Duration now = script.context.get_time();
        has_started |= now - std::exchange(last_time, now) > 1s;
    });
    EXPECT_TRUE(script.context.wait_until([&] { return has_started; }, 10s));
    bucket.on_request = std::move(previous_observer);
}

void expect_unchanged_backup(bool precedes_beacon_upload) {
    for (const std::vector<std::string>& hosts : std::vector<std::vector<std::string>>{
             {"drive-00", "drive-01", "drive-02"}, {"controller-0"}, {"controller-0", "drive-00"}}) {
        SCOPED_TRACE(fmt::format("hosts={}", fmt::join(hosts, ",")));
        expect_no_violation([&](Script& script) {
            SimulatedBucket& bucket = script.context.simulation.get_bucket();
            RecordedConnection* connection = script.connect(0);
            script.write(connection);
            script.wait_for(5s);
            const auto backup = std::make_shared<SimulatedBucket::Objects>(bucket.objects);
            const auto list_data_keys = [&] {
                std::vector<std::string> keys;
                for (const auto& [key, data] : *backup) {
                    if (parse_object_key(key) || parse_root_copy_key(key)) keys.push_back(key);
                }
                return keys;
            };
            const std::vector<std::string> expected_keys = list_data_keys();
            script.wait_for(3s);
            if (precedes_beacon_upload) wait_for_beacon_round(script);
            for (const std::string& host : hosts) bucket.other_buckets[host] = backup;
            for (int count = 0; count < 20; ++count) {
                script.write(connection);
                script.wait_for(300ms);
                const auto names =
                    script.context.try_run_task(script.scenario.live_data_monitor.list_missing_copies(), 1s);
                for (const std::string& name : names.value()) EXPECT_FALSE(parse_object_key(name)) << name;
            }
            bucket.other_buckets.clear();
            EXPECT_EQ(list_data_keys(), expected_keys);
        });
    }
}

TEST(BucketDamageTest, ReroutedNodesChangeNoBackupAndFlushNothingIntoIt) {
    expect_unchanged_backup(/*precedes_beacon_upload=*/false);
}

TEST(BucketDamageTest, BeaconThatWentToABackupIsNotAnnounced) {
    expect_unchanged_backup(/*precedes_beacon_upload=*/true);
}

// Expected failure: see journal/transient-absence-gave-eio.md.
TEST(BucketDamageTest, ExpectedFailureReadWaitsForADriveThatABlankDuplicateHasReplaced) {
    const auto steps = [](Script& script) {
        script.write(script.connect(0));
        script.wait_for(5s);
        const Script::FaultId crash = script.injector.crash_drive(0, CrashMode::kKill);
        std::erase_if(script.context.simulation.get_bucket().objects, [](const auto& object) {
            const std::optional<StripKey> key = parse_object_key(object.first);
            return key && key->drive < 3;
        });
        for (const size_t drive : {1, 2}) script.scenario.array.drives[drive].directory.files.clear();
        script.injector.heal_after(start_extra_drive(script.scenario, 0, /*is_fork=*/false, nullptr).fault, 8s);
        script.injector.heal_after(crash, 8s);
        script.wait_for(3s);
        script.read(script.connect(0));
    };
    const RunResult result = run_seed(1, make_run_options({.steps = steps, .flush_age = 100ms}));
    EXPECT_TRUE(result.violation.value_or("").starts_with("I/O error")) << result.violation.value_or("passed");
}

// Reroutes `hosts` under load to a copy of the bucket that is `copy_age` old, and counts the strips that it gains.
size_t count_misrouted_strips(const std::vector<std::string>& hosts, Duration copy_age) {
    size_t strip_count = 0;
    expect_no_violation([&](Script& script) {
        SimulatedBucket& bucket = script.context.simulation.get_bucket();
        RecordedConnection* connection = script.connect(0);
        script.wait_for(5s);
        const auto copy = std::make_shared<SimulatedBucket::Objects>(bucket.objects);
        script.wait_for(copy_age);
        for (const std::string& host : hosts) bucket.other_buckets[host] = copy;
        script.write(connection);
        script.wait_for(8s);
        bucket.other_buckets.clear();
        for (const auto& [key, data] : *copy) strip_count += parse_object_key(key).has_value();
    });
    return strip_count;
}

// Expected failures: each count should be 0. See journal/route-change-to-another-bucket.md.
TEST(BucketDamageTest, ExpectedFailureReroutedDrivesUploadNothingToAReplicaWithTheCurrentBeacon) {
    EXPECT_EQ(count_misrouted_strips({"drive-00", "drive-01"}, /*copy_age=*/5s), 0U);
    EXPECT_GT(count_misrouted_strips({"drive-00", "drive-01"}, /*copy_age=*/0s), 0U);
}

TEST(BucketDamageTest, ExpectedFailureArrayUploadsNothingToACopyThatEveryNodeIsReroutedTo) {
    std::vector<std::string> hosts{"controller-0", "controller-1"};
    for (const DriveNodeConfig& drive : make_base_config(1).drives) hosts.push_back(drive.host);
    EXPECT_GT(count_misrouted_strips(hosts, /*copy_age=*/5s), 0U);
}

}  // namespace
}  // namespace vdarray
