// The stored form of a block. Its length tells the encoding:
//   below kBlockSize   LZ4
//   kBlockSize         uncompressed
//   kBlockSize + 1     uncompressed, then the mask of the sectors that it lacks (see IncompleteBlock)
#pragma once

#include <array>

#include "common/status.h"
#include "store/chunk.h"

namespace vdarray {

constexpr size_t kMaxEncodedBlockSize = kBlockSize + 1;

struct EncodedBlock {
    ByteSpan bytes;
    uint32_t checksum = 0;  // CRC32C of `bytes`.
};

class BlockEncoder {
public:
    // The result is valid until the next call, and for as long as the input exists.
    EncodedBlock encode_block(const BlockView& block);
    EncodedBlock encode_block(const BlockImage& image);

private:
    std::array<uint8_t, kMaxEncodedBlockSize> scratch_;
};

// Fills the missing sectors of `image` that `encoded` holds.
Status decode_block(const Buffer& encoded, BlockImage& image);
// Does the same with a stored chunk.
Task<Status> fill_from_chunk(const ChunkReader& reader, ChunkIdentity identity, BlockImage& image);

}  // namespace vdarray
