// Recovery from arbitrary device contents. A chunk is a block selector and the start of that block.
#include "fuzz/fuzz_target.h"
#include "unit/drive/log_fixture.h"

namespace vdarray {
namespace {

std::vector<uint64_t> get_block_indexes() {
    std::vector<uint64_t> indexes;
    for (const MirroredRegion& region : {kSuperblockRegion, kCatalogRegion, get_shard_region(0)}) {
        indexes.push_back(region.offset / kBlockSize);
        indexes.push_back((region.offset + region.copy_size) / kBlockSize);
    }
    for (uint64_t offset = 0; offset < kMinLogRingSize; offset += kBlockSize) {
        indexes.push_back((kLogRingOffset + offset) / kBlockSize);
    }
    return indexes;
}

}  // namespace

std::vector<FuzzInput> make_seed_inputs() {
    DriveHarness harness(kMinLogRingSize);
    harness.start_drive();
    harness.commit_root(make_root(0, kFirstEpoch, 1));
    for (Sequence sequence = 1; sequence <= 4; ++sequence) {
        harness.call(Append{}, make_test_fragment(0, kFirstEpoch, sequence, sequence % 2 * kSectorSize));
    }
    FuzzInput chunks;
    const std::vector<uint64_t> indexes = get_block_indexes();
    for (size_t selector = 0; selector < indexes.size(); ++selector) {
        if (!harness.device.contents.contains(indexes[selector])) continue;
        Bytes& chunk = chunks.emplace_back(make_chunk(selector, harness.device.contents[indexes[selector]]));
        while (chunk.back() == 0) chunk.pop_back();
    }
    return {chunks};
}

void run_fuzz_input(const FuzzInput& chunks) {
    DriveHarness harness(kMinLogRingSize);
    const std::vector<uint64_t> indexes = get_block_indexes();
    for (const Bytes& chunk : chunks) {
        const Buffer block = Buffer::allocate_zeroed(kBlockSize);
        std::copy_n(get_contents(chunk).begin(), std::min<size_t>(get_contents(chunk).size(), kBlockSize),
                    block.data());
        harness.device.contents[indexes[chunk[0] % indexes.size()]] = block;
    }
    if (!harness.start_drive()) {
        ASSERT_INVARIANT(absl::IsFailedPrecondition(harness.fatal_error), "recovery neither finished nor refused");
        return;
    }
    const ShardPromise promise = harness.call(QueryShard{0}).body.promise;
    for (const HeldRecords& held : harness.call(Fence{promise}).body.held) {
        harness.call(ReadFragments{{0, promise.epoch}, held.records});
    }
    harness.call(Append{promise.epoch}, make_test_fragment(0, kFirstEpoch, 9));
    // The log id may change again: the input can hold writes with the ring key that the seeded reformat chooses.
    ASSERT_INVARIANT(harness.restart_drive(), "the second recovery failed: {}", get_message(harness.fatal_error));
}

}  // namespace vdarray
