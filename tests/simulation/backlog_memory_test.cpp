// The backlog of a bucket outage fits in a controller's memory.
#include <gtest/gtest.h>

#include "bench/nbd_client.h"
#include "catalog/volume_edits.h"
#include "drive/fragment_counter.h"
#include "format/backlog_index.h"
#include "simulation/script.h"

namespace vdarray {
namespace {

constexpr uint64_t kMemoryBytes = 2 * kMiB;
constexpr uint64_t kVolumeSize = 256 * kMiB;

// The blocks compress so well that they do not fill the logs.
Task<> write_volume(BlockClient& client, uint64_t& written_bytes) {
    const Buffer data = Buffer::allocate(kMaxRecordPayload);
    std::ranges::fill(data, 'a');
    for (; written_bytes < kVolumeSize; written_bytes += data.size()) {
        const BlockRequest write{BlockOperation::kWrite, written_bytes, kMaxRecordPayload, data};
        EXPECT_TRUE((co_await client.execute(write)).ok());
    }
}

TEST(BacklogMemoryTest, LogsAreFullBeforeTheirIndexTakesAThirdOfAControllersMemory) {
    const auto steps = [](Script& script) {
        RunContext& context = script.context;
        const CatalogUpdate update = [](Catalog& catalog) {
            return create_volumes(catalog, {"data"}, kVolumeSize, "");
        };
        ASSERT_TRUE(context.try_run_task(script.scenario.admin.update_catalog(update), 5s));
        const ControllerNodeConfig& node = context.config.controllers[0];
        const std::unique_ptr<BlockClient> client =
            context.try_run_task(connect_nbd(context.client.network, {node.host, node.nbd_port}, "data"), 5s)
                .value()
                .value();
        script.set_bucket_reachable(false);
        uint64_t written_bytes = 0;
        TaskScope writes(context.client.executor);
        writes.spawn(write_volume(*client, written_bytes));
        script.wait_for(20s);
        EXPECT_GT(written_bytes / kBlockSize * kIndexEntrySize, kMemoryBytes / 6);
        constexpr uint64_t kMaxCountingError = 2 * FragmentCounter::kSampleInterval;
        EXPECT_LT((written_bytes / kBlockSize - kMaxCountingError) * kIndexEntrySize, kMemoryBytes / 3);
        script.set_bucket_reachable(true);
        EXPECT_TRUE(context.wait_until([&] { return written_bytes == kVolumeSize; }, 120s));
    };
    RunOptions options = make_run_options({.steps = steps, .flush_age = 200ms, .log_size = 64 * kMiB});
    options.edit_tunables = [edit_tunables = options.edit_tunables](Tunables& tunables) {
        edit_tunables(tunables);
        tunables.config.controller.memory_bytes = kMemoryBytes;
    };
    EXPECT_EQ(run_seed(1, options).violation, std::nullopt);
}

}  // namespace
}  // namespace vdarray
