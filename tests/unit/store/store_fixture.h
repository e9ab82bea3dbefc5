#pragma once

#include <gtest/gtest.h>

#include "store/segment_packer.h"
#include "support/store_harness.h"
#include "support/test_data.h"

namespace vdarray {

// Tracks the expected contents of the whole blocks of one volume. --gtest_random_seed selects another schedule.
class StoreFixture : public testing::Test {
protected:
    static constexpr VolumeId kVolume = 1;
    static constexpr BranchId kBranch{kVolume};
    static constexpr uint64_t kStoredBlockSize = kBlockSize + kEncryptionOverhead;

    void start_store(StoreSettings settings = {}) {
        harness.emplace(simulation, storage, settings);
        segment_block_count = get_segment_block_capacity(settings.strip_size);
    }
    Store& get_store() { return harness->get_store(); }
    SpaceUsage get_usage() { return get_store().get_status().usage; }
    Buffer get_expected_block(uint64_t index) const {
        const auto seed = block_seeds.find(index);
        return seed == block_seeds.end() ? Buffer::allocate_zeroed(kBlockSize)
                                         : make_random_buffer(kBlockSize, seed->second);
    }

    void write_block(uint64_t index) {
        block_seeds[index] = simulation.get_random().generate_uint64();
        harness->write(kVolume, index * kBlockSize, get_expected_block(index));
        logged_payloads[index] = harness->get_durable_state().unflushed_records.back().payload;
    }
    void write_blocks(uint64_t begin, uint64_t end) {
        for (uint64_t index = begin; index < end; ++index) write_block(index);
    }
    // Overwrites random blocks below `end`, at about 1,000 a second while there is no backpressure.
    void overwrite_blocks(uint64_t end, size_t count) {
        for (; count > 0; --count) {
            ASSERT_TRUE(simulation.run_until([this] { return get_store().get_backpressure() < 1; }));
            write_block(simulation.get_random().generate_below(end));
            simulation.run_for(1ms);
        }
    }
    void discard_blocks(uint64_t begin, uint64_t end) {
        harness->apply_record(Operation::kZeroRange, kVolume, begin * kBlockSize, (end - begin) * kBlockSize);
        block_seeds.erase(block_seeds.lower_bound(begin), block_seeds.lower_bound(end));
    }
    Result<Buffer> read_block(uint64_t index) { return harness->read(kVolume, index * kBlockSize, kBlockSize); }
    void expect_blocks(uint64_t begin, uint64_t end) {
        for (uint64_t index = begin; index < end; ++index) {
            const Result<Buffer> block = read_block(index);
            ASSERT_TRUE(block.ok()) << "block " << index << ": " << block.status();
            ASSERT_TRUE(std::ranges::equal(*block, get_expected_block(index))) << "block " << index;
        }
    }

    Simulation simulation{static_cast<uint64_t>(std::max(1, GTEST_FLAG_GET(random_seed)))};
    FakeSegmentStorage storage{simulation.get_random()};
    std::optional<StoreHarness> harness;
    size_t segment_block_count = 0;
    std::map<uint64_t, uint64_t> block_seeds;
    std::map<uint64_t, Buffer> logged_payloads;  // Segments store them unchanged.
};

}  // namespace vdarray
