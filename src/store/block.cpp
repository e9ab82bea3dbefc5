#include "store/block.h"

#include <algorithm>
#include <cstring>

namespace vdarray {

SectorMask VolumeRange::get_sectors(BlockKey key) const {
    const uint64_t block_offset = get_block_offset(key);
    const uint64_t begin = std::max(offset, block_offset) - block_offset;
    const uint64_t end = std::min<uint64_t>(offset + length - block_offset, kBlockSize);
    return (1U << end / kSectorSize) - (1U << begin / kSectorSize);
}

void BlockImage::fill_sectors(SectorMask sectors, const Buffer& source, size_t first_sector) {
    sectors &= missing_sectors;
    if (sectors == 0) return;
    missing_sectors &= ~sectors;
    if (sectors == kAllSectors) {
        data = source.get_slice(0, kBlockSize);
        return;
    }
    if (data.empty()) data = Buffer::allocate_zeroed(kBlockSize);
    for (size_t sector = first_sector; sector < kSectorsPerBlock; ++sector) {
        if ((sectors >> sector & 1) == 0) continue;
        std::memcpy(data.data() + sector * kSectorSize, source.data() + (sector - first_sector) * kSectorSize,
                    kSectorSize);
    }
}

}  // namespace vdarray
