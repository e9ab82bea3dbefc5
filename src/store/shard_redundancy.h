#pragma once

#include <memory>
#include <vector>

#include "format/versions.h"

namespace vdarray {

// A shard's committed manifest, compared with what the drives and the bucket hold.
struct ShardRedundancy {
    static constexpr size_t kMaxReportedSnapshotCount = 64;

    bool is_pending = false;                      // The comparison has no result yet.
    std::vector<uint16_t> unsynchronized_drives;  // They have not confirmed the live set, and are not counted below.
    bool has_missing_copies = false;              // A live strip lacks its local copy or its object.
    uint64_t lost_strip_count = 0;                // Strips without a valid copy that could not be rebuilt.
    uint64_t incomplete_segment_count = 0;        // Segments with a lost strip.
    uint64_t unreadable_segment_count = 0;        // Those of them with too few available strips.
    bool is_scanning_map = false;                 // `unreadable_volumes` is about to be updated.
    bool may_affect_all_volumes = false;          // Data is unreadable, and `unreadable_volumes` can be incomplete.
    std::vector<VolumeId> unreadable_volumes;
    std::vector<VolumeDataset> unreadable_snapshots;  // Up to kMaxReportedSnapshotCount.
    bool is_root_copy_absent = false;                 // Or damaged, or not yet uploaded by this owner.
    bool is_root_copy_superseded = false;             // A restore would use a copy of a later epoch.
    bool is_fork_running = false;                     // See RootBackup::is_fork_running.
    std::vector<uint64_t> checked_verification_ids;   // See ShardLog::list_checked_verifications.
    uint64_t root_revision = 0;
    uint64_t copied_root_revision = 0;  // Of the same epoch.
    // Ascending: the segments with a lost strip. Null without a comparison, and in messages.
    std::shared_ptr<const std::vector<SegmentId>> incomplete_segments;

    VDARRAY_FIELDS(is_pending, unsynchronized_drives, has_missing_copies, lost_strip_count, incomplete_segment_count,
                   unreadable_segment_count, is_scanning_map, may_affect_all_volumes, unreadable_volumes,
                   unreadable_snapshots, is_root_copy_absent, is_root_copy_superseded, is_fork_running,
                   checked_verification_ids, root_revision, copied_root_revision)
};

}  // namespace vdarray
