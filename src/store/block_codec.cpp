#include "store/block_codec.h"

#include <algorithm>

#include "common/checksum.h"
#include "format/compression.h"

namespace vdarray {
namespace {

constexpr std::array<uint8_t, kBlockSize> kZeroBlock{};

}  // namespace

EncodedBlock BlockEncoder::encode_block(const BlockView& block) {
    return {block.data, block.checksum ? *block.checksum : compute_crc32c(block.data)};
}

EncodedBlock BlockEncoder::encode_block(const BlockImage& image) {
    const ByteSpan block = image.data.empty() ? ByteSpan(kZeroBlock) : ByteSpan(image.data);
    if (image.missing_sectors == 0) {
        const size_t compressed_size = compress_block(block, scratch_.data());
        return encode_block(BlockView{.data = compressed_size > 0 ? ByteSpan(scratch_).first(compressed_size) : block});
    }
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

}  // namespace vdarray
