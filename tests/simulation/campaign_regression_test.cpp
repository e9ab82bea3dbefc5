// Directed schedules for the causes of failed campaign seeds.
#include <gmock/gmock.h>

#include "format/object_keys.h"
#include "simulation/extra_nodes.h"
#include "simulation/restore_checks.h"
#include "simulation/script.h"

namespace vdarray {
namespace {

using testing::HasSubstr;

// The parameter is the seed.
class CampaignRegressionTest : public testing::TestWithParam<uint64_t> {
protected:
    static std::optional<std::string> find_violation(const DirectedSchedule& schedule) {
        return run_seed(GetParam(), make_run_options(schedule)).violation;
    }

    // Runs `steps` at the end of a bucket outage, whose backlog takes tens of seconds to flush.
    static std::optional<std::string> find_violation_with_backlog(const std::function<void(Script&)>& steps) {
        const auto run_steps = [&](Script& script) {
            RecordedConnection* connection = script.connect(0);
            script.set_bucket_reachable(false);
            for (size_t index = 0; index < 120; ++index) script.write(connection, index % 2);
            script.set_bucket_reachable(true);
            script.scenario.start_load();
            steps(script);
        };
        RunOptions options = make_run_options({.steps = run_steps, .flush_age = 200ms, .has_hosts = true});
        options.edit_tunables = [configure = options.edit_tunables](Tunables& tunables) {
            configure(tunables);
            tunables.config.controller.write_buffer_size = 128 * kKiB;
            tunables.bucket_latency = {.minimum = 150ms, .maximum = 200ms};
            tunables.workload.think_time = 200ms;
            make_flush_wait_for_bucket(tunables);
        };
        return run_seed(GetParam(), options).violation;
    }
};

INSTANTIATE_TEST_SUITE_P(Seeds, CampaignRegressionTest, testing::Range<uint64_t>(1, 4));

Buffer& get_beacon(Scenario& scenario, ControllerIndex controller) {
    return scenario.context.simulation.get_bucket().objects.at(get_beacon_key(scenario.array_id, controller));
}

bool wait_for_beacon_renewals(Script& script, ControllerIndex controller, int renewal_count, Duration timeout) {
    Buffer beacon = get_beacon(script.scenario, controller);
    const auto count_renewals = [&] {
        const Buffer previous_beacon = std::exchange(beacon, get_beacon(script.scenario, controller));
        if (!std::ranges::equal(previous_beacon, beacon)) --renewal_count;
        return renewal_count <= 0;
    };
    return script.context.wait_until(count_renewals, timeout);
}

// One late PUT restores an old beacon, and another one then raises its serial number by 2.
TEST_P(CampaignRegressionTest, LateBeaconUploadDoesNotMakeAStoppedSourceLookRunning) {
    const auto steps = [](Script& script) {
        script.write(script.connect(0));
        script.wait_for(5s);
        const Buffer previous_beacon = get_beacon(script.scenario, 1);
        ASSERT_TRUE(wait_for_beacon_renewals(script, 1, 2, 5s));
        const Buffer late_beacon = std::exchange(get_beacon(script.scenario, 1), previous_beacon);
        script.context.simulation.get_scheduler().schedule(
            2s, [&beacon = get_beacon(script.scenario, 1), late_beacon] { beacon = late_beacon; });
        expect_restore(script.scenario, /*is_flushed=*/true);
    };
    EXPECT_EQ(find_violation({.steps = steps, .flush_age = 100ms}), std::nullopt);
}

// Two late PUTs in ascending order look like two renewals.
TEST_P(CampaignRegressionTest, TwoLateBeaconUploadsDoNotMakeAStoppedSourceLookRunning) {
    const auto steps = [](Script& script) {
        script.write(script.connect(0));
        script.wait_for(5s);
        const Buffer previous_beacon = get_beacon(script.scenario, 1);
        std::map<Duration, Buffer> late_beacons_by_delay;
        for (const Duration delay : {2s, 4s}) {
            ASSERT_TRUE(wait_for_beacon_renewals(script, 1, 1, 5s));
            late_beacons_by_delay[delay] = get_beacon(script.scenario, 1);
        }
        Buffer& beacon = get_beacon(script.scenario, 1);
        beacon = previous_beacon;
        for (const auto& [delay, late_beacon] : late_beacons_by_delay)
            script.context.simulation.get_scheduler().schedule(delay,
                                                               [&beacon, value = late_beacon] { beacon = value; });
        expect_restore(script.scenario, /*is_flushed=*/true);
    };
    EXPECT_EQ(find_violation({.steps = steps, .flush_age = 100ms}), std::nullopt);
}

TEST_P(CampaignRegressionTest, BucketVerificationResumesAfterErrorsDespiteAHungDrive) {
    const auto steps = [](Script& script) {
        script.injector.pause_drive_thread(4, 1);
        SimulatedBucket::Faults& faults = script.context.simulation.get_bucket().faults;
        faults.error_probability = 1;
        script.wait_for(5s);
        faults.error_probability = 0;
        for (ControllerIndex controller = 0; controller < kControllerCount; ++controller)
            EXPECT_TRUE(wait_for_beacon_renewals(script, controller, 1, 5s)) << "controller " << int{controller};
    };
    EXPECT_EQ(find_violation({steps}), std::nullopt);
}

// A controller is verified just before it writes its second beacon.
TEST_P(CampaignRegressionTest, DriveWithoutBucketDoesNotDelayTheVerificationOfAController) {
    const auto steps = [](Script& script) {
        script.injector.deny_drive_access(4, {.operation = ObjectOperation::kGet, .is_silent = true});
        const Script::FaultId crash = script.injector.crash_controller(1, CrashMode::kKill);
        script.wait_for(1s);
        script.injector.heal(crash);
        EXPECT_TRUE(wait_for_beacon_renewals(script, 1, 2, 1s));
    };
    EXPECT_EQ(find_violation({steps}), std::nullopt);
}

TEST_P(CampaignRegressionTest, BacklogShrinksUnderLoadUntilARestartedDriveIsAdmitted) {
    const auto steps = [](Script& script) {
        const auto get_backlog = [&] {
            return script.scenario.get_status(0).value().shards.at(0).usage.unflushed_bytes;
        };
        script.restart_drives({1});
        ASSERT_GT(get_backlog(), 4 * kMiB);
        for (uint64_t backlog = get_backlog(); backlog > kMiB; backlog = get_backlog()) {
            script.wait_for(5s);
            script.scenario.expect_progress();
            ASSERT_LT(get_backlog(), backlog);
        }
        script.scenario.expect_recovery();
    };
    EXPECT_EQ(find_violation_with_backlog(steps), std::nullopt);
}

// The index of the evicted memtables exceeds the write buffer. Each flush takes 0.4 s, and 120 are needed.
TEST_P(CampaignRegressionTest, FlushOfABacklogIsPipelinedDespiteASmallWriteBuffer) {
    const auto steps = [](Script& script) {
        script.restart_drives({1});
        EXPECT_TRUE(
            script.context.wait_until([&] { return script.scenario.budget.list_failed_drives().empty(); }, 25s));
    };
    EXPECT_EQ(find_violation_with_backlog(steps), std::nullopt);
}

// Later flushes keep finishing, but none commits.
TEST_P(CampaignRegressionTest, WritesContinueWhileOneUploadKeepsFailing) {
    const auto steps = [](Script& script) {
        script.crash_controller(1);
        script.wait_for(3s);
        const Epoch epoch = script.scenario.get_status(0).value().shards.at(0).epoch;
        const StripKey key{.array_id = script.scenario.array_id, .segment = SegmentId::make(epoch, 0, 0)};
        auto& denials = script.context.simulation.get_bucket().faults.denials;
        denials = {{.operation = ObjectOperation::kPut, .prefix = format_object_key(key), .is_silent = true}};
        script.scenario.start_load();
        script.wait_for(10s);
        script.scenario.expect_progress();
        EXPECT_GT(script.scenario.get_status(0).value().shards.at(0).usage.unflushed_bytes, 512 * kKiB);
        denials.clear();
    };
    RunOptions options = make_run_options({.steps = steps,
                                           .shard_count = 2,
                                           .log_size = 32 * kMiB,
                                           .is_flush_waiting_for_bucket = true,
                                           .has_hosts = true});
    options.edit_tunables = [configure = options.edit_tunables](Tunables& tunables) {
        configure(tunables);
        tunables.config.controller.write_buffer_size = 256 * kKiB;
    };
    EXPECT_EQ(run_seed(GetParam(), options).violation, std::nullopt);
}

// Flush then has gaps of seconds, as in an overload.
TEST_P(CampaignRegressionTest, WritesDoNotWaitForABucketThatFailsSomeRequests) {
    const auto steps = [](Script& script) {
        RecordedConnection* connection = script.connect(0);
        SimulatedBucket::Faults& faults = script.context.simulation.get_bucket().faults;
        faults = {.error_probability = 0.3, .lost_reply_probability = 0.2};
        Duration max_latency{};
        for (int count = 0; count < 100; ++count) {
            script.wait_for(300ms);
            const Duration start_time = script.context.get_time();
            script.write(connection);
            max_latency = std::max(max_latency, script.context.get_time() - start_time);
        }
        EXPECT_LT(max_latency / 1ms, 2500);
        faults = {};
    };
    RunOptions options = make_run_options({.steps = steps, .log_size = 32 * kMiB});
    options.edit_tunables = [configure = options.edit_tunables](Tunables& tunables) {
        configure(tunables);
        tunables.config.controller.write_buffer_size = 256 * kKiB;
    };
    EXPECT_EQ(run_seed(GetParam(), options).violation, std::nullopt);
}

TEST_P(CampaignRegressionTest, OneFlushAdmitsTwoRestartedDrives) {
    const auto steps = [](Script& script) {
        const auto get_members = [&] { return script.scenario.get_status(1).value().shards.at(0).live_member_mask; };
        script.restart_drives({1, 2});
        script.wait_for(1s);
        script.crash_controller(0);
        script.wait_for(3s);
        for (int count = 0; count < 1200 && get_members() == 0b1111001; ++count) script.wait_for(100ms);
        script.wait_for(200ms);
        EXPECT_EQ(get_members(), 0b1111111);
    };
    EXPECT_EQ(find_violation_with_backlog(steps), std::nullopt);
}

TEST_P(CampaignRegressionTest, WritesResumeWhenThreeRestartedDrivesReturnToABacklog) {
    const auto steps = [](Script& script) {
        script.restart_drives({0, 3, 5});
        script.scenario.expect_progress();
    };
    EXPECT_EQ(find_violation_with_backlog(steps), std::nullopt);
}

TEST_P(CampaignRegressionTest, OnlyTheCompleteLogOfThreeRestartedDrivesIsReadmittedWithoutTheBucket) {
    for (const bool are_records_inherited : {false, true}) {
        const auto steps = [&](Script& script) {
            script.wait_for(8s);
            script.injector.save_log_device(0);
            script.set_bucket_reachable(false);
            script.write_only_to({0, 1, 2, 3, 4});
            script.write(script.connect(0), 1);  // Shows that the first record committed, so it is not repaired.
            const ControllerIndex owner = are_records_inherited ? 1 : 0;
            if (are_records_inherited) script.crash_controller(0);
            script.wait_for(3s);
            script.restart_drives({0}, LogDamage::kOld);
            script.restart_drives({1}, LogDamage::kBlank);
            script.wait_for(1s);
            const Script::FaultId crash = script.injector.crash_drive(2, CrashMode::kKill);
            script.wait_for(3s);
            EXPECT_THAT(script.scenario.get_status(owner).value().shards.at(0).problem,
                        HasSubstr("the admission of drive-00, drive-01"));
            script.injector.heal(crash);
            script.wait_for(3s);
            const ShardStatus status = script.scenario.get_status(owner).value().shards.at(0);
            EXPECT_EQ(status.live_member_mask, 0b1111100);
            EXPECT_EQ(status.problem, "");
            script.write(script.connect(owner), 1);
            script.cut_power();
        };
        EXPECT_EQ(find_violation({steps}), std::nullopt) << "are_records_inherited=" << are_records_inherited;
    }
}

TEST_P(CampaignRegressionTest, OlderRootCopyIsKeptWhileTheNewestIsAbsent) {
    const auto steps = [](Script& script) {
        auto& objects = script.context.simulation.get_bucket().objects;
        const std::string prefix = get_roots_prefix(script.scenario.array_id) + "0000/";
        const auto get_newest_key = [&] {
            const std::string key = std::prev(objects.upper_bound(prefix + '~'))->first;
            return key.starts_with(prefix) ? key : "";
        };
        script.wait_for(6s);
        const std::string older_key = get_newest_key();
        script.injector.crash_controller(0, CrashMode::kKill);
        ASSERT_TRUE(script.context.wait_until([&] { return get_newest_key() > older_key; }, 5s));
        objects.erase(get_newest_key());
        ASSERT_TRUE(script.context.wait_until([&] { return get_newest_key() != older_key; }, 10s));
        EXPECT_GT(get_newest_key(), older_key);
    };
    EXPECT_EQ(find_violation({steps}), std::nullopt);
}

// The hosts have no path to the duplicate, so only its peer can serve them.
TEST_P(CampaignRegressionTest, ControllerJoinsTheDuplicateOfItsPeerThatTheDrivesHaveAdmitted) {
    for (ControllerIndex index = 0; index < kControllerCount; ++index) {
        const auto steps = [index](Script& script) {
            const Script::Drives drives = {0, 1, 2, 3, 4, 5, 6};
            script.cut_power();
            script.injector.heal_all();
            const std::array partitions = {script.partition(0, drives), script.partition(1, drives)};
            script.wait_for(500ms);
            start_extra_controller(script.scenario, index, nullptr);
            script.wait_for(1s);
            for (const Script::FaultId partition : partitions) script.injector.heal(partition);
            script.scenario.start_load();
            script.scenario.expect_progress();
        };
        EXPECT_EQ(find_violation({.steps = steps, .has_hosts = true}), std::nullopt) << "index " << int{index};
    }
}

// The parameters say whether the second drive group came from an expansion, so that the configuration of controller 1
// lacks it, and whether the controllers reach each other.
class ElectionAfterPowerCutTest : public testing::TestWithParam<std::tuple<bool, bool>> {};

INSTANTIATE_TEST_SUITE_P(Partitions, ElectionAfterPowerCutTest, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(ElectionAfterPowerCutTest, ControllerThatReachesAllCatalogDrivesLeadsDespiteFewerDrivesInTotal) {
    const auto [is_expanded, has_peer_link] = GetParam();
    const auto steps = [&](Script& script) {
        if (is_expanded) script.scenario.start_expansion();
        script.scenario.expect_recovery();
        script.write(script.connect(0));
        const std::vector<Script::FaultId> faults = script.cut_power();
        script.partition(0, {1});
        if (!is_expanded) script.partition(1, {8, 9});
        if (!has_peer_link) script.partition_controllers();
        for (const Script::FaultId fault : faults) script.injector.heal(fault);
        script.scenario.start_load();
        script.scenario.expect_progress();
    };
    const RunOptions options = make_run_options({.steps = steps,
                                                 .shard_count = 4,
                                                 .drive_group_count = 2,
                                                 .added_drive_group_count = is_expanded ? 1U : 0U,
                                                 .has_hosts = true});
    for (uint64_t seed = 1; seed <= 3; ++seed)
        EXPECT_EQ(run_seed(seed, options).violation, std::nullopt) << "seed " << seed;
}

}  // namespace
}  // namespace vdarray
