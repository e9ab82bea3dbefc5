// Entries of the block map, and the precedence of newer entries over older ones.
#pragma once

#include <utility>
#include <vector>

#include "store/block.h"
#include "store/volume_usage.h"

namespace vdarray {

// A ChunkAddress that names its segment by an index into the segment table of a run.
struct ChunkLocation {
    uint32_t segment_index = 0;
    uint32_t offset = 0;
    uint32_t length = 0;
    uint8_t strip_index = 0;

    bool operator==(const ChunkLocation&) const = default;
    VDARRAY_FIELDS(segment_index, offset, length, strip_index)
};

// One stored block, or a tombstone for any number of blocks, which read as zeros.
struct MapEntry {
    KeyRange keys;
    ChunkLocation location;  // Of length 0 in a tombstone.

    bool is_tombstone() const { return location.length == 0; }
    // True if the chunk lacks sectors. See block_codec.h.
    bool is_incomplete() const { return location.length > kBlockSize; }
};

// Ascending and disjoint.
using EntryList = std::vector<MapEntry>;

// Combines lists that are ordered from newest to oldest. For each key, the newest list that covers it wins.
EntryList overlay_entries(std::vector<EntryList> lists);

// Adds `entry` to `volumes`. Entries must be added in ascending order.
inline void count_volume_entry(const MapEntry& entry, std::vector<VolumeUsage>& volumes) {
    for (BlockKey key = entry.keys.begin; key < entry.keys.end;) {
        const VolumeId volume = get_block_volume(key);
        if (volumes.empty() || volumes.back().volume != volume) volumes.push_back({volume});
        VolumeUsage& usage = volumes.back();
        if (!entry.is_tombstone()) {
            ++usage.block_count;
            usage.stored_bytes += entry.location.length;
            return;
        }
        const BlockKey end = std::min(entry.keys.end - 1, make_block_key(volume + 1, 0) - 1) + 1;
        usage.tombstone_block_count += end - std::exchange(key, end);
    }
}

// Returns the parts of `entries` that lie within `range`.
EntryList clip_entries(std::span<const MapEntry> entries, KeyRange range);

}  // namespace vdarray
