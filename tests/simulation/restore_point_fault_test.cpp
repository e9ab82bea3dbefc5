// Restore points under takeovers, hung or denied requests, and with long flush ages.
#include <gtest/gtest.h>

#include "admin/health.h"
#include "simulation/restore_checks.h"
#include "simulation/restore_point_schedules.h"

namespace vdarray {
namespace {

constexpr Duration kMaxAge = 10s;
const Duration kDefaultFlushAge = Config::Store().flush_age;

void expect_no_violation(const std::function<void(Script&)>& steps, Duration flush_age = kDefaultFlushAge) {
    const RunOptions options = make_run_options({.steps = steps, .shard_count = 4, .flush_age = flush_age});
    EXPECT_EQ(run_seed(1, options).violation, std::nullopt);
}

bool is_restore_point_stale(Script& script) {
    const ArrayStatus status = script.scenario.get_status(0).value();
    return assess_health(*status.config, status).is_restore_point_stale;
}

void deny_manifest_uploads(Script& script) {
    script.context.simulation.get_bucket().faults.denials = {
        {.operation = ObjectOperation::kPut, .prefix = get_restore_points_prefix(script.scenario.array_id)}};
}

// Reads the bucket, because `status` can understate the age.
Duration get_manifest_age(Script& script) {
    const RestorePointKey key = list_restore_points(script.scenario).back();
    const Buffer& object = script.context.simulation.get_bucket().objects.at(format_restore_point_key(key));
    const uint64_t time_ms = decode_restore_point_manifest(key, object).value().time_ms;
    return std::chrono::milliseconds(script.context.client.executor.get_unix_time_ms() - time_ms);
}

void expect_recent_manifests_during_writes(Script& script) {
    RecordedConnection* connection = script.connect(0);
    for (int count = 0; count < 200; ++count) {
        script.write(connection);
        script.wait_for(100ms);
        ASSERT_LE(get_manifest_age(script), kMaxAge);
    }
}

// Returns once the bucket has a manifest that it lacked at the call.
void wait_for_new_manifest(Script& script) {
    const RestorePointKey last_key = list_restore_points(script.scenario).back();
    const auto has_new_manifest = [&] { return list_restore_points(script.scenario).back() != last_key; };
    for (int count = 0; count < 1000 && !has_new_manifest(); ++count) script.wait_for(10ms);
    ASSERT_TRUE(has_new_manifest());
}

// Each run equals the first one until its fault, so the faults cover every step of one marker's barrier.
void sweep_marker(const std::function<Script::FaultId(Script&)>& inject_fault) {
    Duration marker_time{};
    const auto run_with_dependent_writes = [](const std::function<void(Script&)>& steps) {
        const auto run_and_restore = [&](Script& script) {
            script.injector.impair_controller_links(1, {.delay = 300us});
            TaskScope writes(script.context.client.executor);
            writes.spawn(run_dependent_writes(script.scenario));
            wait_for_new_manifest(script);
            steps(script);
            writes.cancel_all();
            script.scenario.array.crash_all(CrashMode::kKill);
            script.injector.heal_all();
            expect_restore(script.scenario, /*is_flushed=*/false);
        };
        expect_no_violation(run_and_restore, /*flush_age=*/100ms);
    };
    run_with_dependent_writes([&](Script& script) {
        wait_for_new_manifest(script);
        marker_time = script.context.get_time() - get_manifest_age(script);
    });
    for (Duration offset = -1ms; offset < 3ms; offset += 250us) {
        SCOPED_TRACE(offset / 1us);
        run_with_dependent_writes([&](Script& script) {
            script.wait_for(marker_time + offset - script.context.get_time());
            script.injector.heal_after(inject_fault(script), 1s);
            wait_for_new_manifest(script);
        });
    }
}

class MarkerFaultTest : public testing::TestWithParam<ControllerIndex> {};
INSTANTIATE_TEST_SUITE_P(Controllers, MarkerFaultTest, testing::Values(0, 1));

TEST_P(MarkerFaultTest, RestoreHasOneInstantAfterACrash) {
    sweep_marker([](Script& script) { return script.crash_controller(GetParam()); });
}

TEST_P(MarkerFaultTest, RestoreHasOneInstantAfterAPauseWithAFrozenClock) {
    sweep_marker([](Script& script) { return script.injector.pause_controller(GetParam(), ClockMode::kFrozen); });
}

TEST_P(MarkerFaultTest, RestoreHasOneInstantAfterAShortStallOfTheControlThread) {
    sweep_marker([](Script& script) {
        const Script::FaultId pause = script.injector.pause_controller_thread(GetParam(), /*thread=*/0);
        script.injector.heal_after(pause, 20ms);
        return pause;
    });
}

TEST_P(MarkerFaultTest, RestoreHasOneInstantAfterADrain) {
    sweep_marker([](Script& script) { return script.injector.drain_controller(GetParam()); });
}

TEST(RestorePointFaultTest, OneHungRequestDoesNotExceedTheAgeLimit) {
    for (const ObjectOperation operation : {ObjectOperation::kPut, ObjectOperation::kDelete}) {
        for (const char* key_substring : {"/points/", "/roots/ffff/", "/roots/0000/"}) {
            SCOPED_TRACE(key_substring);
            expect_no_violation([&](Script& script) {
                auto& faults = script.context.simulation.get_bucket().request_faults;
                faults.push_back({.operation = operation, .key_substring = key_substring});
                expect_recent_manifests_during_writes(script);
                EXPECT_TRUE(faults.empty());
            });
        }
    }
}

TEST(RestorePointFaultTest, IdleSuccessorDeletesTheSegmentsOfUnpublishedCheckpoints) {
    for (const int takeover_count : {1, 3}) {
        SCOPED_TRACE(takeover_count);
        expect_no_violation([takeover_count](Script& script) {
            SimulatedBucket& bucket = script.context.simulation.get_bucket();
            deny_manifest_uploads(script);
            for (int index = 0; index <= takeover_count; ++index) {
                if (index > 0) script.injector.heal_after(script.crash_controller((index - 1) % kControllerCount), 2s);
                script.wait_for(7s);
                script.write(script.connect(0));
                script.wait_for(30s);
            }
            bucket.faults.denials.clear();
            script.wait_for(30s);
            const auto is_strip = [](const auto& object) { return parse_object_key(object.first).has_value(); };
            // One segment has the data, and one the block map.
            EXPECT_EQ(std::ranges::count_if(bucket.objects, is_strip), 2 * kDriveGroupSize);
        });
    }
}

TEST(RestorePointFaultTest, CatalogChangeBehindUnflushedWritesIsNotStaleWithinTheFlushAge) {
    const auto steps = [](Script& script) {
        script.write(script.connect(0));
        ASSERT_TRUE(script.context.try_run_task(script.scenario.admin.create_volume(), kMaxAge));
        for (int count = 0; count < 700; ++count) {
            script.wait_for(100ms);
            ASSERT_FALSE(is_restore_point_stale(script)) << "count=" << count;
        }
        deny_manifest_uploads(script);
        ASSERT_TRUE(script.context.try_run_task(script.scenario.admin.create_volume(), kMaxAge));
        script.wait_for(16s);
        EXPECT_TRUE(is_restore_point_stale(script));
        script.context.simulation.get_bucket().faults.denials.clear();
    };
    expect_no_violation(steps, /*flush_age=*/1min);
}

}  // namespace
}  // namespace vdarray
