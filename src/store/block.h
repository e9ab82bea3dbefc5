// Keys and contents of the 4 KiB blocks that the store manages.
#pragma once

#include <concepts>
#include <optional>

#include "common/buffer.h"
#include "common/types.h"
#include "format/versions.h"

namespace vdarray {

// The volume id above the block index, so that keys sort by volume and then by offset. That id is the branch in the
// write buffer, and the family in the block map.
using BlockKey = uint64_t;

constexpr unsigned kBlockIndexBits = 38;
constexpr uint64_t kMaxAddressableVolumeSize = uint64_t{kBlockSize} << kBlockIndexBits;
constexpr VolumeId kMaxAddressableVolumeId = to_number(kFirstDerivedBranchId) - 1;
static_assert(to_number(kMaxBranchId) + 1 < 1U << (64 - kBlockIndexBits));

template <typename T>
concept KeyPrefix = std::same_as<T, BranchId> || std::same_as<T, FamilyId>;

constexpr BlockKey make_block_key(KeyPrefix auto id, uint64_t offset) {
    return (uint64_t{to_number(id)} << kBlockIndexBits) + offset / kBlockSize;
}
constexpr BlockKey make_end_key(KeyPrefix auto id) { return make_block_key(id, kMaxAddressableVolumeSize); }
constexpr BranchId get_block_branch(BlockKey key) { return static_cast<BranchId>(key >> kBlockIndexBits); }
constexpr FamilyId get_block_family(BlockKey key) { return static_cast<FamilyId>(key >> kBlockIndexBits); }
constexpr uint64_t get_block_offset(BlockKey key) { return key * kBlockSize % kMaxAddressableVolumeSize; }

struct KeyRange {
    BlockKey begin = 0;
    BlockKey end = 0;  // Exclusive.

    uint64_t get_block_count() const { return end - begin; }
    // Returns the same blocks of `target`. The range must lie within `source`.
    KeyRange replace_prefix(KeyPrefix auto source, KeyPrefix auto target) const {
        const BlockKey distance = make_block_key(target, 0) - make_block_key(source, 0);
        return {begin + distance, end + distance};
    }
    VDARRAY_FIELDS(begin, end)
};

constexpr KeyRange kAllKeys{0, ~BlockKey{0}};

// Bit `index` stands for sector `index` of a block.
using SectorMask = uint8_t;

constexpr size_t kSectorsPerBlock = kBlockSize / kSectorSize;
constexpr SectorMask kAllSectors = 0xff;

// A sector-aligned range of bytes of a dataset.
struct VolumeRange {
    BranchId branch = kNoBranch;
    uint64_t offset = 0;
    uint64_t length = 0;
    Generation generation = kHeadGeneration;

    VolumeDataset get_dataset() const { return {branch, generation}; }
    KeyRange get_overlapped_keys() const {
        return {make_block_key(branch, offset), make_block_key(branch, offset + length + kBlockSize - 1)};
    }
    // Returns the part of block `key`, which must be an overlapped block, that the range covers.
    SectorMask get_sectors(BlockKey key) const;
};

// A whole block in memory that the caller keeps alive.
struct BlockView {
    ByteSpan data;                     // In a stored form. See store/block_codec.h.
    std::optional<uint32_t> checksum;  // CRC32C of `data`, if the source knew it.
};

// A block that is assembled from sources in order of decreasing recency. Each sector is taken from the first source
// that has it.
struct BlockImage {
    Buffer data;  // kBlockSize bytes, or empty if every sector found so far is zero.
    SectorMask missing_sectors = kAllSectors;
    SectorMask lost_sectors = 0;  // Their latest record is an Operation::kLostWrite. Disjoint from `missing_sectors`.

    // `source` holds the consecutive sectors of this block from `first_sector` up to the last one of `sectors`.
    // It is shared instead of copied if it provides the whole block.
    void fill_sectors(SectorMask sectors, const Buffer& source, size_t first_sector = 0);
    void fill_zeros(SectorMask sectors = kAllSectors) { missing_sectors &= ~sectors; }
    void mark_sectors_lost(SectorMask sectors) {
        lost_sectors |= sectors & missing_sectors;
        missing_sectors &= ~sectors;
    }
};

}  // namespace vdarray
