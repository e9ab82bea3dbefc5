// The root: the durable description of one shard, replicated on the log devices of its drive group.
#pragma once

#include <algorithm>
#include <array>
#include <tuple>
#include <vector>

#include "common/codec.h"
#include "common/offset_bitmap.h"
#include "common/types.h"
#include "format/encryption_state.h"
#include "format/lineage.h"
#include "format/object_keys.h"
#include "format/retained_datasets.h"
#include "format/timeline.h"

namespace vdarray {

// Upper limits on the encoded size of a root. A log device reserves this space.
constexpr size_t kMaxDataRootSize = 28 * kKiB;
constexpr size_t kMaxCatalogRootSize = 2 * kMiB;

// One run of one drive process on one formatted log device. The default value is a vacant slot.
struct Member {
    uint64_t log_id = 0;
    uint64_t boot_id = 0;

    bool is_vacant() const { return log_id == 0; }
    bool operator==(const Member&) const = default;
    VDARRAY_FIELDS(log_id, boot_id)
};

// Assigns to `epoch` the sequences from `first_sequence` up to the start of the next range.
struct EpochRange {
    Epoch epoch;
    Sequence first_sequence = 0;

    VDARRAY_FIELDS(epoch, first_sequence)
};

// The committed writes of one controller's session that it might still retry.
struct AppliedPieces {
    uint64_t session = 0;
    OffsetBitmap numbers;

    VDARRAY_FIELDS(session, numbers)
};

// The state of a shard that does not depend on the log.
struct Checkpoint {
    static constexpr size_t kMaxDeletedVolumeCount = 128;

    Sequence flushed_sequence = 0;
    // No later root adds a segment whose id is below this.
    SegmentId segment_floor;
    // For a data shard, the store's description of where its manifest is; empty for an empty store.
    // For the catalog shard, the whole catalog.
    Bytes state;
    // Unix time. The checkpoint includes every write that was acknowledged before it. 0: unknown.
    uint64_t restore_point_ms = 0;
    // For a data shard. An older catalog can lack a volume or a size that its writes depend on. 0: unknown.
    uint64_t catalog_version = 0;
    // The shard's last deletions in that catalog. An older catalog can list these volumes, whose data may be gone.
    std::vector<VolumeId> deleted_volumes;
    bool may_be_outdated = false;        // A forced takeover has accepted it, although a later one may have existed.
    DataKeyNumber highest_data_key = 0;  // An older catalog can lack it.
    RetainedSnapshots retained_snapshots;
    std::optional<RetainedHeads> retained_heads;  // Absent if they are unknown or too many.

    VDARRAY_TAGGED_FIELDS(flushed_sequence, segment_floor, state, kSinceVersion2, restore_point_ms, kSinceVersion3,
                          catalog_version, deleted_volumes, may_be_outdated, kSinceVersion4, highest_data_key,
                          retained_snapshots, retained_heads)
};

// Unique within a history of an array, and ascending in the order of the instants.
struct RestorePointId {
    Epoch view;
    uint64_t number = 0;

    auto operator<=>(const RestorePointId&) const = default;
    VDARRAY_FIELDS(view, number)
};

// Covers the checkpoints that owners have reported for restore points, whose manifests a leader can upload at any time.
struct ReportedCheckpoint {
    RestorePointId restore_point_id;  // Of the last one.
    SegmentId max_segment_id;         // No segment of any of them is above it.

    VDARRAY_TAGGED_FIELDS(restore_point_id, max_segment_id)
};

// Names the earlier root of the shard that a hold keeps in the bucket.
struct HeldRoot {
    HoldId hold_id = kNoHold;
    Epoch epoch;
    uint64_t revision = 0;
    bool is_partial = false;  // The shard had already lost some of that root's data.

    VDARRAY_TAGGED_FIELDS(hold_id, epoch, revision, kSinceVersion3, is_partial)
};

// A takeover from so many restarted drives that all of its sources can be old copies. See log/stale_log_check.h.
struct UnconfirmedRestart {
    // Of the highest root that it found.
    Epoch epoch;
    uint64_t revision = 0;
    Sequence flushed_sequence = 0;
    uint32_t state_checksum = 0;

