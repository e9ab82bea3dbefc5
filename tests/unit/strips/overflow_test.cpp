// Strips that exceed drive.data_capacity.
#include "drive/local_strips.h"
#include "drive/overflow_strips.h"
#include "strip_cluster.h"

namespace vdarray {
namespace {

class CapacityOverflow : public StripCluster {
public:
    void restart_drives() {
        for (size_t drive = 0; drive < kDriveGroupSize; ++drive) {
            crash_drive(drive);
            start_drive(drive);
        }
        simulation.run_for(5s);
    }
    // Segments 3 and 4 fit on no drive.
    void overfill_drives() {
        config.drive.data_capacity = 3 * kStripSize;
        restart_drives();
        write_segments(0, 5);
        simulation.run_for(5s);
        for (const SimulatedDirectory* directory : directories) EXPECT_EQ(directory->files.size(), 3);
    }
};

TEST_F(CapacityOverflow, SegmentsAreReadableInABucketOutage) {
    overfill_drives();
    bucket.faults.error = absl::UnavailableError("503");
    simulation.run_for(1min);
    expect_readable(0, 5);
}

TEST_F(CapacityOverflow, StripsMoveToFreedSpaceWithoutADownload) {
    overfill_drives();
    delete_segments(0, 2);
    EXPECT_TRUE(wait_until_in_sync());
    EXPECT_EQ(drives[0]->get_counter("strip_refilled_bytes_total"), 0);
    expect_readable(2, 3);
}

TEST_F(CapacityOverflow, StripsInMemoryRepairTheBucket) {
    overfill_drives();
    std::erase_if(bucket.objects, [](const auto& object) { return parse_object_key(object.first).has_value(); });
    simulation.run_for(15s);
    EXPECT_EQ(count_strip_objects(), 5 * kDriveGroupSize);
    restart_drives();
    expect_readable(0, 5);
}

// Expected failure: see journal/full-disks-stopped-reads.md.
TEST_F(CapacityOverflow, ExpectedFailureSegmentsAreReadableInABucketOutageAfterTheDrivesRestart) {
    overfill_drives();
    restart_drives();
    bucket.faults.error = absl::UnavailableError("503");
    expect_readable(0, 3);
    EXPECT_THROW(expect_readable(3, 1), std::runtime_error);
}

// Expected failure: see journal/full-disks-stopped-reads.md. All drives of a drive group reach this state together.
TEST(OverflowStripsTest, ExpectedFailureDriveKeepsAnExcessOfOver512MiB) {
    Simulation simulation;
    const Runtime& runtime = simulation.get_runtime();
    SimulatedDirectory directory(simulation.get_scheduler());
    const std::unique_ptr<LocalDisk> disk = directory.open(dynamic_cast<SimulatedExecutor&>(runtime.executor));
    StripIndex index;
    StripMetrics metrics{runtime.metrics};
    const Buffer strip = Buffer::allocate_zeroed(8 * kMiB);
    LocalStrips strips(runtime.executor, *disk, index, metrics, /*capacity=*/strip.size());
    const auto try_to_keep_strip = [&](uint64_t number) {
        const StripKey key{.segment = {Epoch{7}, number}};
        const Status status = simulation.run_task(runtime.executor, strips.write_strip(key, strip));
        return status.ok() || strips.get_overflow().find_strip(key).has_value();
    };
    const uint64_t kept_count = 1 + 512 * kMiB / strip.size();
    for (uint64_t number = 0; number < kept_count; ++number) ASSERT_TRUE(try_to_keep_strip(number));
    EXPECT_FALSE(try_to_keep_strip(kept_count));
}

TEST(OverflowStripsTest, StaysWithinItsCapacity) {
    const Buffer strip = Buffer::allocate_zeroed(100);
    OverflowStrips strips(250);
    for (const ShardId shard : {0, 0, 1, 2}) strips.add_strip({.shard = shard}, strip);
    EXPECT_TRUE(strips.find_strip({.shard = 1}));
    EXPECT_FALSE(strips.find_strip({.shard = 2}));
    strips.remove_strip({.shard = 0});
    strips.remove_strips_if([](const StripKey& key) { return key.shard == 1; });
    for (const ShardId shard : {2, 3}) strips.add_strip({.shard = shard}, strip);
    EXPECT_FALSE(strips.find_strip({.shard = 1}));
    EXPECT_TRUE(strips.find_strip({.shard = 3}));
}

TEST(OverflowStripsTest, ConcatenatesRangesWithinTheStrip) {
    OverflowStrips strips;
    strips.add_strip({}, std::array<uint8_t, 4>{1, 2, 3, 4});
    const Buffer bytes = strips.read_strip({}, {{2, 2}, {0, 1}}).value_or(Buffer());
    EXPECT_TRUE(std::ranges::equal(bytes, std::array{3, 4, 1}));
    EXPECT_FALSE(strips.read_strip({}, {{2, 3}}));
    EXPECT_FALSE(strips.read_strip({}, {{5, 1}}));
}

}  // namespace
}  // namespace vdarray
