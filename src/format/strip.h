// The stored form of a strip, and the placement of a segment's strips. See docs/formats/strips.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include "common/buffer.h"
#include "format/object_keys.h"

namespace vdarray {

// A strip is a payload followed by a trailer. All strips of a segment have the same size.
constexpr size_t kStripTrailerSize = 48;

// Fills the last kStripTrailerSize bytes of `strip`. `payload_checksum` is the CRC32C of the bytes before them.
void write_strip_trailer(MutableByteSpan strip, const StripKey& key, uint32_t payload_checksum);
// True if `strip` is complete, undamaged and was written for `key`.
bool is_valid_strip(ByteSpan strip, const StripKey& key);

// Indexed by strip index: the data strips, then the parity strips.
using SegmentKeys = absl::InlinedVector<StripKey, kWideSegmentWidth>;

SegmentKeys get_segment_keys(ArrayId array_id, size_t first_drive_group, ShardId shard, SegmentId segment);
// Returns the keys of the segment that contains the strip `key`.
SegmentKeys get_segment_keys(const StripKey& key);
size_t get_strip_index(const StripKey& key);

}  // namespace vdarray
