#include "segment/strip_rebuild.h"

#include "common/checksum.h"
#include "common/erasure_code.h"

namespace vdarray {

Buffer rebuild_strip(const StripKey& key, std::span<const IndexedStrip> siblings) {
    std::vector<ErasureCode::Piece> inputs;
    inputs.reserve(siblings.size());
    for (const IndexedStrip& sibling : siblings) inputs.push_back({sibling.strip_index, sibling.bytes.data()});
    Buffer strip = Buffer::allocate(siblings.front().bytes.size());
    const size_t payload_size = strip.size() - kStripTrailerSize;
    const ErasureCode::Piece output{get_strip_index(key), strip.data()};
    get_strip_code(key.segment.get_width()).compute_pieces(inputs, {&output, 1}, payload_size);
    write_strip_trailer(strip.get_span(), key, compute_crc32c({strip.data(), payload_size}));
    return strip;
}

}  // namespace vdarray
