#include "store_fixture.h"

namespace vdarray {
namespace {

using VolumeUsageTest = StoreFixture;

class LargeVolumeUsageTest : public StoreFixture {
protected:
    static constexpr uint64_t kBlockCount = 260 * 1024;

    LargeVolumeUsageTest() {
        start_store({.strip_size = kMiB, .write_buffer_size = 256 * kMiB, .is_encrypted = false});
        const Buffer payload = Buffer::copy_from(Bytes(kMaxRecordPayload, 1));
        for (uint64_t offset = 0; offset < kBlockCount * kBlockSize; offset += payload.size()) {
            harness->write(kVolume, offset, payload);
            if (offset % (128 * kMiB) == 0) harness->flush_records();
        }
        harness->flush_records();
        simulation.run_for(2min);
        EXPECT_EQ(get_block_count(), kBlockCount);
        discard_blocks(0, 1);
        harness->flush_records();
        simulation.run_for(2min);
    }
    uint64_t get_block_count() { return find_volume_usage(get_store().get_status().volumes, kVolume).block_count; }
    void report_full_volume() {
        harness->pool_space = PoolSpace::make({{harness->pool_capacity}}, get_usage());
        harness->pool_space->full_volumes = {kVolume};
        simulation.run_for(1min);
    }
};

TEST_F(LargeVolumeUsageTest, LargeVolumeAtItsQuotaIsCountedAfterASmallDiscard) {
    ASSERT_EQ(get_block_count(), kBlockCount) << "a volume that can write needs no scan for this change";
    report_full_volume();
    EXPECT_EQ(get_block_count(), kBlockCount - 1);
}

// The count should stay at kBlockCount - 1. The earlier one puts the volume at its quota again, until the next scan.
TEST_F(LargeVolumeUsageTest, ExpectedFailureNewOwnerDoesNotCountADiscardedBlock) {
    report_full_volume();
    ASSERT_EQ(get_block_count(), kBlockCount - 1);
    harness->pool_space->full_volumes.clear();
    harness->crash_owners();
    ASSERT_TRUE(simulation.run_until([this] { return !get_store().get_status().are_volumes_uncounted; }));
    EXPECT_EQ(get_block_count(), kBlockCount);
}

// No pass can end, so the live bytes stay as they were before the discard or the drop.
class ReleasedBytesTest : public StoreFixture, public testing::WithParamInterface<std::tuple<Operation, bool>> {};

TEST_P(ReleasedBytesTest, EveryOwnerReportsWhatTheNextPassCanFree) {
    constexpr uint64_t kBlockCount = 500;
    const auto [operation, is_flushed] = GetParam();
    start_store({.flush_age = 1h});
    write_blocks(0, kBlockCount);
    for (uint64_t index = 0; index < kBlockCount; ++index)
        harness->write(kVolume + 1, index * kBlockSize, make_random_buffer(kBlockSize, index + 1));
    harness->flush_records();
    simulation.run_for(10s);
    const uint64_t live_bytes = get_usage().live_bytes;
    ASSERT_GT(live_bytes, 2 * kBlockCount * kBlockSize);
    ASSERT_EQ(get_usage().released_bytes, 0);

    harness->pool_space = PoolSpace();  // Without a capacity, no pass starts.
    simulation.run_for(1s);
    harness->apply_record(operation, kVolume, 0, operation == Operation::kZeroRange ? kBlockCount * kBlockSize : 0);
    if (is_flushed) harness->flush_records();
    for (int owner_index = 0; owner_index < 2; ++owner_index) {
        for (int count = 0; count < 5000; ++count, simulation.run_for(1ms)) {
            ASSERT_EQ(get_usage().live_bytes, live_bytes);
            ASSERT_GE(get_usage().released_bytes, kBlockCount * kBlockSize) << "owner_index=" << owner_index;
        }
        EXPECT_LT(get_usage().released_bytes, 0.6 * live_bytes);
        harness->crash_owners();
    }
}

INSTANTIATE_TEST_SUITE_P(Operations, ReleasedBytesTest,
                         testing::Combine(testing::Values(Operation::kZeroRange, Operation::kDropVolume),
                                          testing::Bool()));

TEST_F(VolumeUsageTest, NewOwnerMarksTheCountsOfTheLastPassAsUncounted) {
    start_store();
    write_blocks(0, 1000);
    harness->flush_records();
    simulation.run_for(10s);
    discard_blocks(0, 1);
    harness->flush_records();
    harness->crash_owners();
    ASSERT_TRUE(simulation.run_until([this] { return !get_store().get_status().are_volumes_uncounted; }));
    EXPECT_EQ(find_volume_usage(get_store().get_status().volumes, kVolume).block_count, 999);
}

}  // namespace
}  // namespace vdarray
