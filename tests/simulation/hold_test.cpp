// Objects that the bucket loses or refuses while a hold is pending.
#include <gtest/gtest.h>

#include "format/object_keys.h"
#include "simulation/restore_checks.h"
#include "simulation/script.h"

namespace vdarray {
namespace {

void expect_no_violation(const std::function<void(Script&)>& steps) {
    const RunOptions options = make_run_options({.steps = steps, .shard_count = 2, .flush_age = 100ms});
    for (uint64_t seed = 1; seed <= 3; ++seed)
        EXPECT_EQ(run_seed(seed, options).violation, std::nullopt) << "seed=" << seed;
}

// Shard 0 takes the hold, and collects its held segments, while shard 1 cannot list its strips.
// With `delays_manifest`, every shard takes and audits it, and the upload of its manifest fails instead.
void lose_held_strips_after_audit(Script& script, bool crashes_controller, bool delays_manifest = false) {
    Scenario& scenario = script.scenario;
    RunContext& context = script.context;
    SimulatedBucket& bucket = context.simulation.get_bucket();
    if (delays_manifest) {
        bucket.faults.denials = {{.operation = ObjectOperation::kPut, .prefix = get_holds_prefix(scenario.array_id)}};
    } else {
        bucket.faults.denials = {{.operation = ObjectOperation::kList,
                                  .prefix = get_shard_prefix(scenario.array_id, /*drive=*/0, /*shard=*/1)}};
    }
    RecordedConnection* connection = script.connect(0);
    script.write(connection);
    const Instant hold_time(context.get_time());
    TaskScope hold(context.client.executor);
    hold.spawn(scenario.admin.create_hold("backup"));
    script.wait_for(2s);
    ASSERT_EQ(scenario.get_status(0).value().shards[0].holds.taken_ids.size(), 1);
    std::vector<StripKey> held_keys;
    for (const auto& [name, data] : bucket.objects) {
        if (const std::optional<StripKey> key = parse_object_key(name); key && key->shard == 0)
            held_keys.push_back(*key);
    }
    ASSERT_FALSE(held_keys.empty());

    const auto is_live = [&](const StripKey& key) { return scenario.array.drives[key.drive].has_valid_strip(key); };
    for (int count = 0; count < 100 && std::ranges::any_of(held_keys, is_live); ++count) {
        script.write(connection);
        script.wait_for(200ms);
    }
    ASSERT_TRUE(std::ranges::none_of(held_keys, is_live));
    for (const StripKey& key : held_keys)
        ASSERT_EQ(bucket.objects.erase(format_object_key(key)), 1) << format_object_key(key);
    if (delays_manifest) script.wait_for(15s);  // The periodic audit is not yet due.
    bucket.faults.denials.clear();
    if (crashes_controller) script.crash_controller(0);

    ASSERT_TRUE(context.wait_until([&] { return hold.get_task_count() == 0; }, 20s));
    script.injector.heal_all();
    expect_restore(scenario, {{scenario.array_id, "backup"}}, hold_time);
}

TEST(HoldTest, PendingHoldIsTakenAgainIfTheBucketLosesStripsAfterAnAudit) {
    for (const bool crashes_controller : {false, true}) {
        const auto steps = [&](Script& script) { lose_held_strips_after_audit(script, crashes_controller); };
        const RunOptions options = make_run_options({.steps = steps, .shard_count = 2, .flush_age = 100ms});
        for (uint64_t seed = 1; seed <= 3; ++seed) {
            EXPECT_EQ(run_seed(seed, options).violation, std::nullopt)
                << "seed=" << seed << " crashes_controller=" << crashes_controller;
        }
    }
}

TEST(HoldTest, AuditIsRepeatedIfTheUploadOfTheManifestFails) {
    expect_no_violation([](Script& script) {
        lose_held_strips_after_audit(script, /*crashes_controller=*/false, /*delays_manifest=*/true);
    });
}

TEST(HoldTest, UnreadableManifestOfAnEarlierHoldDoesNotBlockANewHold) {
    expect_no_violation([](Script& script) {
        TaskScope hold(script.context.client.executor);
        const auto is_finished = [&] { return hold.get_task_count() == 0; };
        script.write(script.connect(0));
        hold.spawn(script.scenario.admin.create_hold("monthly"));
        ASSERT_TRUE(script.context.wait_until(is_finished, 10s));
        script.context.simulation.get_bucket().faults.denials.push_back(
            {.operation = ObjectOperation::kGet,
             .prefix = get_restore_points_prefix(script.scenario.array_id,
                                                 script.context.get_catalog()->holds.begin()->first)});
        hold.spawn(script.scenario.admin.create_hold("nightly"));
        EXPECT_TRUE(script.context.wait_until(is_finished, 10s));
        script.context.simulation.get_bucket().faults.denials.clear();
    });
}

// The periodic retry takes a tenth of the audit interval: 3 s here, and 8 minutes for a shard of 5 TB.
TEST(HoldTest, FailedFinalAuditIsRepeatedBeforeThePeriodicRetry) {
    expect_no_violation([](Script& script) {
        Scenario& scenario = script.scenario;
        auto& denials = script.context.simulation.get_bucket().faults.denials;
        const auto get_hold_status = [&] { return scenario.get_status(0).value().shards[0].holds; };
        const auto get_prefix = [&](ShardId shard) { return get_shard_prefix(scenario.array_id, /*drive=*/0, shard); };
        script.write(script.connect(0));
        denials = {{.operation = ObjectOperation::kList, .prefix = get_prefix(1)}};
        TaskScope hold(script.context.client.executor);
        hold.spawn(scenario.admin.create_hold("backup"));
        for (int count = 0; count < 200 && get_hold_status().taken_ids.empty(); ++count) script.wait_for(20ms);
        ASSERT_EQ(get_hold_status().taken_ids.size(), 1);
        denials = {{.operation = ObjectOperation::kList, .prefix = get_prefix(0)}};
        script.wait_for(1s);
        ASSERT_EQ(scenario.get_status(0).value().shards[1].holds.taken_ids.size(), 1);
        ASSERT_EQ(get_hold_status().unaudited_ids.size(), 1);
        denials.clear();
        EXPECT_TRUE(script.context.wait_until([&] { return hold.get_task_count() == 0; }, 2s));
    });
}

}  // namespace
}  // namespace vdarray
