#include "controller/data_path/split_read.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <set>

#include "support/test_data.h"

namespace vdarray {
namespace {

constexpr VolumeId kVolume = 1;
constexpr size_t kPieceCount = 16;
constexpr uint64_t kVolumeSize = kPieceCount * kReadPieceSize;

// Each sector starts with the sequence of its last write.
class SplitReadTest : public testing::Test {
protected:
    void apply_write(uint64_t offset, uint64_t length, VolumeId volume = kVolume) {
        RecordHeader header{.offset = offset, .length = length, .branch = BranchId{volume}};
        header.sequence = table.get_last_sequence() + 1;
        table.add_record(header);
        if (volume != kVolume) return;
        writes.push_back(header);
        std::fill_n(sectors.begin() + offset / kSectorSize, length / kSectorSize, header.sequence);
    }

    void serve_range(SplitRead& read, size_t range_index) {
        const auto [offset, length] = read.get_round_ranges().at(range_index);
        IoResult result{.data = Buffer::allocate(length)};
        result.version =
            table.get_read_version({IoOperation::kRead, 0, kVolume, offset, length}, table.get_last_sequence());
        for (uint64_t position = 0; position < length; position += kSectorSize) {
            std::memcpy(result.data.data() + position, &sectors[(offset + position) / kSectorSize], sizeof(Sequence));
        }
        read.add_result(range_index, result);
    }

    // A write is torn if `data` has both its sequence and an older one within its range.
    size_t count_torn_writes(uint64_t offset, const Buffer& data) const {
        return std::ranges::count_if(writes, [&](const RecordHeader& write) {
            std::set<Sequence> sequences;
            const uint64_t end = std::min(write.offset + write.length, offset + data.size());
            for (uint64_t position = std::max(write.offset, offset); position < end; position += kSectorSize) {
                Sequence sequence = 0;
                std::memcpy(&sequence, data.data() + (position - offset), sizeof(sequence));
                sequences.insert(sequence);
            }
            return sequences.contains(write.sequence) && *sequences.begin() < write.sequence;
        });
    }

    CrossingWriteTable table{0};
    std::vector<Sequence> sectors = std::vector<Sequence>(kVolumeSize / kSectorSize);
    std::vector<RecordHeader> writes;
};

TEST_F(SplitReadTest, WritesThatCrossNoInnerBoundaryCauseNoSecondRound) {
    SplitRead read(kReadPieceSize, 2 * kReadPieceSize);
    apply_write(2 * kReadPieceSize - kBlockSize, 2 * kBlockSize);
    serve_range(read, 0);
    apply_write(2 * kReadPieceSize - kBlockSize, kBlockSize);
    apply_write(2 * kReadPieceSize, kMaxRecordPayload);
    apply_write(3 * kReadPieceSize - kBlockSize, 2 * kBlockSize);
    apply_write(2 * kReadPieceSize - kBlockSize, 2 * kBlockSize, kVolume + 1);
    serve_range(read, 1);
    EXPECT_FALSE(read.plan_next_round());
}

TEST_F(SplitReadTest, RereadsOnlyThePiecesAroundACrossingWrite) {
    SplitRead read(0, kVolumeSize);
    for (size_t index = 0; index < kPieceCount; ++index) {
        if (index == 5) apply_write(5 * kReadPieceSize - kSectorSize, 2 * kSectorSize);
        serve_range(read, index);
    }
    ASSERT_TRUE(read.plan_next_round());
    ASSERT_EQ(read.get_round_ranges().size(), 1);
    EXPECT_EQ(read.get_round_ranges()[0].offset, 4 * kReadPieceSize);
    EXPECT_EQ(read.get_round_ranges()[0].length, 2 * kReadPieceSize);
    serve_range(read, 0);
    ASSERT_FALSE(read.plan_next_round());
    EXPECT_EQ(count_torn_writes(0, join_buffers(read.take_pieces())), 0);
}

TEST_F(SplitReadTest, DetectsACrossingWriteThatTheTableHasEvicted) {
    SplitRead read(0, 2 * kReadPieceSize);
    serve_range(read, 0);
    apply_write(kReadPieceSize - kSectorSize, 2 * kSectorSize);
    for (size_t index = 1; index <= 2 * CrossingWriteTable::kGenerationSize; ++index) {
        apply_write(index * kReadPieceSize - kSectorSize, 2 * kSectorSize, kVolume + 1);
    }
    serve_range(read, 1);
    EXPECT_TRUE(read.plan_next_round());
}

TEST_F(SplitReadTest, RandomWritesAndTakeoversTearNothingAndTheRoundsAreBounded) {
    std::mt19937_64 random(1);
    const auto generate_size = [&](uint64_t limit) { return (1 + random() % (limit / kSectorSize)) * kSectorSize; };
    size_t max_round_count = 0;
    for (int iteration = 0; iteration < 2000; ++iteration) {
        writes.clear();
        const uint64_t offset = generate_size(kVolumeSize / 4);
        SplitRead read(offset, generate_size(kVolumeSize - offset));
        const size_t max_write_count = 1 + random() % 8;
        size_t round_count = 0;
        for (bool has_round = true; has_round; has_round = read.plan_next_round()) {
            ASSERT_LE(++round_count, std::bit_width(kPieceCount) + 1);
            std::vector<size_t> order(read.get_round_ranges().size());
            std::iota(order.begin(), order.end(), 0);
            std::ranges::shuffle(order, random);
            for (const size_t range_index : order) {
                for (size_t count = random() % (max_write_count + 1); count > 0; --count) {
                    apply_write(generate_size(kVolumeSize - kMaxRecordPayload), generate_size(kMaxRecordPayload));
                }
                if (random() % 50 == 0) table = CrossingWriteTable(table.get_last_sequence());
                serve_range(read, range_index);
            }
        }
        max_round_count = std::max(max_round_count, round_count);
        ASSERT_EQ(count_torn_writes(offset, join_buffers(read.take_pieces())), 0) << "iteration " << iteration;
    }
    EXPECT_GE(max_round_count, 4);
}

}  // namespace
}  // namespace vdarray
