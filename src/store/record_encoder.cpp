#include "store/record_encoder.h"

#include "common/bytes.h"
#include "common/checksum.h"
#include "format/compression.h"
#include "store/block.h"

namespace vdarray {
namespace {

// The plaintext stays unchanged, because its router may send it again.
void encrypt_payload(Record& record, FamilyId family, BlockCipher& cipher, PayloadArena& arena,
                     bool defers_compression) {
    RecordHeader& header = record.header;
    const VolumeRange range{header.branch, header.offset, header.length};
    const size_t part_count = header.get_part_count();
    // A write that has waited has left the cache, and the cipher overlaps few misses.
    prefetch_bytes(ByteSpan(record.payload).first(std::min<size_t>(record.payload.size(), kBlockSize)));
    Buffer encrypted = arena.allocate_payload(record.payload.size() + part_count * kEncryptionOverhead);
    uint8_t* destination =
        std::copy_n(record.payload.data(), find_payload_part(record, 0).value().offset, encrypted.data());
    for (size_t index = 0; index < part_count; ++index) {
        const PayloadPart part = find_payload_part(record, index).value();
        const ByteSpan plaintext = ByteSpan(record.payload).subspan(part.offset, part.size);
        const BlockKey key = make_block_key(range.branch, range.offset) + index;
        cipher.encrypt_block(plaintext, {get_block_offset(key), family, range.get_sectors(key)}, destination);
        if (defers_compression && part.size == kBlockSize && is_likely_compressible(plaintext)) {
            mark_compression_deferred(destination);
        }
        destination += part.size + kEncryptionOverhead;
    }
    std::fill(destination, encrypted.end(), 0);
    header.is_encrypted = true;
    record.payload = std::move(encrypted);
}

}  // namespace

void encode_payload(Record& record, FamilyId family, BlockCipher& cipher, PayloadArena& arena,
                    bool defers_compression) {
    if (record.payload.empty()) return;
    const bool must_encrypt = record.header.is_encrypted;
    record.header.is_encrypted = false;
    if (!defers_compression) compress_record(record);
    if (must_encrypt) encrypt_payload(record, family, cipher, arena, defers_compression);
    record.header.payload_checksum = compute_crc32c(record.payload);
}

}  // namespace vdarray
