#include "strip_cluster.h"

namespace vdarray {
namespace {

class WideSegmentTest : public StripCluster {
public:
    static constexpr uint64_t kSegmentCount = kDriveGroupSize;

    WideSegmentTest() : StripCluster(/*seed=*/1, kWideSegmentWidth) { write_segments(0, kSegmentCount); }

    const SegmentKeys keys = get_keys(0);
};

TEST_F(WideSegmentTest, EachKeyNamesItsSegmentAndParityIsSpreadEvenly) {
    std::vector<size_t> parity_counts(kWideSegmentWidth);
    for (uint64_t counter = 0; counter < kDriveGroupSize; ++counter) {
        const SegmentKeys pair_keys = kShard.get_strip_keys(SegmentId::make(Epoch{1}, counter, 2, kWideSegmentWidth));
        for (size_t index = 0; index < kWideSegmentWidth; ++index) {
            EXPECT_EQ(get_strip_index(pair_keys.at(index)), index);
            EXPECT_EQ(get_segment_keys(pair_keys[index]), pair_keys);
            parity_counts.at(pair_keys[index].drive - kWideSegmentWidth) += index >= kWideDataStripCount;
        }
    }
    EXPECT_EQ(parity_counts, std::vector<size_t>(kWideSegmentWidth, 1));
}

TEST_F(WideSegmentTest, ReadThatWaitsForTheObjectStoreEndsOnceItsSegmentIsReleased) {
    bucket.faults.is_unreachable = true;
    for (SimulatedDirectory* directory : directories) directory->files.clear();
    bool is_released = false;
    size_t check_count = 0;
    const auto check_release = [&] {
        ++check_count;
        return is_released;
    };
    StripRead read{get_segment_id(0), 0, {kBlock}, [](ByteSpan) { return true; }, false, check_release};
    TaskScope scope(get_executor());
    std::optional<Status> status;
    scope.spawn(forward_result(worker_storage->read_strip(kShard, std::move(read)),
                               [&](const Result<Buffer>& bytes) { status = bytes.status(); }));
    simulation.run_for(100s);
    EXPECT_EQ(status, std::nullopt);
    EXPECT_LE(check_count, 1000);
    is_released = true;
    simulation.run_for(1s);
    EXPECT_TRUE(absl::IsUnavailable(status.value_or(Status())));
}

TEST_F(WideSegmentTest, AnyTwoDrivesMayBeDownWithoutTheObjectStore) {
    bucket.faults.is_unreachable = true;
    for (size_t first = 0; first < kWideSegmentWidth; ++first) {
        for (size_t second = 0; second < first; ++second) {
            for (const size_t drive : {first, second}) crash_drive(drive);
            expect_readable(0, 1);
            for (const size_t drive : {first, second}) start_drive(drive);
            simulation.run_for(1s);
        }
    }
    EXPECT_EQ(get_controller_counter("segment_object_reads_total"), 0);
}

TEST_F(WideSegmentTest, ReadsOfFourStoppedDrivesUseTheBucket) {
    for (size_t index = 0; index < 4; ++index) crash_drive(keys[index].drive);
    simulation.run_for(1s);
    expect_readable(0, 1);
    EXPECT_EQ(get_controller_counter("segment_object_reads_total"), 4);
}

TEST_F(WideSegmentTest, ReadCombinesTheOnlyValidCopiesOfDrivesAndObjects) {
    for (size_t index = 0; index < 4; ++index) crash_drive(keys[index].drive);
    for (const size_t index : {0, 1}) bucket.objects.erase(format_object_key(keys[index]));
    for (size_t index = 4; index < kWideSegmentWidth; ++index)
        flip_bit(index % 2 == 0 ? get_object(keys[index]) : get_file(keys[index]), kBlock.offset + index);
    EXPECT_EQ(read_block(0, 0), Status());
}

TEST_F(WideSegmentTest, DrivesRebuildTwoStripsWithoutAnyCopy) {
    for (const size_t index : {3, 12}) {
        crash_drive(keys[index].drive);
        directories[keys[index].drive]->files.clear();
        bucket.objects.erase(format_object_key(keys[index]));
        start_drive(keys[index].drive);
    }
    EXPECT_TRUE(simulation.run_until([this] { return count_strip_objects() == kSegmentCount * kWideSegmentWidth; }));
    EXPECT_TRUE(wait_until_in_sync());
    for (const size_t index : {0, 1}) crash_drive(keys[index].drive);
    bucket.faults.is_unreachable = true;
    expect_readable(0, 1);
}

TEST_F(WideSegmentTest, PausedDriveGroupDelaysWritesBrieflyAndCatchesUp) {
    for (size_t drive = 0; drive < kDriveGroupSize; ++drive) drives[drive]->get_process().pause();
    const Duration start_time = simulation.get_elapsed_time();
    write_segments(kSegmentCount, 10);
    EXPECT_LT(simulation.get_elapsed_time() - start_time, 500ms);
    for (size_t drive = 0; drive < kDriveGroupSize; ++drive) drives[drive]->get_process().resume();
    delete_segments(0, kSegmentCount);
    EXPECT_TRUE(wait_until_in_sync());
    EXPECT_EQ(count_strip_objects(), 10 * kWideSegmentWidth);
}

}  // namespace
}  // namespace vdarray
