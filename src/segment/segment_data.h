#pragma once

#include <array>

#include "format/strip.h"

namespace vdarray {

// The strips of a segment that is being filled. Parity and checksums are computed as soon as every data strip has
// reached an offset, so a caller that fills the strips evenly has each byte encoded while it is in the CPU's cache.
class SegmentData {
public:
    using Sizes = absl::InlinedVector<uint32_t, kWideDataStripCount>;
    using Strips = absl::InlinedVector<Buffer, kWideSegmentWidth>;

    SegmentData(size_t width, size_t strip_capacity);

    // The data strip `strip_index` must have room for `bytes`.
    void append_bytes(size_t strip_index, ByteSpan bytes);
    const Sizes& get_sizes() const { return sizes_; }
    ByteSpan get_strip(size_t strip_index) const { return {strips_[strip_index].data(), sizes_[strip_index]}; }
    // Pads the data strips with zeros to a common size, and returns all the strips in their stored form.
    Strips finish_strips(const SegmentKeys& keys) &&;

private:
    void encode_up_to(size_t end_offset);

    Strips strips_;  // Each has room for its trailer.
    Sizes sizes_;
    size_t encoded_size_ = 0;
    std::array<uint32_t, kWideSegmentWidth> checksums_{};  // Of the first `encoded_size_` bytes.
};

}  // namespace vdarray
