#include <gmock/gmock.h>

#include "strip_cluster.h"

namespace vdarray {
namespace {

// The parameter is the duration of the fault.
class CatchUpTest : public StripCluster, public testing::WithParamInterface<Duration> {
protected:
    // Writes segments while the first `drive_count` drives have the fault that `set_fault(drive, is_active)` controls.
    void expect_only_missed_downloads(size_t drive_count, absl::FunctionRef<void(size_t, bool)> set_fault) {
        constexpr uint64_t kSegmentCount = 20;
        write_segments(0, kSegmentCount);
        bucket.on_request = [this](std::string_view method, const std::string& key) {
            if (method == "GET") downloaded_keys_.push_back(key);
        };
        for (size_t drive = 0; drive < drive_count; ++drive) set_fault(drive, true);
        TaskScope writes(get_executor());
        std::vector<std::string> missed_keys;
        for (uint64_t number = kSegmentCount; number < 2 * kSegmentCount; ++number) {
            writes.spawn(start_write(number));
            for (const StripKey& key : get_keys(number)) {
                if (key.drive < drive_count) missed_keys.push_back(format_object_key(key));
            }
            simulation.run_for(GetParam() / kSegmentCount);
        }
        for (size_t drive = 0; drive < drive_count; ++drive) set_fault(drive, false);
        simulation.run_for(30s);
        EXPECT_EQ(writes.get_task_count(), 0);
        EXPECT_EQ(count_strip_objects(), 2 * kSegmentCount * kDriveGroupSize);
        for (size_t drive = 0; drive < kDriveGroupSize; ++drive) EXPECT_TRUE(is_in_sync(drive)) << "drive " << drive;
        // This also rejects a repeated download. A strip that waited in a connection needs none.
        EXPECT_THAT(downloaded_keys_, testing::IsSubsetOf(missed_keys));
    }

private:
    std::vector<std::string> downloaded_keys_;
};

TEST_P(CatchUpTest, PausedDrivesDownloadOnlyMissedStripsWithoutListing) {
    expect_only_missed_downloads(2, [this](size_t drive, bool is_active) {
        is_active ? drives[drive]->get_process().pause() : drives[drive]->get_process().resume();
    });
    for (const auto& drive : drives) EXPECT_EQ(drive->get_counter("strip_listings_total"), kStartupListingCount);
}

TEST_P(CatchUpTest, FivePartitionedDrivesDownloadOnlyMissedStrips) {
    expect_only_missed_downloads(5, [this](size_t drive, bool is_active) {
        NetworkFabric& network = simulation.get_network();
        const std::string& host = config.drives[drive].host;
        is_active ? network.partition_hosts(controller->get_host(), host)
                  : network.reconnect_hosts(controller->get_host(), host);
    });
    for (const auto& drive : drives) EXPECT_LE(drive->get_counter("strip_listings_total"), kStartupListingCount + 1);
}

INSTANTIATE_TEST_SUITE_P(Durations, CatchUpTest, testing::Values(200ms, 5s, 60s));

}  // namespace
}  // namespace vdarray
