// Takeover and flush while single bucket requests hang, or one controller has no access.
#include <gmock/gmock.h>

#include "simulation/bucket_access_schedules.h"
#include "simulation/bucket_outage_check.h"

namespace vdarray {
namespace {

using enum ObjectOperation;

void expect_no_violation(const DirectedSchedule& schedule) {
    for (uint64_t seed = 1; seed <= 3; ++seed)
        EXPECT_EQ(run_seed(seed, make_run_options(schedule)).violation, std::nullopt) << "seed " << seed;
}

// Waits until a new write is flushed, and the root that covers it is in the bucket.
void expect_current_restore_point(Script& script) {
    script.write(script.connect(0));
    script.wait_for(300ms);
    script.scenario.expect_within("restore point", 8s, [&] {
        const ShardStatus shard = script.scenario.get_status(0).value().shards.at(0);
        return shard.owner && shard.restore_point_age == 0s ? "" : "the write is not restorable";
    });
}

TEST(BucketWaitTest, ServiceResumesAfterAPowerCutAlthoughTwoListingsOfRootsHang) {
    const auto steps = [](Script& script) {
        auto& faults = script.context.simulation.get_bucket().request_faults;
        script.cut_power();
        faults.assign(2, {.operation = kList, .key_substring = "/roots/"});
        script.injector.heal_all();
        script.scenario.start_load();
        script.scenario.expect_progress();
        EXPECT_TRUE(faults.empty());
    };
    expect_no_violation({.steps = steps, .has_hosts = true});
}

TEST(BucketWaitTest, RestartedControllerFlushesAlthoughOneUploadHangs) {
    for (const char* key_substring : {"/tokens/0", "/roots/0000/", "/strips/0003/"}) {
        SCOPED_TRACE(key_substring);
        const auto steps = [&](Script& script) {
            auto& faults = script.context.simulation.get_bucket().request_faults;
            script.crash_controller(1);
            script.injector.crash_drive(3, CrashMode::kKill);
            script.injector.heal(script.injector.crash_controller(0, CrashMode::kKill));
            faults.push_back({.operation = kPut, .key_substring = key_substring});
            expect_current_restore_point(script);
            EXPECT_TRUE(faults.empty());
        };
        expect_no_violation({.steps = steps, .flush_age = 100ms});
    }
}

// A verified controller does not repeat a beacon upload, and no upload counts while the beacon is absent.
TEST(BucketWaitTest, FlushResumesInAnEmptiedBucketWhileABeaconUploadHangs) {
    const auto steps = [](Script& script) {
        SimulatedBucket& bucket = script.context.simulation.get_bucket();
        script.crash_controller(1);
        script.wait_for(5s);
        bucket.request_faults.push_back({.operation = kPut, .key_substring = "/tokens/0"});
        ASSERT_TRUE(script.context.wait_until([&] { return bucket.request_faults.empty(); }, 5s));
        bucket.objects.clear();
        expect_current_restore_point(script);
    };
    expect_no_violation({.steps = steps, .flush_age = 100ms});
}

TEST(BucketWaitTest, FlushResumesAfterARollbackWhileABeaconUploadHangs) {
    const auto steps = [](Script& script) {
        SimulatedBucket& bucket = script.context.simulation.get_bucket();
        script.crash_controller(1);
        script.wait_for(5s);
        const SimulatedBucket::Objects earlier_objects = bucket.objects;
        script.wait_for(5s);
        bucket.request_faults.push_back({.operation = kPut, .key_substring = "/tokens/0"});
        ASSERT_TRUE(script.context.wait_until([&] { return bucket.request_faults.empty(); }, 5s));
        bucket.objects = earlier_objects;
        expect_current_restore_point(script);
    };
    expect_no_violation({.steps = steps, .flush_age = 100ms});
}

TEST(BucketWaitTest, FlushResumesInAnEmptiedBucketWhileTheNewMarkerOrBeaconHangs) {
    for (const char* key_substring : {"/marker", "/tokens/0"}) {
        SCOPED_TRACE(key_substring);
        const auto steps = [&](Script& script) {
            SimulatedBucket& bucket = script.context.simulation.get_bucket();
            script.crash_controller(1);
            script.wait_for(5s);
            bucket.objects.clear();
            bucket.request_faults.push_back({.operation = kPut, .key_substring = key_substring});
            expect_current_restore_point(script);
            EXPECT_TRUE(bucket.request_faults.empty());
        };
        expect_no_violation({.steps = steps, .flush_age = 100ms});
    }
}

// The logs are full for `outage_duration` of the check's 10 s. Its hosts spend part of the time on controller 1.
DirectedSchedule make_full_log_schedule(Duration outage_duration, bool are_hosts_partitioned) {
    const auto steps = [=](Script& script) {
        script.set_bucket_reachable(false);
        RecordedConnection* connection = script.connect(0);
        for (int count = 0; count < 20; ++count) script.start_write(connection);
        script.wait_for(5s);
        script.injector.pause_controller(1, ClockMode::kRunning);
        if (are_hosts_partitioned) script.injector.partition_clients(0, LinkDirection::kBoth);
        script.context.simulation.get_scheduler().schedule(outage_duration, [&] { script.set_bucket_reachable(true); });
        expect_progress_without_bucket(script.scenario);
        script.wait_for(outage_duration);
    };
    return {.steps = steps, .log_size = 512 * kKiB};
}

TEST(BucketOutageCheckTest, LetsHostsReconnectAfterTheLogsWereFull) {
    for (Duration outage_duration = 5s; outage_duration < 10s; outage_duration += 1s) {
        SCOPED_TRACE(outage_duration / 1s);
        expect_no_violation(make_full_log_schedule(outage_duration, /*are_hosts_partitioned=*/false));
    }
}

TEST(BucketOutageCheckTest, DetectsAStallThatOutlastsTheFullLogs) {
    const RunOptions options = make_run_options(make_full_log_schedule(6s, /*are_hosts_partitioned=*/true));
    EXPECT_THAT(run_seed(1, options).violation, testing::Optional(testing::StartsWith("progress without bucket")));
}

// Controller 1 asks for the verdict on the restart first, but only controller 0 obtains it.
TEST(BucketWaitTest, TakeoverNeedsNoBucketOnceThePeerHasAcceptedTheRestartedDrives) {
    const auto steps = [](Script& script) {
        std::vector<Script::FaultId> faults = script.cut_power();
        const Script::FaultId first_controller_crash = faults.at(kDriveGroupSize);
        std::erase(faults, first_controller_crash);
        script.injector.deny_controller_access(1, {});
        for (const Script::FaultId fault : faults) script.injector.heal(fault);
        script.wait_for(4s);
        script.injector.heal(first_controller_crash);
        script.scenario.start_load();
        script.scenario.expect_progress();
        script.wait_for(2s);
        script.crash_controller(0);
        script.scenario.expect_progress();
    };
    expect_no_violation({.steps = steps, .has_hosts = true});
}

// The peer is in standby, so it does not compete with a controller that has clients.
TEST(BucketWaitTest, LeaderWithoutBucketAccessYieldsWhenADriveGroupRestarts) {
    for (const size_t first_drive : {size_t{0}, kDriveGroupSize}) {
        SCOPED_TRACE(first_drive);
        const auto steps = [&](Script& script) {
            const Script::FaultId crash = script.injector.crash_controller(1, CrashMode::kKill);
            script.wait_for(2s);
            script.injector.deny_controller_access(0, {});
            for (size_t slot = 0; slot < kDriveGroupSize; ++slot) script.restart_drives({first_drive + slot});
            script.wait_for(2s);
            script.injector.heal(crash);
            script.scenario.start_load();
            script.scenario.expect_progress();
        };
        expect_no_violation({.steps = steps, .shard_count = 4, .drive_group_count = 2, .has_hosts = true});
    }
}

TEST(BucketWaitTest, SlowControllerVerifiesARestartThatItsPeerCannotList) {
    for (const ControllerIndex slow_controller : {0, 1}) {
        SCOPED_TRACE(int{slow_controller});
        const auto steps = [&](Script& script) {
            const std::string& host = script.context.config.controllers[slow_controller].host;
            script.context.network.set_interface_faults(host, {.delay = 30ms});
            script.injector.deny_controller_access(1 - slow_controller, {.operation = kList});
            script.wait_for(5s);
            script.restart_drives({0, 1, 2, 3, 4, 5, 6});
            script.scenario.start_load();
            script.scenario.expect_progress();
            script.wait_for(10s);
            EXPECT_EQ(count_takeovers(script, [&] { script.wait_for(30s); }), 0);
        };
        expect_no_violation({.steps = steps, .shard_count = 2, .has_hosts = true});
    }
}

}  // namespace
}  // namespace vdarray
