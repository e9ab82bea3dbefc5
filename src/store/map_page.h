// A page of the block map: entries as bit-packed columns, which can be searched without being decoded. A row has only
// the first key of its entry. The partition has the range of a longer tombstone.
#pragma once

#include <array>

#include "store/map_entry.h"

namespace vdarray {

constexpr size_t kMaxPageEntryCount = 256;

// `entries` holds 1 to kMaxPageEntryCount entries.
Buffer encode_map_page(std::span<const MapEntry> entries);

// A dataset of a well-formed page.
class MapPage {
public:
    // Accepts any input. True if it is a page of ordered rows whose segment indexes are below `segment_count`.
    static bool is_well_formed(ByteSpan bytes, size_t segment_count);

    explicit MapPage(ByteSpan bytes);

    size_t get_row_count() const { return layout_.entry_count; }
    // Returns the first row whose key is at least `key`, or get_row_count().
    size_t find_first_row(BlockKey key) const;
    BlockKey get_key(size_t row) const;
    BlockVersion get_version(size_t row) const;
    ChunkLocation get_location(size_t row) const;
    void append_entries(EntryList& entries) const;

    enum Column { kKey, kSegmentIndex, kOffset, kLength, kStripIndex, kBranchNumber, kGeneration, kColumnCount };
    // Column `index` holds `entry_count` values of `bit_widths[index]` bits, each relative to `minimums[index]`.
    struct Layout {
        std::array<uint64_t, kColumnCount> minimums{};
        std::array<uint8_t, kColumnCount> bit_widths{};
        bool has_versions = false;  // Otherwise the last two columns are 0, and the header omits them.
        uint16_t entry_count = 0;
    };

private:
    uint64_t get_value(Column column, size_t row) const;

    Layout layout_;
    const uint8_t* bits_;
    std::array<size_t, kColumnCount> first_bits_;
};

}  // namespace vdarray
