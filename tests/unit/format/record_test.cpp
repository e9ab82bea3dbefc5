#include "format/record.h"

#include <gtest/gtest.h>

#include "common/checksum.h"
#include "format/compression.h"
#include "support/test_data.h"

namespace vdarray {
namespace {

Record make_record(size_t size) {
    Buffer payload = make_random_buffer(size, size);
    return {{.sequence = 1, .length = size, .payload_checksum = compute_crc32c(payload)}, payload};
}

std::array<Buffer, kDriveGroupSize> make_fragments(const Record& record) {
    std::array<Buffer, kDriveGroupSize> fragments;
    std::array<uint8_t*, kDriveGroupSize> destinations{};
    for (size_t index = 0; index < kDriveGroupSize; ++index) {
        fragments[index] = Buffer::allocate(get_fragment_size(record.header));
        destinations[index] = fragments[index].data();
    }
    encode_fragments(record, destinations);
    return fragments;
}

std::optional<FragmentView> parse_buffer(ByteSpan bytes) { return parse_fragment(bytes); }

TEST(RecordTest, AnyTwoFragmentsRestoreThePayload) {
    for (const size_t size : {0U, kSectorSize, kBlockSize, kMaxRecordPayload}) {
        const Record record = make_record(size);
        const auto fragments = make_fragments(record);
        for (size_t first = 0; first < kDriveGroupSize; ++first) {
            for (size_t second = 0; second < kDriveGroupSize; ++second) {
                const auto decoded = decode_record(*parse_buffer(fragments[first]), *parse_buffer(fragments[second]),
                                                   Buffer::allocate(record.payload.size()));
                ASSERT_EQ(decoded.has_value(), first != second);
                if (decoded) EXPECT_TRUE(std::ranges::equal(decoded->payload, record.payload));
            }
        }
    }
}

TEST(RecordTest, ParityFragmentsRestoreACompressedPayload) {
    for (const size_t random_size : {0, 1000, 2001}) {
        Record record = make_record(kBlockSize);
        std::fill(record.payload.begin() + random_size, record.payload.end(), 0);
        compress_record(record);
        record.header.payload_checksum = compute_crc32c(record.payload);
        ASSERT_TRUE(record.header.is_compressed());
        const auto fragments = make_fragments(record);
        const auto decoded = decode_record(*parse_buffer(fragments[6]), *parse_buffer(fragments[2]),
                                           Buffer::allocate(record.payload.size()));
        ASSERT_TRUE(decoded.has_value());
        EXPECT_TRUE(std::ranges::equal(decoded->payload, record.payload));
    }
}

TEST(RecordTest, AcceptsOnlyVersions1To3) {
    const Buffer fragment = make_fragments(make_record(kBlockSize))[3];
    for (const uint8_t version : {0, 1, 2, 3, 4}) {
        fragment.data()[offsetof(FragmentHeader, version)] = version;
        const uint32_t checksum = compute_crc32c(ByteSpan(fragment).subspan(sizeof(checksum)));
        std::memcpy(fragment.data(), &checksum, sizeof(checksum));
        EXPECT_EQ(parse_buffer(fragment).has_value(), version >= 1 && version <= 3);
    }
}

TEST(RecordTest, ReplacementOfAnEncryptedWriteIsWellFormed) {
    RecordHeader header = make_record(kBlockSize).header;
    header.is_encrypted = true;
    const Buffer fragment = make_fragments(make_replacement_record(header, Epoch{2}))[3];
    const std::optional<FragmentView> view = parse_buffer(fragment);
    ASSERT_TRUE(view.has_value());
    EXPECT_EQ(view->header.record.operation, Operation::kLostWrite);
    EXPECT_EQ(view->header.record.get_payload_size(), 0U);
}

TEST(RecordTest, RejectsEveryFlippedByte) {
    const Buffer fragment = make_fragments(make_record(kSectorSize))[3];
    for (uint8_t& byte : fragment) {
        byte ^= 0x10;
        EXPECT_FALSE(parse_buffer(fragment).has_value());
        byte ^= 0x10;
    }
}

}  // namespace
}  // namespace vdarray
