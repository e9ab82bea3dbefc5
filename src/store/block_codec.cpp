#include "store/block_codec.h"

#include <algorithm>

#include "common/checksum.h"
#include "format/compression.h"

namespace vdarray {
namespace {

constexpr std::array<uint8_t, kBlockSize> kZeroBlock{};

}  // namespace

EncodedBlock BlockEncoder::encode_block(const BlockView& block) {
    if (const size_t size = block.data.size() == kBlockSize ? compress_block(block.data, scratch_.data()) : 0) {
        const ByteSpan compressed(scratch_.data(), size);
        return {compressed, compute_crc32c(compressed)};
    }
    return {block.data, block.checksum ? *block.checksum : compute_crc32c(block.data)};
}

EncodedBlock BlockEncoder::encode_block(const BlockImage& image) {
    const ByteSpan block = image.data.empty() ? ByteSpan(kZeroBlock) : ByteSpan(image.data);
    if (image.missing_sectors == 0) return encode_block(BlockView{.data = block});
    std::ranges::copy(block, scratch_.begin());
    scratch_.back() = image.missing_sectors;
    return {scratch_, compute_crc32c(scratch_)};
}

Status decode_block(const Buffer& encoded, BlockImage& image) {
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

Task<Status> fill_from_chunk(const ChunkReader& reader, ChunkIdentity identity, BlockImage& image) {
    const Result<std::vector<Chunk>> chunks = co_await reader.read_chunks({identity});
    CO_RETURN_IF_ERROR(chunks.status());
    co_return decode_block(chunks->front().bytes, image);
}

}  // namespace vdarray
