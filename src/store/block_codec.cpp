#include "store/block_codec.h"

#include <algorithm>

#include "common/checksum.h"
#include "format/compression.h"

namespace vdarray {
namespace {

constexpr std::array<uint8_t, kBlockSize> kZeroBlock{};

Status decode_plaintext_block(const Buffer& encoded, BlockImage& image) {
    if (encoded.size() >= kBlockSize) {
        const SectorMask lost_sectors = encoded.size() > kBlockSize ? encoded.data()[kBlockSize] : 0;
        image.fill_sectors(~lost_sectors, encoded);
        return {};
    }
    const Result<Buffer> block = decompress_block(encoded);
    RETURN_IF_ERROR(block.status());
    image.fill_sectors(kAllSectors, *block);
    return {};
}

}  // namespace

std::optional<EncodedBlock> BlockEncoder::try_compress_block(ByteSpan block) {
    const ByteSpan compressed(scratch_.data(), compress_block(block, scratch_.data()));
    if (compressed.empty()) return std::nullopt;
    return EncodedBlock{compressed, compute_crc32c(compressed)};
}

EncodedBlock BlockEncoder::encode_block(BlockKey key, const BlockView& block) {
    std::optional<EncodedBlock> compressed;
    if (block.data.size() == kBlockSize) {
        compressed = try_compress_block(block.data);
    } else if (is_compression_deferred(block.data)) {
        std::array<uint8_t, kBlockSize> plaintext;
        if (cipher_.decrypt_block(block.data, get_block_position(key), plaintext.data()).ok()) {
            compressed = try_compress_block(plaintext);
        }
    }
    if (compressed) return *compressed;
    return {block.data, block.checksum ? *block.checksum : compute_crc32c(block.data)};
}

EncodedBlock BlockEncoder::encode_block(const BlockImage& image) {
    const ByteSpan block = image.data.empty() ? ByteSpan(kZeroBlock) : ByteSpan(image.data);
    if (image.missing_sectors == 0) {
        const std::optional<EncodedBlock> compressed = try_compress_block(block);
        return compressed ? *compressed : EncodedBlock{block, compute_crc32c(block)};
    }
    std::ranges::copy(block, scratch_.begin());
    scratch_.back() = image.missing_sectors;
    return {scratch_, compute_crc32c(scratch_)};
}

Status decode_block(BlockKey key, const Buffer& encoded, BlockCipher& cipher, BlockImage& image) {
    if (!is_encrypted_block(encoded)) {
        if (cipher.accepts_plaintext()) return decode_plaintext_block(encoded, image);
        return make_error(StatusCode::kDataLoss, "block key={} is in plaintext, and the array is encrypted", key);
    }
    const Result<Buffer> plaintext = cipher.decrypt_block(encoded, get_block_position(key));
    RETURN_IF_ERROR(plaintext.status());
    return decode_plaintext_block(*plaintext, image);
}

Task<Status> fill_from_chunk(const ChunkReader& reader, ChunkIdentity identity, BlockCipher& cipher,
                             BlockImage& image) {
    const Result<std::vector<Chunk>> chunks = co_await reader.read_chunks({identity});
    CO_RETURN_IF_ERROR(chunks.status());
    co_return decode_block(identity.key, chunks->front().bytes, cipher, image);
}

}  // namespace vdarray
