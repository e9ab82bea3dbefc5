#include "segment/segment_data.h"

#include <algorithm>

#include "common/assert.h"
#include "common/checksum.h"
#include "common/erasure_code.h"

namespace vdarray {
namespace {

constexpr size_t kEncodingUnit = 16 * kKiB;  // Of each strip.

}  // namespace

SegmentData::SegmentData(size_t width, size_t strip_capacity) : strips_(width), sizes_(width - kParityStripCount) {
    for (Buffer& strip : strips_) strip = Buffer::allocate(strip_capacity + kStripTrailerSize);
}

void SegmentData::append_bytes(size_t strip_index, ByteSpan bytes) {
    const Buffer& strip = strips_[strip_index];
    uint32_t& size = sizes_[strip_index];
    ASSERT_INVARIANT(size + bytes.size() + kStripTrailerSize <= strip.size(),
                     "{} bytes at offset={} overflow the strip", bytes.size(), size);
    std::copy_n(bytes.data(), bytes.size(), strip.data() + size);
    size += bytes.size();
    encode_up_to(std::ranges::min(sizes_) / kEncodingUnit * kEncodingUnit);
}

void SegmentData::encode_up_to(size_t end_offset) {
    while (encoded_size_ < end_offset) {
        const size_t length = std::min(kEncodingUnit, end_offset - encoded_size_);
        std::array<ErasureCode::Piece, kWideSegmentWidth> pieces;
        for (size_t index = 0; index < strips_.size(); ++index)
            pieces[index] = {index, strips_[index].data() + encoded_size_};
        const std::span<const ErasureCode::Piece> all_pieces(pieces.data(), strips_.size());
        get_strip_code(strips_.size())
            .compute_pieces(all_pieces.first(sizes_.size()), all_pieces.subspan(sizes_.size()), length);
        for (const auto& [index, data] : all_pieces)
            checksums_[index] = compute_crc32c({data, length}, checksums_[index]);
        encoded_size_ += length;
    }
}

SegmentData::Strips SegmentData::finish_strips(const SegmentKeys& keys) && {
    const size_t payload_size = std::ranges::max(sizes_);
    for (size_t index = 0; index < sizes_.size(); ++index) {
        std::fill_n(strips_[index].data() + sizes_[index], payload_size - sizes_[index], 0);
    }
    encode_up_to(payload_size);
    for (size_t index = 0; index < strips_.size(); ++index) {
        strips_[index] = strips_[index].get_slice(0, payload_size + kStripTrailerSize);
        write_strip_trailer(strips_[index].get_span(), keys[index], checksums_[index]);
    }
    return std::move(strips_);
}

}  // namespace vdarray
