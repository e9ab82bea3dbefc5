// Data in which every sector identifies the write that produced it.
#pragma once

#include "common/buffer.h"

namespace vdarray {

using WriteTag = uint32_t;
constexpr WriteTag kZeroTag = 0;              // A sector of zeros.
constexpr WriteTag kInvalidTag = 0xffffffff;  // Corrupt, or written for another offset or seed.

// The content of a sector is a pseudo-random function of the seed, its offset and a tag. Use one seed per volume.
class SectorPattern {
public:
    // `is_compressible` gives data that LZ4 halves. Otherwise it is incompressible.
    explicit SectorPattern(uint64_t seed, bool is_compressible = false);

    Buffer generate_data(uint64_t offset, uint32_t length, WriteTag tag) const;
    // Checks all kSectorSize bytes at the start of `data`, which was read from `offset`.
    WriteTag decode_tag(uint64_t offset, ByteSpan data) const;

private:
    // The first word of a sector is its tag, combined with this mask.
    uint64_t compute_mask(uint64_t offset) const;

    uint64_t key_;
    bool is_compressible_;
};

}  // namespace vdarray
