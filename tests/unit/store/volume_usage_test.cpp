#include "store_fixture.h"

namespace vdarray {
namespace {

using VolumeUsageTest = StoreFixture;

TEST_F(VolumeUsageTest, LargeVolumeAtItsQuotaIsCountedAfterASmallDiscard) {
    constexpr uint64_t kBlockCount = 260 * 1024;
    start_store({.strip_size = kMiB, .write_buffer_size = 256 * kMiB, .is_encrypted = false});
    const Buffer payload = Buffer::copy_from(Bytes(kMaxRecordPayload, 1));
    for (uint64_t offset = 0; offset < kBlockCount * kBlockSize; offset += payload.size()) {
        harness->write(kVolume, offset, payload);
        if (offset % (128 * kMiB) == 0) harness->flush_records();
    }
    harness->flush_records();
    simulation.run_for(2min);
    const auto get_block_count = [this] {
        return find_volume_usage(get_store().get_status().volumes, kVolume).block_count;
    };
    ASSERT_EQ(get_block_count(), kBlockCount);

    discard_blocks(0, 1);
    harness->flush_records();
    simulation.run_for(2min);
    ASSERT_EQ(get_block_count(), kBlockCount) << "a volume that can write needs no scan for this change";
    harness->pool_space = PoolSpace::make({{harness->pool_capacity}}, get_usage());
    harness->pool_space->full_volumes = {kVolume};
    simulation.run_for(1min);
    EXPECT_EQ(get_block_count(), kBlockCount - 1);
}

}  // namespace
}  // namespace vdarray
