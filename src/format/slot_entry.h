// The layout of a slot file, which holds all strips of a local disk. See docs/formats/slot-file.md.
#pragma once

#include "format/object_keys.h"

namespace vdarray {

// A byte range of a slot file.
struct Extent {
    uint64_t offset = 0;
    uint64_t size = 0;

    uint64_t get_end() const { return offset + size; }
    bool operator==(const Extent&) const = default;
};

// Describes one slot: an extent that holds a strip, or a part of one. A free entry is all zeros.
struct SlotEntry {
    static constexpr uint32_t kVersion = 1;

    ArrayId array_id = 0;
    uint64_t epoch = 0;
    uint64_t number = 0;
    uint16_t drive = 0;
    ShardId shard = 0;
    uint32_t strip_size = 0;
    uint64_t sequence = 0;  // Of the write. Starts at 1, and is the same for all slots of a strip.
    uint64_t file_offset = 0;
    uint32_t strip_offset = 0;
    uint32_t slot_size = 0;
    uint32_t version = 0;
    uint32_t checksum = 0;  // Covers the preceding members.

    bool is_free() const { return sequence == 0; }
    StripKey get_key() const { return {array_id, drive, shard, {Epoch{epoch}, number}}; }
    Extent get_extent() const { return {file_offset, slot_size}; }
    uint32_t compute_checksum() const;
    // True if the slot is aligned, and lies in the data area of one region.
    bool has_valid_extent() const;
};
static_assert(sizeof(SlotEntry) == 64);

// The file is a sequence of regions. Each starts with a part of the table of entries, and the rest is its data area.
constexpr uint64_t kSlotRegionSize = 4 * kGiB;
constexpr uint64_t kRegionTableSize = 256 * kKiB;
constexpr size_t kSlotEntriesPerBlock = kBlockSize / sizeof(SlotEntry);
constexpr size_t kTableBlocksPerRegion = kRegionTableSize / kBlockSize;

constexpr uint64_t get_table_block_offset(size_t block_index) {
    return block_index / kTableBlocksPerRegion * kSlotRegionSize + block_index % kTableBlocksPerRegion * kBlockSize;
}

constexpr Extent get_data_area(size_t region_index) {
    return {region_index * kSlotRegionSize + kRegionTableSize, kSlotRegionSize - kRegionTableSize};
}

// A preallocated slot file has this name until its drive knows its array.
constexpr const char* kBlankSlotFileName = "blank-slots";
// "ARRAY-slots-DRIVE"
std::string format_slot_file_name(ArrayId array_id, uint16_t drive);
// Only the array id and the drive of the result are set.
std::optional<StripKey> parse_slot_file_name(const std::string& name);

}  // namespace vdarray
