// Bounds the memory that a controller needs to index all records of the logs. See docs/sizing.md.
#pragma once

#include "format/record.h"

namespace vdarray {

constexpr uint64_t kIndexEntrySize = 32;

// Returns the memory that a Memtable needs to index the record, in units of kIndexEntrySize.
inline uint64_t count_index_entries(const RecordHeader& header) {
    constexpr uint64_t kDiscardEntryCount = 2;
    constexpr uint64_t kPartialBlockEntryCount = 2;
    const uint64_t count = header.is_write()
                               ? divide_rounding_up(header.offset % kBlockSize + header.length, kBlockSize)
                               : kDiscardEntryCount;
    return count + ((header.offset | header.length) % kBlockSize != 0 ? kPartialBlockEntryCount : 0);
}

// Returns how many entries one drive may hold, so that those of all drive groups take at most a third of
// `controller_memory_bytes`. Each record is on at least kFenceQuorum drives.
inline uint64_t compute_max_index_entry_count(uint64_t controller_memory_bytes, size_t drive_group_count) {
    return controller_memory_bytes / 3 / kIndexEntrySize / drive_group_count * kFenceQuorum / kDriveGroupSize;
}

}  // namespace vdarray
