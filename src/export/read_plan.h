// Groups chunks into ranged GET requests. See journal/volume-export.md.
#pragma once

#include "store/chunk.h"

namespace vdarray {

// Chunks of one strip, in ascending order of offset, which ChunkReader reads with one request.
using ChunkBatch = std::span<const ChunkIdentity>;

// Sorts `chunks` by address. Joins them across the smallest gaps, whose total is at most a quarter of their bytes.
std::vector<ChunkBatch> plan_reads(std::span<ChunkIdentity> chunks);

// Includes the gaps.
inline uint64_t get_request_size(ChunkBatch batch) {
    return batch.back().address.get_end_offset() - batch.front().address.offset;
}

}  // namespace vdarray
