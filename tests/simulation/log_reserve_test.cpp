// A bulk writer leaves log space to the commits of other volumes.
#include <gtest/gtest.h>

#include "simulation/script.h"

namespace vdarray {
namespace {

constexpr uint32_t kBulkWriteSize = 256 * kKiB;
constexpr size_t kMaxQueueDepth = 4;

Task<> repeat_bulk_write(RecordedConnection& connection, size_t range_index, const bool& is_stopped) {
    const uint64_t offset = connection.get_volume().size_bytes - (range_index + 1) * kBulkWriteSize;
    while (!is_stopped) {
        const BlockResult result = co_await connection.submit({BlockOperation::kWrite, offset, kBulkWriteSize});
        EXPECT_EQ(result.status(), Status());
        if (!result.ok()) break;
    }
}

void commit_beside_bulk_writes(Script& script, size_t queue_depth) {
    RunContext& context = script.context;
    RecordedConnection* bulk_connection = script.connect(0, 0);
    RecordedConnection* commit_connection = script.connect(1, 1);
    ASSERT_TRUE(bulk_connection != nullptr && commit_connection != nullptr);
    for (SimulatedDrive& drive : script.scenario.array.drives) drive.device.write_bandwidth = 16 * kMiB;
    script.set_bucket_reachable(false);
    bool is_stopped = false;
    TaskScope bulk_writes(context.client.executor);
    for (size_t index = 0; index < queue_depth; ++index)
        bulk_writes.spawn(repeat_bulk_write(*bulk_connection, index, is_stopped));

    const uint64_t offset = commit_connection->get_volume().size_bytes - kBlockSize;
    for (size_t commit_index = 0; commit_index < 50; ++commit_index) {
        script.wait_for(100ms);
        const auto result = context.simulation.try_run_task(
            context.client.executor, commit_connection->submit({BlockOperation::kWrite, offset, kBlockSize}), 100ms);
        ASSERT_TRUE(result && result->ok()) << "commit_index=" << commit_index;
    }
    is_stopped = true;
    script.set_bucket_reachable(true);
    EXPECT_TRUE(context.wait_until([&] { return bulk_writes.get_task_count() == 0; }, 20s));
}

// The parameter is the queue depth of the bulk writer, whose flow is sparse at depth 1.
class LogReserveTest : public testing::TestWithParam<size_t> {};

TEST_P(LogReserveTest, CommitsContinueBesideABulkWriterInABucketOutage) {
    RunOptions options =
        make_run_options({.steps = [](Script& script) { commit_beside_bulk_writes(script, GetParam()); },
                          .shard_count = 2,
                          .flush_age = 1s,
                          .log_size = 8 * kMiB});
    options.edit_tunables = [edit_directed_tunables = options.edit_tunables](Tunables& tunables) {
        edit_directed_tunables(tunables);
        tunables.workload.active_size = kMaxQueueDepth * kBulkWriteSize;
    };
    EXPECT_EQ(run_seed(1, options).violation, std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(QueueDepths, LogReserveTest, testing::Values(1, kMaxQueueDepth));

}  // namespace
}  // namespace vdarray
