// Entries of the block map, and the precedence of newer entries over older ones.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "format/record.h"
#include "store/block.h"
#include "store/block_version.h"
#include "store/volume_usage.h"

namespace vdarray {

// True if a block's chunk of `length` bytes lacks sectors. See block_codec.h.
constexpr bool is_incomplete_block_length(size_t length) {
    return length == kBlockSize + 1 || length == kBlockSize + 1 + kEncryptionOverhead;
}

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
    BlockVersion version = 0;

    bool is_tombstone() const { return location.length == 0; }
    bool is_incomplete() const { return is_incomplete_block_length(location.length); }
};

// Entries with the same keys, in descending order of version. Without snapshots, there is only one.
using EntryStack = std::span<const MapEntry>;
// Stacks whose keys are ascending and disjoint.
using EntryList = std::vector<MapEntry>;

// `entries` must not be empty.
inline EntryStack get_first_stack(std::span<const MapEntry> entries) {
    size_t count = 1;
    while (count < entries.size() && entries[count].keys.begin == entries.front().keys.begin) ++count;
    return entries.first(count);
}

void visit_stacks(std::span<const MapEntry> entries, const auto& visitor) {
    while (!entries.empty()) {
        const EntryStack stack = get_first_stack(entries);
        visitor(stack);
        entries = entries.subspan(stack.size());
    }
}

inline bool has_block(EntryStack stack) { return !std::ranges::all_of(stack, &MapEntry::is_tombstone); }

// Combines lists that are ordered from newest to oldest. For each key and version, the newest list that has it wins.
EntryList overlay_entries(std::vector<EntryList> lists);

// Adds `entry` to `volumes`. Entries must be added in ascending order.
inline void count_volume_entry(const MapEntry& entry, std::vector<VolumeUsage>& volumes) {
    for (BlockKey key = entry.keys.begin; key < entry.keys.end;) {
        const FamilyId family = get_block_family(key);
        if (volumes.empty() || volumes.back().get_family() != family) volumes.push_back({to_number(family)});
        VolumeUsage& usage = volumes.back();
        if (!entry.is_tombstone()) {
            ++usage.block_count;
            usage.stored_bytes += entry.location.length;
            return;
        }
        const BlockKey end = std::min(entry.keys.end - 1, make_end_key(family) - 1) + 1;
        usage.tombstone_block_count += end - std::exchange(key, end);
    }
}

// Returns the parts of `entries` that lie within `range`.
EntryList clip_entries(std::span<const MapEntry> entries, KeyRange range);

}  // namespace vdarray
