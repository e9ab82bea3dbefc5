#include "segment/local_segments.h"

#include "strip_cluster.h"

namespace vdarray {
namespace {

class LocalSegmentsTest : public StripCluster {
protected:
    Task<bool> store_segment(uint64_t number) {
        SegmentData data(drives.size(), kPayloadSize);
        for (size_t index = 0; index < kNarrowDataStripCount; ++index)
            data.append_bytes(index, get_payload(number, index));
        const SegmentKeys keys = get_keys(number);
        const SegmentData::Strips strips = std::move(data).finish_strips(keys);
        co_return co_await local_segments.store_strips(keys, strips, /*may_be_stored=*/false);
    }

    LocalSegments& local_segments = bulk_storage->get_local_segments();
};

TEST_F(LocalSegmentsTest, QueriesAndUploadsDoNotWaitBehindStripsOnABusyLink) {
    simulation.get_network().options.window_size = 4 * kKiB;
    ASSERT_TRUE(simulation.run_task(get_executor(), store_segment(0)));
    simulation.get_network().set_interface_faults("controller", {.bandwidth = 1'000'000});
    TaskScope stores(get_executor());
    for (uint64_t number = 1; number <= 200; ++number) stores.spawn(forward_result(store_segment(number), [](bool) {}));
    simulation.run_for(100ms);
    const auto presences =
        simulation.run_task(get_executor(), local_segments.query_strips(std::vector<SegmentKeys>(1, get_keys(0))));
    EXPECT_EQ(presences.front().stored_strips.count(), drives.size());
    EXPECT_TRUE(simulation.run_task(get_executor(), local_segments.upload_segment(get_keys(0), 2s)));
    EXPECT_GT(stores.get_task_count(), 0);
}

}  // namespace
}  // namespace vdarray
