#include "store/block_codec.h"

#include <lz4.h>

#include <algorithm>
#include <numeric>

#include "common/checksum.h"

namespace vdarray {
namespace {

// A smaller saving does not justify decompression on every read.
constexpr int kMaxCompressedSize = kBlockSize * 7 / 8;
constexpr std::array<uint8_t, kBlockSize> kZeroBlock{};
constexpr size_t kSampleLength = 8;
constexpr size_t kSampleStride = 264;  // Not a divisor of common record sizes.

// Counts the distinct values in a sample of 128 bytes. Random data has 101 on average, with a standard deviation of 4.
bool is_likely_compressible(ByteSpan block) {
    constexpr unsigned kMinRandomValueCount = 88;
    std::array<uint8_t, 256> is_present{};
    for (size_t offset = 0; offset < kBlockSize; offset += kSampleStride) {
        for (const uint8_t value : block.subspan(offset, kSampleLength)) is_present[value] = 1;
    }
    return std::accumulate(is_present.begin(), is_present.end(), 0U) < kMinRandomValueCount;
}

}  // namespace

EncodedBlock BlockEncoder::encode_block(const BlockView& block) {
    if (is_likely_compressible(block.data)) {
        const int size = LZ4_compress_default(reinterpret_cast<const char*>(block.data.data()),
                                              reinterpret_cast<char*>(scratch_.data()), kBlockSize, kMaxCompressedSize);
        const ByteSpan compressed(scratch_.data(), size);
        if (size > 0) return {compressed, compute_crc32c(compressed)};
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
    const Buffer block = Buffer::allocate(kBlockSize);
    const int size = LZ4_decompress_safe(reinterpret_cast<const char*>(encoded.data()),
                                         reinterpret_cast<char*>(block.data()), encoded.size(), kBlockSize);
    if (size != kBlockSize) {
        return make_error(StatusCode::kDataLoss, "LZ4 returned size={} for a block of {} bytes", size, encoded.size());
    }
    image.fill_sectors(kAllSectors, block);
    return {};
}

}  // namespace vdarray
