#include "store/memtable.h"

#include <gtest/gtest.h>

#include "common/bytes.h"
#include "encryption/block_cipher.h"
#include "format/compression.h"
#include "io/random.h"

namespace vdarray {
namespace {

constexpr uint64_t kBlockCount = 256;

std::vector<std::tuple<BlockKey, BlockKey, bool>> list_entries(const Memtable& memtable) {
    KeyRange range{make_block_key(BranchId{1}, 0), make_block_key(BranchId{2}, 0)};
    std::vector<std::tuple<BlockKey, BlockKey, bool>> entries;
    for (const MapEntry& entry : memtable.collect_entries(range, SIZE_MAX))
        entries.emplace_back(entry.keys.begin, entry.keys.end, entry.is_tombstone());
    return entries;
}

TEST(MemtableTest, RecoveredHeadersGiveTheSameIndexAsTheirRecords) {
    SeededRandom random(1);
    for (Sequence record_count = 1; record_count < 300; ++record_count) {
        const Memtable::Limits limits{2 * kBlockCount, kGiB};
        Memtable original(limits, {}, {});
        Memtable recovered(limits, {}, {});
        for (Sequence sequence = 1; sequence <= record_count; ++sequence) {
            RecordHeader header;
            header.sequence = sequence;
            header.branch = BranchId{1};
            header.offset = random.generate_below(kBlockCount * kSectorsPerBlock) * kSectorSize;
            header.length = (1 + random.generate_below(8 * kSectorsPerBlock)) * kSectorSize;
            header.operation = random.generate_below(3) == 0 ? Operation::kWrite : Operation::kZeroRange;
            original.add_record({header, Buffer::allocate(header.get_data_size())});
            recovered.index_record(header);
        }
        recovered.finish_index();
        ASSERT_EQ(list_entries(recovered), list_entries(original)) << "record_count=" << record_count;
        ASSERT_EQ(recovered.get_discarded_block_count(), original.get_discarded_block_count());
    }
}

TEST(MemtableTest, InvalidOffsetsInACompressedRecordLoseOnlyTheirBlocks) {
    for (const uint16_t end_offset : {0, 3, UINT16_MAX}) {
        Record record{{.sequence = 1, .length = 2 * kBlockSize, .branch = BranchId{1}},
                      Buffer::allocate_zeroed(2 * kBlockSize)};
        compress_record(record);
        ASSERT_TRUE(record.header.is_compressed());
        std::ranges::copy(get_object_bytes(end_offset), record.payload.begin() + sizeof(end_offset));
        Memtable memtable({kBlockCount, kGiB}, {}, {});
        memtable.add_record(record);
        const KeyRing keys;
        SeededRandom random(1);
        BlockCipher cipher(keys, random);
        for (const uint64_t offset : {uint64_t{0}, uint64_t{kBlockSize}}) {
            const BlockKey key = make_block_key(BranchId{1}, offset);
            BlockImage image;
            FetchedRecords fetched;
            memtable.fill_block(key, get_first_branch_family(BranchId{1}), image, fetched, cipher);
            EXPECT_EQ(image.lost_sectors, offset == 0 ? 0 : 0xff);
            EXPECT_EQ(memtable.find_whole_block(key).has_value(), offset == 0);
        }
    }
}

}  // namespace
}  // namespace vdarray
