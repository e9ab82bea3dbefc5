#include "format/compression.h"

#include <gtest/gtest.h>

#include "io/random.h"
#include "support/test_data.h"

namespace vdarray {
namespace {

Record make_compressed_record(uint64_t offset, const Buffer& data) {
    Record record{{.sequence = 1, .offset = offset, .length = data.size()}, data};
    compress_record(record);
    return record;
}

std::vector<uint8_t> decompress_payload(const Record& record) {
    std::vector<uint8_t> data;
    for (size_t index = 0; data.size() < record.header.get_data_size(); ++index) {
        const PayloadPart part = find_payload_part(record, index).value();
        const Buffer stored = record.payload.get_slice(part.offset, part.size);
        std::ranges::copy(part.is_compressed ? decompress_block(stored).value() : stored, std::back_inserter(data));
    }
    return data;
}

TEST(CompressionTest, KeepsTheBufferOfIncompressibleData) {
    const Buffer data = make_random_buffer(kMaxRecordPayload, 1);
    const Record record = make_compressed_record(kSectorSize, data);
    EXPECT_FALSE(record.header.is_compressed());
    EXPECT_EQ(record.payload.data(), data.data());
}

TEST(CompressionTest, HalvesTheFragmentsOfHalfEmptyBlocks) {
    const Buffer data = make_random_buffer(kBlockSize, 1);
    std::fill(data.begin() + kBlockSize / 2, data.end(), 0);
    EXPECT_LT(get_fragment_size(make_compressed_record(0, data).header), sizeof(FragmentHeader) + 1100);
}

TEST(CompressionTest, RestoresEveryMixOfPartsAtEveryAlignment) {
    SeededRandom random(1);
    size_t compressed_count = 0;
    for (uint64_t offset = 0; offset < kBlockSize; offset += kSectorSize) {
        for (size_t size = kSectorSize; size <= kMaxRecordPayload; size += kSectorSize) {
            const Buffer data = make_random_buffer(size, offset + size);
            for (size_t count = random.generate_below(20); count > 0; --count) {
                const size_t begin = random.generate_below(size);
                std::fill_n(data.begin() + begin, std::min(size - begin, random.generate_below(kBlockSize)), 0);
            }
            const Record record = make_compressed_record(offset, data);
            ASSERT_EQ(record.payload.size(), record.header.get_payload_size());
            ASSERT_EQ(record.payload.size() < size, record.header.is_compressed());
            ASSERT_TRUE(std::ranges::equal(decompress_payload(record), data)) << offset << "+" << size;
            compressed_count += record.header.is_compressed() ? 1 : 0;
        }
    }
    EXPECT_GT(compressed_count, 700);
}

}  // namespace
}  // namespace vdarray
