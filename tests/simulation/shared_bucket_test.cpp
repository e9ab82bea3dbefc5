// What an array deletes from a bucket that another history of it needs.
#include <gtest/gtest.h>

#include "simulation/recovery_drill.h"
#include "simulation/restore_schedules.h"

namespace vdarray {
namespace {

void expect_no_violation(const std::function<void(Script&)>& steps) {
    EXPECT_EQ(run_seed(1, make_run_options({.steps = steps, .flush_age = 100ms})).violation, std::nullopt);
}

void write_repeatedly(Script& script, RecordedConnection* connection, int write_count) {
    for (int count = 0; count < write_count; ++count) {
        script.write(connection);
        script.wait_for(200ms);
    }
}

// The count should be 0. See journal/route-change-to-another-bucket.md.
TEST(SharedBucketTest, ExpectedFailureArrayDeletesNoStripOfACopyThatEveryNodeIsReroutedTo) {
    size_t deleted_count = 0;
    expect_no_violation([&](Script& script) {
        SimulatedBucket& bucket = script.context.simulation.get_bucket();
        RecordedConnection* connection = script.connect(0);
        write_repeatedly(script, connection, 5);
        script.wait_for(10s);
        const SimulatedBucket::Objects copy = bucket.objects;
        write_repeatedly(script, connection, 50);
        bucket.objects = copy;  // To the nodes, this equals the change of their routes.
        script.wait_for(20s);
        write_repeatedly(script, connection, 50);
        script.wait_for(20s);
        for (const auto& [key, data] : copy) deleted_count += parse_object_key(key) && !bucket.objects.contains(key);
    });
    EXPECT_GT(deleted_count, 0U);
}

// Returns the number of the paused original's live strips that the fork deletes within 20 s.
size_t count_deleted_live_strips() {
    size_t deleted_count = 0;
    expect_no_violation([&](Script& script) {
        SimulatedBucket& bucket = script.context.simulation.get_bucket();
        Config config = make_drill_config(script.context.config);
        config.object_store.endpoint += "-alias";  // Skips the wait for a change of the catalog.
        SimulatedArray fork(script.context, config);
        RecordedConnection* connection = script.connect(0);
        write_repeatedly(script, connection, 25);
        copy_log_devices(script.scenario.array, fork);
        script.scenario.live_data_monitor.stop_checks();
        // The original's root copies would refuse the fork.
        bucket.faults.denials = {
            {.operation = ObjectOperation::kPut, .prefix = get_roots_prefix(script.scenario.array_id)}};
        write_repeatedly(script, connection, 1);
        for (ControllerIndex index = 0; index < kControllerCount; ++index)
            script.injector.heal_after(script.injector.pause_controller(index, ClockMode::kFrozen), 21s);
        bucket.faults.denials.clear();
        bucket.on_request = [&](std::string_view method, const std::string& name) {
            const std::optional<StripKey> key = parse_object_key(name);
            deleted_count +=
                method == "DELETE" && key && script.scenario.array.drives[key->drive].has_valid_strip(*key);
        };
        start_fork(script, fork);
        script.wait_for(20s);
        bucket.on_request = nullptr;
        fork.crash_all(CrashMode::kKill);
    });
    return deleted_count;
}

// The count should be 0. See journal/lease-against-forks.md.
TEST(SharedBucketTest, ExpectedFailureForkWithTheSameDiskIdsDeletesNoLiveStripOfItsOriginal) {
    EXPECT_GT(count_deleted_live_strips(), 0U);
}

}  // namespace
}  // namespace vdarray
