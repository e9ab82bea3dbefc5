// A page of the block map: block entries as bit-packed columns, which can be searched without being decoded.
#pragma once

#include <array>

#include "store/map_entry.h"

namespace vdarray {

constexpr size_t kMaxPageEntryCount = 256;

// `entries` holds 1 to kMaxPageEntryCount entries, none of them a tombstone.
Buffer encode_map_page(std::span<const MapEntry> entries);

// A view of a well-formed page.
class MapPage {
public:
    // Accepts any input. True if it is a page of ascending keys whose segment indexes are below `segment_count`.
    static bool is_well_formed(ByteSpan bytes, size_t segment_count);

    explicit MapPage(ByteSpan bytes);

    std::optional<ChunkLocation> find_block(BlockKey key) const;
    void append_entries(EntryList& entries) const;

    enum Column { kKey, kSegmentIndex, kOffset, kLength, kStripIndex, kColumnCount };
    // Column `index` holds `entry_count` values of `bit_widths[index]` bits, each relative to `minimums[index]`.
    struct Header {
        std::array<uint64_t, kColumnCount> minimums;
        std::array<uint8_t, kColumnCount> bit_widths;
        uint8_t reserved;
        uint16_t entry_count;
    };

private:
    uint64_t get_value(Column column, size_t row) const;
    ChunkLocation get_location(size_t row) const;

    Header header_;
    const uint8_t* bits_;
    std::array<size_t, kColumnCount> first_bits_;
};

}  // namespace vdarray
