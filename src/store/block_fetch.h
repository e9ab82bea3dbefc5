// The part of a read that touches each byte: it fetches, verifies and decodes chunks. It needs no state of the shard,
// so it can run on any thread.
#pragma once

#include <absl/container/inlined_vector.h>

#include "store/chunk.h"

namespace vdarray {

class BlockCipher;

struct BlockFetch {
    using Images = absl::InlinedVector<BlockImage, 4>;

    Images images;                                   // With the sectors that the write buffer has.
    std::vector<ChunkIdentity> identities;           // Of the complete chunks that have the other sectors.
    absl::InlinedVector<uint32_t, 4> image_indexes;  // Parallel to `identities`.
};

Task<Result<BlockFetch::Images>> fetch_images(const ChunkReader& reader, BlockCipher& cipher, BlockFetch fetch);
// `fetch` has the blocks that `range` overlaps. Returns an empty buffer if a sector of `range` is missing or lost.
Task<Result<Buffer>> fetch_range(const ChunkReader& reader, BlockCipher& cipher, BlockFetch fetch, VolumeRange range);

}  // namespace vdarray
