// The names of objects in the bucket and of strips on local disks. See docs/formats/strips.md and roots.md.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/types.h"

namespace vdarray {

// Identifies one strip. Object keys sort in the same order as these values.
struct StripKey {
    ArrayId array_id = 0;
    uint16_t drive = 0;  // Index in Config::drives.
    ShardId shard = 0;
    SegmentId segment;

    auto operator<=>(const StripKey&) const = default;
    VDARRAY_FIELDS(array_id, drive, shard, segment)

    template <typename State>
    friend State AbslHashValue(State state, const StripKey& key) {
        return State::combine(std::move(state), key.shard, key.segment.epoch.value, key.segment.number);
    }
};

using HoldId = uint64_t;  // Random. Format versions 2 and 3 counted from 1.
constexpr HoldId kNoHold = 0;

// Identifies one copy of a root. The keys of one shard and hold sort by version.
struct RootCopyKey {
    ArrayId array_id = 0;
    HoldId hold_id = kNoHold;
    ShardId shard = 0;
    Epoch epoch;
    uint64_t revision = 0;

    bool operator==(const RootCopyKey&) const = default;
};

// "ARRAY/": every object of the array is under this prefix.
std::string get_array_prefix(ArrayId array_id);
// "ARRAY/marker": an empty object that identifies the array's bucket until it has a beacon.
std::string get_marker_key(ArrayId array_id);
// "ARRAY/probes/NODE": an empty object with which a node tests its access. The controllers precede the drives.
std::string get_probe_key(ArrayId array_id, size_t node_index);
// "ARRAY/tokens/CONTROLLER": see BucketBeacon.
std::string get_beacon_key(ArrayId array_id, ControllerIndex controller);
// "ARRAY/holds/"
std::string get_holds_prefix(ArrayId array_id);
// ROOTS: "ARRAY/roots/", or "ARRAY/holds/HOLD/"
std::string get_roots_prefix(ArrayId array_id, HoldId hold_id = kNoHold);
// "ROOTS/SHARD/"
std::string get_shard_roots_prefix(ArrayId array_id, HoldId hold_id, ShardId shard);
// "ARRAY/strips/"
std::string get_strips_prefix(ArrayId array_id);
// "ARRAY/strips/DRIVE/"
std::string get_drive_prefix(ArrayId array_id, uint16_t drive);
// "ARRAY/strips/DRIVE/SHARD/"
std::string get_shard_prefix(ArrayId array_id, uint16_t drive, ShardId shard);
// A listing that starts after the result skips the keys under one of these prefixes.
std::string get_key_after_prefix(const std::string& prefix);

// "ARRAY/strips/DRIVE/SHARD/EPOCH-NUMBER"
std::string format_object_key(const StripKey& key);
std::optional<StripKey> parse_object_key(std::string_view text);

// "ROOTS/SHARD/EPOCH-REVISION"
std::string format_root_copy_key(const RootCopyKey& key);
std::optional<RootCopyKey> parse_root_copy_key(std::string_view text);

// "ARRAY-strips-DRIVE-SHARD-EPOCH-NUMBER"
std::string format_file_name(const StripKey& key);
std::optional<StripKey> parse_file_name(std::string_view text);

}  // namespace vdarray
