// A block that is compressed before its record is logged keeps that form in the write buffer and in segments.
// docs/formats/roots.md has the layout of a compressed payload.
#pragma once

#include "common/status.h"
#include "format/record.h"

namespace vdarray {

// A smaller saving does not justify decompression on every read.
constexpr size_t kMaxCompressedBlockSize = kBlockSize * 7 / 8;

// Judges a block of kBlockSize bytes by a small sample.
bool is_likely_compressible(ByteSpan block);
// `block` has kBlockSize bytes. Returns how many bytes it wrote to `destination`, or 0 if the block does not compress
// to kMaxCompressedBlockSize.
size_t compress_block(ByteSpan block, uint8_t* destination);
Result<Buffer> decompress_block(ByteSpan compressed);

// Compresses each whole block of a plaintext record by itself, and updates the header except for its checksum. Changes
// nothing if no block compresses.
void compress_record(Record& record);

// What a write record holds for one of the blocks that it overlaps.
struct PayloadPart {
    size_t offset = 0;  // In the payload.
    size_t size = 0;    // With kEncryptionOverhead, if the record is encrypted.
    bool is_compressed = false;
};

// `block_index` counts from the first block that the record overlaps. The record must have its payload. Returns nullopt
// if the offsets in a compressed payload are invalid.
std::optional<PayloadPart> find_payload_part(const Record& record, size_t block_index);

}  // namespace vdarray
