// The replica can restore the restore point that the status reports for it.
#include <gtest/gtest.h>

#include "admin/health.h"
#include "simulation/random_faults.h"
#include "simulation/restore_checks.h"
#include "simulation/restore_point_schedules.h"

namespace vdarray {
namespace {

void enable_replica(Tunables& tunables) {
    Config& config = tunables.config;
    config.store.flush_age = 100ms;
    config.replica.endpoint = "http://replica";
    config.replica.interval = 100ms;
    config.replica.retention = 1s;
}

void choose_replica_faults(RunContext& context) {
    SimulationRandom& random = context.random;
    context.replica_bucket.faults = {.error_probability = random.choose_from({0.0, 0.2}),
                                     .lost_reply_probability = random.choose_from({0.0, 0.01}),
                                     .late_effect_probability = random.choose_from({0.0, 0.02}),
                                     .is_unreachable = random.generate_bool(0.15),
                                     .is_full = random.generate_bool(0.15)};
}

// Returns the time before which the replica has every acknowledged write, if a controller reports a restore point.
std::optional<Instant> find_reported_time(Scenario& scenario) {
    for (ControllerIndex controller = 0; controller < kControllerCount; ++controller) {
        const Instant query_time(scenario.context.get_time());
        const std::optional<ArrayStatus> status = scenario.get_status(controller);
        if (!status || !status->catalog_shard.replica || status->catalog_shard.replica->point_time_ms == 0) continue;
        return query_time - assess_health(*status->config, *status).replica_lag;
    }
    return std::nullopt;
}

void wait_for_replica(Scenario& scenario, Instant time) {
    scenario.expect_within("replica", 60s, [&] { return find_reported_time(scenario) >= time ? "" : "it lags"; });
}

void expect_restore_from_replica(Scenario& scenario, Instant included_time) {
    RunContext& context = scenario.context;
    scenario.array.crash_all(CrashMode::kKill);
    context.replica_bucket.faults = {};
    context.wait_for(context.simulation.get_bucket().max_effect_delay);
    context.simulation.get_bucket().objects.clear();
    const std::unique_ptr<ObjectStore> replica =
        context.replica_bucket.open(dynamic_cast<SimulatedExecutor&>(context.client.executor));
    context.client.replica_object_store = replica.get();
    expect_restore(scenario, {.source = {.bucket = "replica"}}, included_time);
}

void expect_no_violation(const RunOptions& options, uint64_t seed_count) {
    for (uint64_t seed = 1; seed <= seed_count; ++seed)
        EXPECT_EQ(run_seed(seed, options).violation, std::nullopt) << "seed=" << seed;
}

// The replica's faults last until the loss, so the newest restore point is often being copied.
TEST(ReplicaTest, ReportedRestorePointSurvivesRandomFaultsAndTheLossOfTheRegion) {
    const auto run_schedule = [](Scenario& scenario) {
        RunContext& context = scenario.context;
        wait_for_replica(scenario, Instant(context.get_time()));
        RandomFaults faults(scenario);
        TaskScope writes(context.client.executor);
        writes.spawn(run_dependent_writes(scenario));
        Instant reported_time = Instant::min();
        for (int count = 0; count < 8; ++count) {
            choose_replica_faults(context);
            faults.inject_fault(500ms, /*must_heal=*/true);
            context.wait_for(context.random.generate_log_duration(10ms, 1s));
            reported_time = std::max(reported_time, find_reported_time(scenario).value_or(Instant::min()));
        }
        scenario.injector.heal_all();
        writes.cancel_all();
        expect_restore_from_replica(scenario, reported_time);
    };
    const RunOptions options{.schedule = run_schedule, .edit_tunables = enable_replica};
    expect_no_violation(options, /*seed_count=*/20);
    // The ages that the shards report, rounding, or the last report of a silent leader understated the lag in these.
    for (const uint64_t seed : {113, 119, 260, 284, 378, 563})
        EXPECT_EQ(run_seed(seed, options).violation, std::nullopt) << "seed=" << seed;
}

std::optional<ReplicaStatus> get_replica_status(Scenario& scenario, ControllerIndex controller) {
    return scenario.get_status(controller).value_or(ArrayStatus()).catalog_shard.replica;
}

void restart_with_replica(Script& script, ControllerIndex controller, const Config::Replica& replica) {
    const Script::FaultId fault = script.crash_controller(controller);
    script.scenario.array.controllers[controller].own_config.emplace(script.context.config).replica = replica;
    script.injector.heal(fault);
    script.scenario.expect_recovery();
}

void run_with_replica(const std::function<void(Script&)>& steps) {
    RunOptions options = make_run_options({.steps = [&](Script& script) {
        script.write(script.connect(0));
        wait_for_replica(script.scenario, Instant(script.context.get_time()));
        steps(script);
    }});
    options.edit_tunables = [edit = options.edit_tunables](Tunables& tunables) {
        edit(tunables);
        enable_replica(tunables);
        tunables.config.replica.retention = 1h;
    };
    expect_no_violation(options, /*seed_count=*/1);
}

TEST(ReplicaTest, ControllerWithoutTheReplicaIsReportedAsFollowerAndAsLeader) {
    run_with_replica([](Script& script) {
        const auto expect_warning = [&](ControllerIndex controller) {
            const ArrayStatus status = script.scenario.get_status(controller).value();
            EXPECT_TRUE(std::ranges::any_of(assess_health(*status.config, status).problems,
                                            [](const auto& problem) {
                                                return problem.description.starts_with(
                                                    "controller-1 was started without [replica]");
                                            }))
                << "controller=" << int{controller};
        };
        restart_with_replica(script, 1, {});
        for (const ControllerIndex controller : {0, 1}) expect_warning(controller);
        script.crash_controller(0);
        script.wait_for(5s);
        expect_warning(1);
    });
}

// A problem should name the missing setting. See journal/replica-status-overstated.md.
TEST(ReplicaTest, ExpectedFailureLeaderWithoutTheReplicaIsReportedWhileItsPeerIsDown) {
    run_with_replica([](Script& script) {
        script.crash_controller(0);
        const Script::FaultId fault = script.crash_controller(1);
        script.scenario.array.controllers[1].own_config.emplace(script.context.config).replica = {};
        script.injector.heal(fault);
        script.wait_for(20s);
        const ArrayStatus status = script.scenario.get_status(1).value();
        ASSERT_EQ(status.catalog_shard.owner, 1);
        for (const Problem& problem : assess_health(*status.config, status).problems)
            EXPECT_EQ(problem.description.find("replica"), std::string::npos) << problem.description;
    });
}

TEST(ReplicaTest, RestorePointOfThePreviousBucketIsNotReportedForANewOne) {
    run_with_replica([](Script& script) {
        Config::Replica other_replica = script.context.config.replica;
        other_replica.bucket = "other";
        restart_with_replica(script, 1, other_replica);
        script.write(script.connect(0));
        wait_for_replica(script.scenario, Instant(script.context.get_time()));
        script.write(script.connect(0));
        script.wait_for(2s);
        script.context.replica_bucket.faults.is_unreachable = true;
        script.crash_controller(0);
        script.wait_for(5s);
        EXPECT_EQ(get_replica_status(script.scenario, 1).value().point_time_ms, 0);
    });
}

TEST(ReplicaTest, OldestReportedRestorePointHasItsStrips) {
    run_with_replica([](Script& script) {
        SimulatedBucket& bucket = script.context.replica_bucket;
        const uint64_t first_time_ms = get_replica_status(script.scenario, 0).value().point_time_ms;
        const std::string manifest_prefix = get_restore_points_prefix(script.scenario.array_id);
        while (std::next(bucket.objects.lower_bound(manifest_prefix))->first.starts_with(manifest_prefix))
            bucket.objects.erase(bucket.objects.lower_bound(manifest_prefix));
        const SimulatedBucket::Objects first_objects = bucket.objects;
        for (int count = 0; count < 20; ++count) {
            script.write(script.connect(0));
            script.wait_for(500ms);
        }
        script.wait_for(1min);
        EXPECT_EQ(get_replica_status(script.scenario, 0).value().oldest_point_time_ms, first_time_ms);
        // One drive's strips that the array no longer needs. Parity keeps the block map readable.
        const auto strip = std::ranges::find_if(first_objects, [&](const auto& object) {
            return parse_object_key(object.first) &&
                   !script.context.simulation.get_bucket().objects.contains(object.first);
        });
        ASSERT_NE(strip, first_objects.end());
        std::erase_if(bucket.objects, [&](const auto& object) {
            return first_objects.contains(object.first) && parse_object_key(object.first) &&
                   !script.context.simulation.get_bucket().objects.contains(object.first) &&
                   parse_object_key(object.first)->drive == parse_object_key(strip->first)->drive;
        });
        script.wait_for(1min);
        EXPECT_GT(get_replica_status(script.scenario, 0).value().oldest_point_time_ms, first_time_ms);
    });
}

TEST(ReplicaTest, ArchivedStripsAreCopiedAgain) {
    run_with_replica([](Script& script) {
        SimulatedBucket& bucket = script.context.replica_bucket;
        script.wait_for(5s);
        for (const auto& [key, data] : bucket.objects) {
            if (parse_object_key(key)) bucket.archived_keys.insert(key);
        }
        const size_t archived_count = bucket.archived_keys.size();
        script.wait_for(1min);
        EXPECT_LT(bucket.archived_keys.size(), archived_count);
        EXPECT_NE(get_replica_status(script.scenario, 0).value().point_time_ms, 0);
    });
}

TEST(ReplicaTest, StripsOfFailedCopiesAreDeletedAndTheRestorePointStaysWhole) {
    run_with_replica([](Script& script) {
        SimulatedBucket& replica = script.context.replica_bucket;
        const Instant included_time = find_reported_time(script.scenario).value();
        script.wait_for(1s);
        replica.faults.denials = {
            {.operation = ObjectOperation::kPut, .prefix = get_restore_points_prefix(script.scenario.array_id)}};
        const SimulatedBucket::Objects referenced_objects = replica.objects;
        std::set<std::string> copied_keys;
        const auto count_abandoned_strips = [&] {
            return std::ranges::count_if(copied_keys, [&](const std::string& key) {
                return replica.objects.contains(key) && !referenced_objects.contains(key) &&
                       !script.context.simulation.get_bucket().objects.contains(key);
            });
        };
        RecordedConnection* connection = script.connect(0);
        for (int count = 0; count < 30; ++count) {
            script.write(connection);
            script.wait_for(2s);
            for (const auto& [key, data] : replica.objects) copied_keys.insert(key);
        }
        ASSERT_GT(count_abandoned_strips(), 4 * kDriveGroupSize);
        script.wait_for(2min);
        // The segment at the floor of the replica's restore point stays until that expires.
        EXPECT_LE(count_abandoned_strips(), kDriveGroupSize);
        for (const auto& [key, data] : referenced_objects) EXPECT_TRUE(replica.objects.contains(key)) << key;
        EXPECT_GE(find_reported_time(script.scenario), included_time);

        replica.faults.denials.clear();
        const Instant end_time(script.context.get_time());
        wait_for_replica(script.scenario, end_time);
        expect_restore_from_replica(script.scenario, end_time);
    });
}

// Collection replaces the segments of each restore point long before they are copied.
TEST(ReplicaTest, SlowReplicaAdvancesUnderContinuousWrites) {
    const auto run_schedule = [](Scenario& scenario) {
        RunContext& context = scenario.context;
        TaskScope writes(context.client.executor);
        writes.spawn(run_dependent_writes(scenario));
        context.wait_for(1s);
        context.replica_bucket.latency = {.minimum = 500ms, .maximum = 800ms};
        context.replica_bucket.page_size = 1000;
        const Instant start_time(context.get_time());
        wait_for_replica(scenario, start_time);
        writes.cancel_all();
        context.replica_bucket.latency = context.simulation.get_bucket().latency;
        expect_restore_from_replica(scenario, start_time);
    };
    expect_no_violation({.schedule = run_schedule, .edit_tunables = enable_replica}, /*seed_count=*/3);
}

}  // namespace
}  // namespace vdarray
