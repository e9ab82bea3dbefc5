#include "format/strip.h"

#include <cstring>

#include "common/bytes.h"
#include "common/checksum.h"

namespace vdarray {
namespace {

constexpr uint32_t kStripMagic = 0x50534456;  // "VDSP"
constexpr uint32_t kStripVersion = 1;

struct StripTrailer {
    uint32_t magic = kStripMagic;
    uint32_t version = kStripVersion;
    ArrayId array_id = 0;
    uint64_t epoch = 0;
    uint64_t number = 0;
    uint16_t drive = 0;
    ShardId shard = 0;
    uint32_t payload_size = 0;
    uint32_t payload_checksum = 0;
    uint32_t trailer_checksum = 0;  // Covers the preceding members.

    bool operator==(const StripTrailer&) const = default;
};
static_assert(sizeof(StripTrailer) == kStripTrailerSize);

StripTrailer make_trailer(const StripKey& key, size_t payload_size, uint32_t payload_checksum) {
    StripTrailer trailer{.array_id = key.array_id,
                         .epoch = key.segment.epoch.value,
                         .number = key.segment.number,
                         .drive = key.drive,
                         .shard = key.shard,
                         .payload_size = static_cast<uint32_t>(payload_size),
                         .payload_checksum = payload_checksum};
    trailer.trailer_checksum =
        compute_crc32c(get_object_bytes(trailer).first(offsetof(StripTrailer, trailer_checksum)));
    return trailer;
}

// The slot of strip 0. It varies by segment so that every drive holds an equal share of data and parity.
size_t get_first_slot(ShardId shard, SegmentId segment) {
    return (segment.number % kDriveGroupSize + shard) % kDriveGroupSize;
}

}  // namespace

void write_strip_trailer(MutableByteSpan strip, const StripKey& key, uint32_t payload_checksum) {
    const size_t payload_size = strip.size() - kStripTrailerSize;
    const StripTrailer trailer = make_trailer(key, payload_size, payload_checksum);
    std::memcpy(&strip[payload_size], &trailer, sizeof(trailer));
}

bool is_valid_strip(ByteSpan strip, const StripKey& key) {
    if (strip.size() < kStripTrailerSize) return false;
    const ByteSpan payload = strip.first(strip.size() - kStripTrailerSize);
    StripTrailer trailer;
    std::memcpy(&trailer, &strip[payload.size()], sizeof(trailer));
    return trailer == make_trailer(key, payload.size(), compute_crc32c(payload));
}

// The strips of a wide segment alternate between its drive groups.
SegmentKeys get_segment_keys(ArrayId array_id, size_t first_drive_group, ShardId shard, SegmentId segment) {
    const size_t first_slot = get_first_slot(shard, segment);
    SegmentKeys keys;
    for (size_t slot = first_slot; slot < first_slot + kDriveGroupSize; ++slot) {
        for (size_t offset = 0; offset < segment.get_drive_group_count(); ++offset) {
            const auto drive =
                static_cast<uint16_t>((first_drive_group + offset) * kDriveGroupSize + slot % kDriveGroupSize);
            keys.push_back({array_id, drive, shard, segment});
        }
    }
    return keys;
}

SegmentKeys get_segment_keys(const StripKey& key) {
    const size_t first_drive_group = key.drive / key.segment.get_width() * key.segment.get_drive_group_count();
    return get_segment_keys(key.array_id, first_drive_group, key.shard, key.segment);
}

size_t get_strip_index(const StripKey& key) {
    const size_t slot_offset = (key.drive + kDriveGroupSize - get_first_slot(key.shard, key.segment)) % kDriveGroupSize;
    const size_t drive_group_count = key.segment.get_drive_group_count();
    return slot_offset * drive_group_count + key.drive / kDriveGroupSize % drive_group_count;
}

}  // namespace vdarray
