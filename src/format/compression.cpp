#include "format/compression.h"

#include <lz4.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace vdarray {
namespace {

constexpr size_t kSampleLength = 8;
constexpr size_t kSampleStride = 264;  // Not a divisor of common record sizes.

using PartEndOffset = uint16_t;

PayloadPart get_uncompressed_part(const RecordHeader& header, size_t block_index) {
    const size_t skipped_size = header.offset % kBlockSize;
    const size_t begin = std::max(block_index * kBlockSize, skipped_size) - skipped_size;
    const size_t end = std::min((block_index + 1) * kBlockSize - skipped_size, header.get_data_size());
    return {.offset = begin, .size = end - begin};
}

size_t read_part_end_offset(const Buffer& payload, size_t block_index) {
    PartEndOffset offset = 0;
    std::memcpy(&offset, payload.data() + block_index * sizeof(offset), sizeof(offset));
    return offset;
}

}  // namespace

// Counts the distinct values in a sample of 128 bytes. Random data has 101 on average, with a standard deviation of 4.
bool is_likely_compressible(ByteSpan block) {
    constexpr unsigned kMinRandomValueCount = 88;
    std::array<uint8_t, 256> is_present{};
    for (size_t offset = 0; offset < kBlockSize; offset += kSampleStride) {
        for (const uint8_t value : block.subspan(offset, kSampleLength)) is_present[value] = 1;
    }
    uint8_t value_count = 0;  // A wider sum takes four times as many vector instructions.
    for (const uint8_t flag : is_present) value_count += flag;
    return value_count < kMinRandomValueCount;
}

size_t compress_block(ByteSpan block, uint8_t* destination) {
    if (!is_likely_compressible(block)) return 0;
    return LZ4_compress_default(reinterpret_cast<const char*>(block.data()), reinterpret_cast<char*>(destination),
                                kBlockSize, kMaxCompressedBlockSize);
}

Result<Buffer> decompress_block(ByteSpan compressed) {
    Buffer block = Buffer::allocate(kBlockSize);
    const int size = LZ4_decompress_safe(reinterpret_cast<const char*>(compressed.data()),
                                         reinterpret_cast<char*>(block.data()), compressed.size(), kBlockSize);
    if (size == kBlockSize) return block;
    return make_error(StatusCode::kDataLoss, "LZ4 returned size={} for a block of {} bytes", size, compressed.size());
}

void compress_record(Record& record) {
    RecordHeader& header = record.header;
    if (header.get_data_size() < kBlockSize) return;
    const ByteSpan input = record.payload;
    const size_t part_count = header.get_part_count();
    // One compressed block saves more than the offsets and the padding take.
    std::array<uint8_t, kMaxRecordPayload> output;
    size_t output_size = part_count * sizeof(PartEndOffset);
    size_t consumed_size = 0;
    // Parts that stay uncompressed are copied only when a block has been compressed.
    const auto copy_input_up_to = [&](size_t end_offset) {
        std::copy(input.begin() + consumed_size, input.begin() + end_offset, output.begin() + output_size);
        output_size += end_offset - consumed_size;
        consumed_size = end_offset;
    };
    for (size_t index = 0; index < part_count; ++index) {
        const PayloadPart part = get_uncompressed_part(header, index);
        const size_t begin = output_size + part.offset - consumed_size;
        const size_t compressed_size =
            part.size == kBlockSize ? compress_block(input.subspan(part.offset, kBlockSize), &output[begin]) : 0;
        if (compressed_size > 0) {
            copy_input_up_to(part.offset);
            output_size += compressed_size;
            consumed_size += kBlockSize;
        }
        const PartEndOffset end_offset = compressed_size > 0 ? output_size : begin + part.size;
        std::memcpy(&output[index * sizeof(end_offset)], &end_offset, sizeof(end_offset));
    }
    if (consumed_size == 0) return;
    copy_input_up_to(input.size());
    header.compressed_unit_count = divide_rounding_up(output_size, kCompressedUnitSize);
    std::fill(output.begin() + output_size, output.begin() + header.get_payload_size(), 0);
    record.payload = Buffer::copy_from(ByteSpan(output).first(header.get_payload_size()));
}

std::optional<PayloadPart> find_payload_part(const Record& record, size_t block_index) {
    const RecordHeader& header = record.header;
    PayloadPart part = get_uncompressed_part(header, block_index);
    if (header.is_compressed()) {
        const size_t offsets_size = header.get_part_count() * sizeof(PartEndOffset);
        if (offsets_size > header.get_plaintext_size()) return std::nullopt;
        const size_t begin = block_index == 0 ? offsets_size : read_part_end_offset(record.payload, block_index - 1);
        const size_t end = read_part_end_offset(record.payload, block_index);
        if (begin < offsets_size || begin >= end || end > header.get_plaintext_size() || end - begin > part.size)
            return std::nullopt;
        part = {.offset = begin, .size = end - begin, .is_compressed = end - begin < part.size};
    }
    if (header.is_encrypted) {
        part.offset += block_index * kEncryptionOverhead;
        part.size += kEncryptionOverhead;
    }
    return part;
}

}  // namespace vdarray
