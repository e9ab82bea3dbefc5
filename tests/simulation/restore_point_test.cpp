// The instant, the age and the cost of restore points.
#include <gtest/gtest.h>

#include <ranges>

#include "admin/health.h"
#include "simulation/random_faults.h"
#include "simulation/restore_checks.h"
#include "simulation/restore_point_schedules.h"

namespace vdarray {
namespace {

constexpr Duration kMaxAge = 10s;
const Duration kDefaultFlushAge = Config::Store().flush_age;

void expect_no_violation(const std::function<void(Script&)>& steps, Duration flush_age = kDefaultFlushAge) {
    const RunOptions options = make_run_options({.steps = steps, .shard_count = 4, .flush_age = flush_age});
    for (uint64_t seed = 1; seed <= 2; ++seed)
        EXPECT_EQ(run_seed(seed, options).violation, std::nullopt) << "seed=" << seed;
}

HealthReport get_health(Script& script) {
    const ArrayStatus status = script.scenario.get_status(0).value();
    return assess_health(*status.config, status);
}

size_t count_strips(Script& script, ShardId shard) {
    return std::ranges::count_if(script.context.simulation.get_bucket().objects, [shard](const auto& object) {
        const std::optional<StripKey> key = parse_object_key(object.first);
        return key && key->shard == shard;
    });
}

void deny_uploads(Script& script, std::string prefix) {
    script.context.simulation.get_bucket().faults.denials.push_back(
        {.operation = ObjectOperation::kPut, .prefix = std::move(prefix)});
}

TEST(RestorePointTest, RestoreAfterRandomFaultsHasOneInstantOfDependentWrites) {
    const auto run_schedule = [](Scenario& scenario) {
        RandomFaults faults(scenario);
        TaskScope writes(scenario.context.client.executor);
        writes.spawn(run_dependent_writes(scenario));
        for (int count = 0; count < 8; ++count) {
            scenario.context.wait_for(scenario.context.random.generate_log_duration(1ms, 500ms));
            faults.inject_fault(500ms, /*must_heal=*/true);
        }
        scenario.injector.heal_all();
        faults.get_bucket_damage().expect_repair();
        writes.cancel_all();
        expect_restore(scenario, /*is_flushed=*/false);
    };
    const RunOptions options{.schedule = run_schedule,
                             .edit_tunables = [](Tunables& tunables) { tunables.config.store.flush_age = 100ms; }};
    for (uint64_t seed = 1; seed <= 20; ++seed)
        EXPECT_EQ(run_seed(seed, options).violation, std::nullopt) << "seed=" << seed;
}

TEST(RestorePointTest, RestoreLacksAtMostTenSecondsIfOnlyOneShardIsWritten) {
    for (const int write_count : {105, 120, 135, 150}) {
        expect_no_violation([write_count](Script& script) {
            script.context.simulation.get_bucket().latency = {.minimum = 100ms, .maximum = 200ms};
            RecordedConnection* connection = script.connect(1, /*shard=*/1);
            for (int count = 0; count < write_count; ++count) {
                script.write(connection);
                script.wait_for(100ms);
                EXPECT_LE(get_health(script).restore_point_age, kMaxAge);
            }
            expect_restore(script.scenario, {}, Instant(script.context.get_time() - kMaxAge));
        });
    }
}

// The age should stay within kMaxAge. See journal/healthy-with-old-restore-point.md.
TEST(RestorePointTest, ExpectedFailureRestorePointIsAtMostTenSecondsOldWithASlowBucket) {
    expect_no_violation([](Script& script) {
        script.context.simulation.get_bucket().latency = {.minimum = 900ms, .maximum = 1s};
        RecordedConnection* connection = script.connect(0);
        Duration max_age{};
        for (int count = 0; count < 80; ++count) {
            script.write(connection);
            script.wait_for(500ms);
            max_age = std::max<Duration>(max_age, get_health(script).restore_point_age);
        }
        EXPECT_GT(max_age / 1ms, kMaxAge / 1ms);
    });
}

TEST(RestorePointTest, IdleArrayPublishesItsLastWriteAndThenNothing) {
    expect_no_violation([](Script& script) {
        script.write(script.connect(0));
        script.wait_for(kMaxAge);
        EXPECT_EQ(get_health(script).restore_point_age, 0s);
        script.wait_for(20s);
        const std::vector<RestorePointKey> keys = list_restore_points(script.scenario);
        EXPECT_EQ(keys.size(), 1);
        script.wait_for(100s);
        EXPECT_EQ(list_restore_points(script.scenario), keys);
        EXPECT_EQ(get_health(script).health, Health::kHealthy);
        expect_restore(script.scenario, /*is_flushed=*/true);
    });
}

TEST(RestorePointTest, LongFlushAgeKeepsAWriteUnflushed) {
    const auto steps = [](Script& script) {
        script.write(script.connect(0));
        script.wait_for(60s);
        EXPECT_EQ(count_strips(script, /*shard=*/0), 0);
    };
    expect_no_violation(steps, /*flush_age=*/1h);
}

TEST(RestorePointTest, LossOfObjectsReplacesAnOutdatedRestorePointBeforeTheFlushAge) {
    const auto steps = [](Script& script) {
        const auto flush_first_shard = [&] {
            script.write(script.connect(0));
            script.restart_drives({0});
            script.scenario.expect_recovery();
            script.wait_for(2s);
        };
        flush_first_shard();
        // The shards of the other drive group stay unflushed.
        for (ShardId shard = 1; shard < 4; ++shard) script.write(script.connect(1, shard));
        const RestorePointKey key = list_restore_points(script.scenario).back();
        const auto is_replaced = [&] { return list_restore_points(script.scenario).back() != key; };
        flush_first_shard();
        ASSERT_FALSE(is_replaced());
        std::erase_if(script.context.simulation.get_bucket().objects, [](const auto& object) {
            const std::optional<StripKey> strip = parse_object_key(object.first);
            return strip && strip->drive == 1;
        });
        script.restart_drives({1});
        EXPECT_TRUE(script.context.wait_until(is_replaced, 10s));
    };
    const DirectedSchedule schedule{.steps = steps, .shard_count = 4, .drive_group_count = 2};
    EXPECT_EQ(run_seed(1, make_run_options(schedule)).violation, std::nullopt);
}

TEST(RestorePointTest, LossOfAnObjectThatIsNoLongerLiveIsReportedUntilTheRestorePointIsReplaced) {
    const auto steps = [](Script& script) {
        SimulatedBucket& bucket = script.context.simulation.get_bucket();
        const auto flush_first_shard = [&] {
            script.write(script.connect(0));
            script.restart_drives({0});
            script.scenario.expect_recovery();
            script.wait_for(2s);
        };
        flush_first_shard();
        const SimulatedBucket::Objects first_objects = bucket.objects;
        // The shards of the other drive group stay unflushed.
        for (ShardId shard = 1; shard < 4; ++shard) script.write(script.connect(1, shard));
        const RestorePointKey key = list_restore_points(script.scenario).back();
        const auto is_replaced = [&] { return list_restore_points(script.scenario).back() != key; };
        for (int count = 0; count < 12; ++count) flush_first_shard();
        script.wait_for(2min);
        ASSERT_FALSE(is_replaced());
        ASSERT_EQ(get_health(script).health, Health::kHealthy);

        // The last segment of the restore point has its block map, which a merge has replaced.
        const auto is_strip = [](const auto& object) {
            const std::optional<StripKey> strip = parse_object_key(object.first);
            return strip && strip->drive == 1;
        };
        const auto reversed = std::views::reverse(first_objects);
        ASSERT_EQ(bucket.objects.erase(std::ranges::find_if(reversed, is_strip)->first), 1);
        deny_uploads(script, get_restore_points_prefix(script.scenario.array_id));
        script.wait_for(40s);
        EXPECT_TRUE(script.scenario.get_status(0).value().catalog_shard.redundancy.is_root_copy_absent);
        EXPECT_EQ(get_health(script).health, Health::kDegraded);
        bucket.faults.denials.clear();
        EXPECT_TRUE(script.context.wait_until(is_replaced, 20s));
    };
    const DirectedSchedule schedule{.steps = steps, .shard_count = 4, .drive_group_count = 2};
    EXPECT_EQ(run_seed(1, make_run_options(schedule)).violation, std::nullopt);
}

TEST(RestorePointTest, AgeCountsUntilTheManifestIsUploaded) {
    expect_no_violation([](Script& script) {
        deny_uploads(script, get_restore_points_prefix(script.scenario.array_id));
        script.write(script.connect(0));
        script.wait_for(30s);
        EXPECT_GT(count_strips(script, /*shard=*/0), 0);
        EXPECT_GE(get_health(script).restore_point_age, 30s);
        EXPECT_TRUE(get_health(script).is_restore_point_stale);
        script.context.simulation.get_bucket().faults.denials.clear();
        script.scenario.expect_recovery();
    });
}

TEST(RestorePointTest, AbsentOrDamagedManifestOfAnIdleArrayIsReplaced) {
    for (const bool is_damaged : {false, true}) {
        expect_no_violation([is_damaged](Script& script) {
            SimulatedBucket::Objects& objects = script.context.simulation.get_bucket().objects;
            script.write(script.connect(0));
            script.wait_for(20s);
            const std::string key = format_restore_point_key(list_restore_points(script.scenario).back());
            objects.erase(key);
            if (is_damaged) objects[key] = Buffer::copy_from(Bytes(100));
            script.wait_for(35s);
            const std::vector<RestorePointKey> keys = list_restore_points(script.scenario);
            ASSERT_FALSE(keys.empty());
            EXPECT_GT(format_restore_point_key(keys.back()), key);
            expect_restore(script.scenario, /*is_flushed=*/true);
        });
    }
}

TEST(RestorePointTest, NewOwnerRetainsTheRestorePointOfItsPredecessor) {
    expect_no_violation(collect_garbage_after_a_takeover_while_another_shard_cannot_flush);
}

TEST(RestorePointTest, StalledShardDoesNotStopTheCollectionOfOthers) {
    const auto steps = [](Script& script) {
        for (uint16_t drive = 0; drive < kDriveGroupSize; ++drive)
            deny_uploads(script, get_shard_prefix(script.scenario.array_id, drive, /*shard=*/0));
        script.write(script.connect(0));
        RecordedConnection* connection = script.connect(1, /*shard=*/1);
        for (int count = 0; count < 40; ++count) {
            script.write(connection);
            script.wait_for(300ms);
        }
        script.wait_for(15s);
        // The live segments, and those of the published and of the pending restore point.
        EXPECT_LE(count_strips(script, /*shard=*/1), 6 * kDriveGroupSize);
        script.context.simulation.get_bucket().faults.denials.clear();
    };
    expect_no_violation(steps, /*flush_age=*/200ms);
}

// The follower's control thread runs only briefly between its pauses. Some of these intervals end between the
// preparation of a marker and its order. Each has its own run, because controller 1 yields its shards after a few
// pauses.
TEST(RestorePointTest, StalledShardDelaysOtherWritesOnceByAtMostTwoMilliseconds) {
    constexpr Duration kUndisturbedLatency = 600us;
    Duration run_interval{};
    int delayed_run_count = 0;
    const auto steps = [&](Script& script) {
        RunContext& context = script.context;
        RecordedConnection* connection = script.connect(0);
        const BlockRequest request{BlockOperation::kWrite, connection->get_volume().size_bytes - kBlockSize,
                                   kBlockSize};
        int delayed_count = 0;
        for (int round = 0; round < 4 && delayed_count == 0; ++round) {
            const Script::FaultId pause = script.injector.pause_controller_thread(1, /*thread=*/0);
            for (const Duration end_time = context.get_time() + 300ms; context.get_time() < end_time;) {
                const Duration start_time = context.get_time();
                const Future<BlockResult> reply = connection->submit(request);
                ASSERT_TRUE(context.wait_until([&] { return reply.is_ready(); }, 2ms));
                delayed_count += context.get_time() - start_time > kUndisturbedLatency;
                context.wait_for(5ms);
            }
            script.injector.heal(pause);
            context.wait_for(run_interval);
        }
        EXPECT_LE(delayed_count, 1);
        delayed_run_count += delayed_count;
    };
    for (run_interval = 10us; run_interval <= 300us; run_interval += 20us)
        expect_no_violation(steps, /*flush_age=*/10ms);
    EXPECT_GT(delayed_run_count, 0);
}

// No write should take 2 ms. See docs/restore-points.md.
TEST(RestorePointTest, ExpectedFailureSlowLinksOfThePeerDelayNoWriteByOverTwoMilliseconds) {
    const auto steps = [](Script& script) {
        RunContext& context = script.context;
        RecordedConnection* connection = script.connect(0);
        const BlockRequest request{BlockOperation::kWrite, connection->get_volume().size_bytes - kBlockSize,
                                   kBlockSize};
        script.write(connection);
        context.network.set_interface_faults("controller-1", {.delay = 4ms});
        Duration max_latency{};
        for (const Duration end_time = context.get_time() + 3s; context.get_time() < end_time; context.wait_for(1ms)) {
            const Duration start_time = context.get_time();
            const Future<BlockResult> reply = connection->submit(request);
            ASSERT_TRUE(context.wait_until([&] { return reply.is_ready(); }, 1s));
            max_latency = std::max(max_latency, context.get_time() - start_time);
        }
        EXPECT_GT(max_latency / 1us, 2500);
        context.network.set_interface_faults("controller-1", {});
    };
    expect_no_violation(steps, /*flush_age=*/200ms);
}

}  // namespace
}  // namespace vdarray
