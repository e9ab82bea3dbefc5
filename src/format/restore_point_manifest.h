// The object that describes every volume of an array at one instant. See docs/formats/restore-points.md.
#pragma once

#include "common/buffer.h"
#include "format/root.h"

namespace vdarray {

// Object keys with the same `array_id` and `hold_id` sort in the same order as these values.
struct RestorePointKey {
    ArrayId array_id = 0;
    HoldId hold_id = kNoHold;
    RestorePointId id;
    TimelineId timeline_id = kNoTimeline;  // The current one of the manifest's catalog root.

    auto operator<=>(const RestorePointKey&) const = default;
    VDARRAY_FIELDS(array_id, hold_id, id, timeline_id)
};

// Immutable, and uploaded after every object that it refers to. If it includes a write, it includes every write and
// every catalog change that was acknowledged before that write was sent.
struct RestorePointManifest {
    RestorePointKey key;
    uint64_t time_ms = 0;  // Unix time. It includes every write that was acknowledged before. Only for reports.
    // A committed root. Its catalog has the volumes and sizes that the checkpoints need, and marks each volume that
    // they have dropped as deleted. It lists the hold `key.hold_id`.
    Root catalog_root;
    // By shard id. Only `array_id`, `shard`, `epoch`, `revision`, `view`, `checkpoint` and `lineage` are meaningful.
    std::vector<Root> shard_roots;

    VDARRAY_TAGGED_FIELDS(key, time_ms, catalog_root, shard_roots)
};

// POINTS: "ARRAY/points/", or "ARRAY/holds/HOLD/"
std::string get_restore_points_prefix(ArrayId array_id, HoldId hold_id = kNoHold);
// "POINTS/VIEW-NUMBER-TIMELINE"
std::string format_restore_point_key(const RestorePointKey& key);
std::optional<RestorePointKey> parse_restore_point_key(std::string_view text);

Buffer encode_restore_point_manifest(const RestorePointManifest& manifest);
// Gives kDataLoss if both halves of the object are corrupt, or if it was written under another key.
Result<RestorePointManifest> decode_restore_point_manifest(const RestorePointKey& key, ByteSpan bytes);

}  // namespace vdarray
