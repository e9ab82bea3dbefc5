#include "segment/local_segments.h"

#include "drive/strip_write_server.h"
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

TEST_F(LocalSegmentsTest, UploadRepeatsOnlyTheRecentUploadsThatTheBucketHasLost) {
    ASSERT_TRUE(simulation.run_task(get_executor(), store_segment(0)));
    const SegmentKeys keys = get_keys(0);
    ASSERT_TRUE(simulation.run_task(get_executor(), local_segments.upload_segment(keys, 2s)));
    bucket.objects.erase(format_object_key(keys[0]));
    get_object(keys[1]) = get_object(keys[1]).get_slice(0, kBlockSize);
    ASSERT_TRUE(simulation.run_task(get_executor(), local_segments.upload_segment(keys, 2s)));
    ASSERT_EQ(count_strip_objects(), keys.size());
    for (size_t index = 0; index < keys.size(); ++index) {
        EXPECT_TRUE(is_valid_strip(get_object(keys[index]), keys[index]));
        EXPECT_EQ(drives[keys[index].drive]->get_counter("strip_uploaded_bytes_total"),
                  (index < 2 ? 2 : 1) * kStripSize);
    }
}

TEST_F(LocalSegmentsTest, DriveRefusesStripsWhile512MiBWaitForItsDisk) {
    constexpr size_t kLargePayloadSize = 8 * kMiB;
    SegmentData data(drives.size(), kLargePayloadSize);
    data.append_bytes(0, Buffer::allocate_zeroed(kLargePayloadSize - kStripTrailerSize));
    const StripKey key = get_keys(0)[0];
    const Buffer strip = std::move(data).finish_strips(get_keys(0))[0];
    ASSERT_EQ(strip.size(), kLargePayloadSize);

    SimulatedProcess& process = simulation.add_process("slow-drive");
    const Runtime runtime = process.get_runtime();
    SimulatedDirectory& directory = simulation.add_directory();
    directory.latency = {.minimum = 1s, .maximum = 1s};
    const std::unique_ptr<LocalDisk> disk = directory.open(process.get_thread(0).executor);
    StripIndex index;
    StripMetrics metrics{runtime.metrics};
    LocalStrips local_strips(runtime.executor, *disk, index, metrics, kGiB);
    StripWriteServer server(runtime, index, local_strips, metrics);
    std::map<StatusCode, int> result_counts;
    TaskScope stores(runtime.executor);
    for (int count = 0; count < 66; ++count) {
        stores.spawn(forward_result(server.store_strip(key, strip),
                                    [&](const Status& status) { ++result_counts[status.code()]; }));
    }
    EXPECT_EQ(result_counts[StatusCode::kResourceExhausted], 2);
    simulation.run_for(10s);
    EXPECT_EQ(result_counts[StatusCode::kOk], 64);
    EXPECT_EQ(simulation.run_task(runtime.executor, server.store_strip(key, strip)), Status());
}

TEST_F(LocalSegmentsTest, StoreOnSilentlyDroppedConnectionsFailsSoonAndItsRetrySucceeds) {
    ASSERT_TRUE(simulation.run_task(get_executor(), store_segment(0)));
    for (const DriveNodeConfig& drive : config.drives)
        simulation.get_network().drop_connections("controller", drive.host);
    const Instant start_time = get_executor().get_time();
    EXPECT_FALSE(simulation.run_task(get_executor(), store_segment(1)));
    EXPECT_LT(get_executor().get_time() - start_time, 6s);
    simulation.run_for(100ms);
    EXPECT_TRUE(simulation.run_task(get_executor(), store_segment(1)));
}

TEST_F(LocalSegmentsTest, StoreKeepsItsConnectionsOnASlowLinkAndWhileTheDrivesArePaused) {
    simulation.get_network().options.window_size = 4 * kKiB;
    ASSERT_TRUE(simulation.run_task(get_executor(), store_segment(0)));
    simulation.get_network().set_interface_faults("controller", {.bandwidth = 15'000});
    EXPECT_TRUE(simulation.run_task(get_executor(), store_segment(1)));

    simulation.get_network().set_interface_faults("controller", {});
    simulation.run_for(10s);
    simulation.get_network().options.window_size = kMiB;
    for (const auto& drive : drives) drive->get_process().pause(ClockMode::kRunning);
    TaskScope stores(get_executor());
    bool is_stored = false;
    stores.spawn(forward_result(store_segment(2), [&](bool result) { is_stored = result; }));
    simulation.run_for(15s);
    for (const auto& drive : drives) drive->get_process().resume();
    EXPECT_TRUE(simulation.run_until([&] { return is_stored; }, 1s));
}

TEST_F(LocalSegmentsTest, RebuildForAnUploadDoesNotWaitForADriveThatDeliversNoStrip) {
    ASSERT_TRUE(simulation.run_task(get_executor(), store_segment(0)));
    const SegmentKeys keys = get_keys(0);
    ASSERT_TRUE(simulation.run_task(get_executor(), local_segments.upload_segment(keys, 2s)));
    bucket.objects.erase(format_object_key(keys[0]));
    crash_drive(keys[0].drive);
    directories[keys[1].drive]->latency = {.minimum = 1min, .maximum = 1min};
    const Duration start_time = simulation.get_elapsed_time();
    EXPECT_TRUE(simulation.run_task(get_executor(), local_segments.upload_segment(keys, 2s)));
    EXPECT_LT(simulation.get_elapsed_time() - start_time, 500ms);
    EXPECT_TRUE(is_valid_strip(get_object(keys[0]), keys[0]));
}

}  // namespace
}  // namespace vdarray
