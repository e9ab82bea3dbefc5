// Reads one shard's roots, and the lists of their segments, from the manifests and root copies in the bucket.
#pragma once

#include <variant>

#include "format/restore_point_manifest.h"
#include "store/chunk.h"
#include "store/store.h"

namespace vdarray {

// A root copy is that of a hold of format version 2 or 3.
using StoredRootKey = std::variant<RestorePointKey, RootCopyKey>;

inline HoldId get_hold_id(const StoredRootKey& key) {
    return std::visit([](const auto& value) { return value.hold_id; }, key);
}

// What is known of the segments of a root.
struct RootSegments {
    SegmentId max_id;                             // No segment of the root is above it.
    Result<std::vector<ListedSegment>> segments;  // Ascending.
};

inline bool is_object_damage(const Status& status) { return absl::IsNotFound(status) || absl::IsDataLoss(status); }
// `listed` ascends. Also compares the size.
bool is_segment_listed(std::span<const ListedSegment> listed, const ListedSegment& expected);
// Between two listings of a shard that has `segment_count` segments.
Duration get_audit_interval(size_t segment_count);

// No segment of `root` is above the result.
SegmentId get_max_segment_id(const Root& root);

// Gives the segments of a Checkpoint::state in ascending order. See StoredRootReader::read_segments.
Task<Result<std::vector<ListedSegment>>> list_manifest_segments(ChunkReader reader, Bytes encoded_state,
                                                                bool omits_lost_runs = false);

struct StoredRootReader {
    Task<Result<Root>> read_root(StoredRootKey key) const;
    Task<RootSegments> read_root_segments(StoredRootKey key) const;
    // With `omits_lost_runs`, gives the segments that a restore uses: those above the newest lost footer.
    Task<Result<std::vector<ListedSegment>>> read_segments(Bytes manifest_state, bool omits_lost_runs = false) const;
    // Gives the shard's segments of which the bucket has every strip, in ascending order.
    Task<Result<std::vector<ListedSegment>>> list_whole_segments() const;

    Runtime runtime;
    ShardAddress address;
    BackgroundThread background_thread;
};

}  // namespace vdarray
