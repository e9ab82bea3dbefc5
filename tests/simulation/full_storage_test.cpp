// Discard, deletion, takeover and restart without free space. docs/operations.md states what waits for space.
#include <gtest/gtest.h>

#include "simulation/script.h"
#include "simulation/storage_checks.h"

namespace vdarray {
namespace {

// Returns true if a request for the first range of the volume succeeds within Script::kStepTimeout.
bool try_request(Script& script, RecordedConnection* connection, BlockOperation operation,
                 uint32_t length = kMaxRecordPayload) {
    if (connection == nullptr) return false;
    const uint64_t offset = connection->get_volume().size_bytes - script.context.tunables.workload.active_size;
    const auto result = script.context.simulation.try_run_task(
        script.context.client.executor, connection->submit({operation, offset, length}), Script::kStepTimeout);
    return result && result->ok();
}

enum class FullResource { kLocalDisks, kBucket, kBucketAndLogs };

void set_full(Script& script, FullResource resource, bool is_full) {
    if (resource == FullResource::kLocalDisks) {
        for (SimulatedDrive& drive : script.scenario.array.drives) drive.directory.capacity = is_full ? 0 : UINT64_MAX;
    } else {
        script.context.simulation.get_bucket().faults.is_full = is_full;
    }
}

void run_steps(Script& script, FullResource resource) {
    using enum BlockOperation;
    Scenario& scenario = script.scenario;
    const bool has_log_space = resource != FullResource::kBucketAndLogs;
    VolumeWorkload& deleted = *script.context.try_run_task(scenario.admin.create_volume(), 10s).value();
    const auto deleted_connection =
        script.context.try_run_task(deleted.add_host(0, /*has_client_id=*/false).acquire_connection(), 10s);
    ASSERT_TRUE(try_request(script, deleted_connection.value(), kWrite));
    RecordedConnection* connection = script.connect(1);
    script.write(connection, 1);
    expect_clean_storage(scenario);

    set_full(script, resource, true);
    ASSERT_TRUE(try_request(script, connection, kWrite));
    if (resource != FullResource::kBucket) {
        constexpr int kWriteCount = 100;  // Twice what the logs hold.
        int count = 0;
        while (count < kWriteCount && try_request(script, connection, kWrite)) ++count;
        ASSERT_EQ(count == kWriteCount, has_log_space);
    }
    TaskScope scope(script.context.client.executor);
    const Future<> deletion = start_task(scope, scenario.admin.delete_volume(deleted));
    EXPECT_EQ(try_request(script, connection, kZero, kBlockSize), has_log_space);
    EXPECT_EQ(script.context.wait_until([&] { return deletion.is_ready(); }, Script::kStepTimeout),
              resource == FullResource::kLocalDisks)
        << "a volume's blocks are released once the bucket has its deletion";
    const CatalogSnapshot catalog = script.context.try_run_task(scenario.admin.read_catalog(), 1s).value();
    EXPECT_EQ(catalog->find_volume(deleted.get_record().volume.id), nullptr) << "the deletion itself needs no space";

    script.crash_controller(0);
    EXPECT_TRUE(try_request(script, script.connect(1), kRead)) << "after the takeover";
    EXPECT_EQ(try_request(script, script.connect(1), kZero, 2 * kBlockSize), has_log_space) << "after the takeover";
    script.cut_power();
    script.injector.heal_all();
    EXPECT_TRUE(try_request(script, script.connect(0), kRead)) << "after the restart";
    EXPECT_EQ(try_request(script, script.connect(0), kZero, 3 * kBlockSize), has_log_space) << "after the restart";

    set_full(script, resource, false);
    EXPECT_TRUE(script.context.wait_until([&] { return deletion.is_ready(); }, 10s));
    scenario.expect_recovery();
    EXPECT_TRUE(try_request(script, script.connect(0), kZero, 4 * kBlockSize));
    EXPECT_TRUE(try_request(script, script.connect(0), kWrite, kBlockSize));
    expect_clean_storage(scenario);
}

void expect_no_violation(FullResource resource) {
    const auto steps = [resource](Script& script) { run_steps(script, resource); };
    for (uint64_t seed = 1; seed <= 3; ++seed) {
        SCOPED_TRACE(fmt::format("seed {}", seed));
        EXPECT_EQ(run_seed(seed, make_run_options({.steps = steps, .flush_age = 1s, .log_size = kMiB})).violation,
                  std::nullopt);
    }
}

TEST(FullStorageTest, FullLocalDisksBlockNothing) { expect_no_violation(FullResource::kLocalDisks); }

TEST(FullStorageTest, FullBucketBlocksNothingWhileTheLogsHaveSpace) { expect_no_violation(FullResource::kBucket); }

TEST(FullStorageTest, FullLogsDelayOnlyMutationsUntilFlushResumes) {
    expect_no_violation(FullResource::kBucketAndLogs);
}

}  // namespace
}  // namespace vdarray