    uint64_t unix_time_ms = 0;
    bool is_forced = false;  // By the operator. Format version 2 recorded every such takeover.

    VDARRAY_TAGGED_FIELDS(epoch, revision, flushed_sequence, state_checksum, unix_time_ms, kSinceVersion3, is_forced)
};

// Restarted drives that became members although they lack records that too few others hold.
struct LaggingMembers {
    uint8_t slots = 0;
    Sequence last_sequence = 0;  // They have caught up once this is flushed.

    VDARRAY_FIELDS(slots, last_sequence)
};

struct Root {
    // Marks the last root of a log that has moved to another drive group. It assigns no records, and is never served.
    static constexpr uint64_t kRetiredRevision = UINT64_MAX;

    ArrayId array_id = 0;
    ShardId shard = 0;
    Epoch epoch;
    uint64_t revision = 0;
    Epoch view;  // The catalog epoch under which the owner acquired the shard.
    std::array<Member, kDriveGroupSize> members;
    std::vector<EpochRange> ranges;  // Ascending. The last range has no end.
    Sequence commit_sequence = 0;
    std::array<AppliedPieces, kControllerCount> applied_pieces;
    Checkpoint checkpoint;  // The durable one: the bucket has its segments.
    Lineage lineage;
    // Unix time of the oldest acknowledged change that the last restore point lacks. 0: none. Only for reports.
    uint64_t oldest_uncopied_change_ms = 0;
    std::vector<HeldRoot> held_roots;
    std::optional<ReportedCheckpoint> reported_checkpoint;
    std::optional<UnconfirmedRestart> unconfirmed_restart;  // Until an owner has compared it with the root copies.
    LaggingMembers lagging_members;
    uint64_t catalog_change_time_ms = 0;  // Unix time of the catalog's last takeover or update.
    // Unix time of a data shard's last forced takeover that accepted a loss, or 0. It never decreases.
    uint64_t accepted_loss_time_ms = 0;
    TimelineHistory history;  // Only of the catalog. The `view` of a data shard names its timelines.
    // Follows `checkpoint`, and has segments that only local disks hold. It spares a takeover the replay of its
    // records, but frees none, so any root may omit it.
    std::optional<Checkpoint> local_checkpoint;

    // Format version 3 stored a data shard's `accepted_loss_time_ms` in `catalog_change_time_ms`.
    void move_legacy_loss_time() {
        if (shard != kCatalogShard && catalog_change_time_ms != 0)
            accepted_loss_time_ms = std::exchange(catalog_change_time_ms, 0);
    }
    void record_accepted_loss(uint64_t unix_time_ms) {
        accepted_loss_time_ms = std::max(unix_time_ms, accepted_loss_time_ms + 1);
    }
    const Checkpoint& get_latest_checkpoint() const { return local_checkpoint ? *local_checkpoint : checkpoint; }
    auto get_version() const { return std::tuple(epoch, revision); }
    // The members that still count toward the failure budget.
    uint8_t get_lagging_slots() const {
        return checkpoint.flushed_sequence < lagging_members.last_sequence ? lagging_members.slots : 0;
    }

    // Returns the epoch whose record at `sequence` counts, or the zero epoch.
    Epoch get_assigned_epoch(Sequence sequence) const {
        for (auto range = ranges.rbegin(); range != ranges.rend(); ++range) {
            if (range->first_sequence <= sequence) return range->epoch;
        }
        return {};
    }

    VDARRAY_TAGGED_FIELDS(array_id, shard, epoch, revision, view, members, ranges, commit_sequence, applied_pieces,
                          checkpoint, kSinceVersion2, lineage, oldest_uncopied_change_ms, held_roots,
                          unconfirmed_restart, kSinceVersion3, lagging_members, catalog_change_time_ms, kSinceVersion4,
                          history, accepted_loss_time_ms, reported_checkpoint, local_checkpoint)
};

}  // namespace vdarray
