// Key rotation and the encryption of an existing array, under load and faults.
#include <gmock/gmock.h>

#include "admin/encryption_report.h"
#include "simulation/encryption_schedules.h"
#include "simulation/restore_checks.h"

namespace vdarray {
namespace {

using testing::IsEmpty;

// Returns false if the rotation completed within `event_count` events, and so before the fault.
bool run_interrupted_rotation(const std::function<void(Script&)>& inject_fault, uint64_t event_count) {
    bool was_interrupted = false;
    const auto steps = [&](Script& script) {
        Scenario& scenario = script.scenario;
        scenario.start_load();
        script.wait_for(200ms);
        TaskScope scope(script.context.client.executor);
        const Future<> completion = start_task(scope, rotate_to_new_key(scenario));
        scenario.wait_for_events(event_count);
        was_interrupted = !completion.is_ready();
        inject_fault(script);
        script.injector.heal_all();
        ASSERT_TRUE(script.context.wait_until([&] { return completion.is_ready(); }, 10s));
        EXPECT_EQ(scenario.array.get_catalog()->encryption.active_data_key, 2);
        scenario.expect_progress();

        script.cut_power();
        for (ControllerIndex index = 0; index < kControllerCount; ++index) set_key_file(scenario, index, {kNewKey});
        script.injector.heal_all();
        scenario.read_back_volumes();
        script.wait_for(3s);
        expect_restore(scenario, /*is_flushed=*/true);
    };
    RunOptions options =
        make_rotation_options({.steps = steps, .shard_count = 2, .flush_age = 100ms, .has_hosts = true});
    EXPECT_EQ(run_seed(1, options).violation, std::nullopt) << "event_count " << event_count;
    return was_interrupted;
}

void sweep_rotation(const std::function<void(Script&)>& inject_fault) {
    size_t run_count = 0;
    for (uint64_t event_count = 1; run_interrupted_rotation(inject_fault, event_count) && !testing::Test::HasFailure();
         event_count += 3 * kDriveGroupSize) {
        ++run_count;
    }
    EXPECT_GE(run_count, 10);
}

TEST(EncryptionTest, EitherControllerCanCrashAtAnyStepOfARotation) {
    for (ControllerIndex index = 0; index < kControllerCount; ++index) {
        sweep_rotation([index](Script& script) {
            script.crash_controller(index);
            script.scenario.expect_progress();
        });
    }
}

TEST(EncryptionTest, PowerCanFailAtAnyStepOfARotation) {
    sweep_rotation([](Script& script) { script.cut_power(); });
}

TEST(EncryptionTest, PlaintextIsReportedUntilADriveThatWasDownHasErasedIt) {
    const auto steps = [](Script& script) {
        Scenario& scenario = script.scenario;
        scenario.start_load();
        const Script::FaultId fault = script.injector.crash_drive(0, CrashMode::kKill, LogDamage::kNone);
        script.wait_for(10s);
        const ArrayStatus status = scenario.get_status(0).value();
        EXPECT_GT(count_plaintext_bytes(*status.config, status, *status.catalog), 0U);
        EXPECT_THAT(find_plaintext(scenario), testing::Contains("drive-00: log device"));
        script.injector.heal(fault);

        const auto is_erasing = [&] {
            return scenario.array.get_catalog()->encryption.plaintext_stage == PlaintextStage::kInFreeSpace;
        };
        ASSERT_TRUE(script.context.wait_until(is_erasing, 1min));
        script.wait_for(150ms);
        script.cut_power();
        script.injector.heal_all();
        expect_no_reported_plaintext(scenario);
        EXPECT_THAT(find_plaintext(scenario), IsEmpty());
    };
    const RunOptions options =
        make_run_options({.steps = steps, .shard_count = 2, .flush_age = 500ms, .has_hosts = true});
    EXPECT_EQ(run_seed(1, start_in_plaintext(options)).violation, std::nullopt);
}

// --gtest_random_seed selects other schedules.
TEST(EncryptionTest, AnExistingArrayIsEncryptedUnderRandomFaults) {
    const auto schedule = [](Scenario& scenario) {
        run_random_schedule(scenario);
        expect_no_reported_plaintext(scenario);
    };
    const uint64_t first_seed = std::max(1, GTEST_FLAG_GET(random_seed));
    for (uint64_t seed = first_seed; seed < first_seed + 8; ++seed) {
        EXPECT_EQ(run_seed(seed, start_in_plaintext({schedule})).violation, std::nullopt) << "seed " << seed;
    }
}

TEST(KeyRotationTest, RestorePointNeedsNoRootCopyOfTheCatalogThatHasTheNewKey) {
    EXPECT_EQ(run_seed(1, make_uncopied_key_options(/*uses_newest_shards=*/false)).violation, std::nullopt);
}

}  // namespace
}  // namespace vdarray
