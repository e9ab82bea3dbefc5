// What the leader asks of the shards' owners to make a restore point. See docs/restore-points.md.
#pragma once

#include "controller/replica_status.h"
#include "format/message_type.h"
#include "format/restore_point_manifest.h"

namespace vdarray {

enum class MarkerStep : uint8_t {
    kPrepare,  // Changes nothing. Done if the owner can order a marker.
    kOrder,    // Puts the marker behind the last appended record, and withholds the results of later ones.
    kRelease,  // Done if no such result was released earlier.
    kCollect,  // Done once the checkpoint at the marker is in the bucket, and every later owner will retain it.
    kAudit,    // For a hold. Done once a listing, which the first such request starts, has all of its strips.
};

enum class MarkerOutcome : uint8_t { kPending, kDone, kFailed };

// Differs if a restore point of the shard would.
struct ShardPosition {
    Epoch epoch;
    Sequence appended_sequence = 0;
    uint32_t state_checksum = 0;  // Of Checkpoint::state.

    bool operator==(const ShardPosition&) const = default;
    VDARRAY_FIELDS(epoch, appended_sequence, state_checksum)
};

struct MarkerReport {
    ShardId shard = 0;
    MarkerOutcome outcome = MarkerOutcome::kPending;
    ShardPosition position;
    bool is_flushed = false;                   // A marker would cause no flush.
    Duration restore_point_age{};              // See ShardStatus.
    std::optional<Root> root;                  // Once MarkerStep::kCollect is done.
    bool is_partial = false;                   // Likewise. See HeldRoot.
    std::optional<RestorePointId> damaged_id;  // See RestorePointAuditor.

    VDARRAY_TAGGED_FIELDS(shard, outcome, position, is_flushed, restore_point_age, root, is_partial, damaged_id)
};

// Every shard that the receiver owns answers at once. The leader repeats a step that is pending.
struct MarkerRequest {
    static constexpr MessageType kType = MessageType::kMarkerRequest;
    struct Reply {
        std::vector<MarkerReport> reports;

        VDARRAY_TAGGED_FIELDS(reports)
    };

    MarkerStep step = MarkerStep::kPrepare;
    RestorePointId id;
    HoldId hold_id = kNoHold;     // A shard has one marker per value, which MarkerStep::kOrder replaces.
    RestorePointId published_id;  // The last restore point of this view whose manifest is in the bucket.
    uint64_t audit_number = 0;    // A new value starts a new listing.
    Duration gate_timeout{};      // For MarkerStep::kOrder. See MarkerGate.
    RestorePointId pinned_id;     // A published restore point that is being copied to the replica.
    ReplicaProgress replica_progress;

    VDARRAY_TAGGED_FIELDS(step, id, hold_id, published_id, audit_number, gate_timeout, pinned_id, replica_progress)
};

}  // namespace vdarray
