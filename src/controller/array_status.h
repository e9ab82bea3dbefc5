// The state of the array as one controller sees it.
#pragma once

#include <optional>
#include <string>

#include "catalog/catalog.h"
#include "controller/host_path.h"
#include "controller/replica_status.h"
#include "controller/traffic.h"
#include "format/log_messages.h"
#include "log/shard_outage.h"
#include "store/store.h"

namespace vdarray {

enum class ControllerState : uint8_t { kDown, kStandby, kUp, kDraining, kDrained };

// In requests per second. A large request counts as several.
struct ShardLoad {
    uint64_t total = 0;
    uint64_t multipath = 0;             // The part whose hosts would follow the shard to the other controller.
    uint64_t write_bytes = 0;           // Per second.
    uint32_t written_volume_count = 0;  // An estimate, and at most 61.

    VDARRAY_TAGGED_FIELDS(total, multipath, write_bytes, written_volume_count)
};

struct ShardHoldStatus {
    std::vector<HoldId> taken_ids;      // This owner has verified these holds, and recorded them in its root.
    std::vector<HoldId> damaged_ids;    // The bucket has lost the manifest, a root or a strip of these holds.
    std::vector<HoldId> unlisted_ids;   // The bucket has these holds, and the catalog lacks them.
    std::vector<HoldId> unaudited_ids;  // This owner has not checked these holds since every shard took them.

    VDARRAY_TAGGED_FIELDS(taken_ids, damaged_ids, unlisted_ids, unaudited_ids)
};

// What the requests of an open shard wait for.
enum class WaitCause : uint8_t { kLogWrites, kLogSpace, kFlush, kReplay, kReads };

struct ShardWait {
    Duration duration{};  // Since the last progress of the writes, or the arrival of the oldest open read.
    WaitCause cause = WaitCause::kLogWrites;
    uint8_t slots = 0;  // For kLogWrites, the drives that have not stored the oldest record.

    VDARRAY_TAGGED_FIELDS(duration, cause, slots)
};

struct ShardStatus {
    ShardId shard = 0;
    std::optional<ControllerIndex> owner;  // Absent while no controller serves the shard.
    Epoch epoch;
    uint8_t live_member_mask = 0;  // Slots whose drive responds and is a member of the root.
    std::string problem;           // Why the shard is offline or stalled, naming the drives that it needs.
    SpaceUsage usage;
    std::vector<VolumeUsage> volumes;  // See StoreStatus.
    uint64_t replay_remaining_bytes = 0;
    uint64_t unuploaded_bytes = 0;  // See StoreStatus. Not a part of `usage.unflushed_bytes`.
    Duration oldest_unflushed_age{};
    Duration restore_point_age{};  // Of the oldest acknowledged change that a restore from the bucket would lack.
    double write_buffer_fill = 0;
    double backpressure = 0;  // 0 to 1. At 1, writes wait.
    bool is_full = false;
    ShardRedundancy redundancy;
    // Records of an earlier owner are unflushed. A drive that restarted with an old log device may lack them.
    bool has_inherited_records = false;
    uint8_t lagging_member_mask = 0;  // See Root::get_lagging_slots.
    uint8_t slow_member_mask = 0;     // See SlowDriveDetector.
    uint8_t vacated_slot_mask = 0;    // See ShardLog::get_vacated_slots.
    uint32_t worker = 0;              // Of the owner.
    std::optional<ShardLoad> load;    // Absent until the owner has measured it.
    uint32_t log_drive_group = 0;     // From the catalog. Not sent to the peer.
    bool must_move_log = false;       // Likewise.
    ShardOutage outage;               // Meaningful while `problem` is not empty.
    ShardHoldStatus holds;
    VolumeId lost_map_volume_limit = 0;  // See Lineage.
    ShardWait wait;
    ArrayId origin_id = 0;                                // See Lineage. Only the catalog shard reports it.
    std::vector<RestorePointKey> foreign_restore_points;  // Likewise. A fork of the array has uploaded them.
    std::optional<ReplicaStatus> replica;                 // Likewise. Absent without [replica].
    uint64_t snapshot_bytes = 0;                          // See StoreStatus.
    std::vector<VolumeDataset> damaged_snapshots;         // See ShardDatasets. Up to kMaxReportedSnapshotCount.

    // The next two are meaningful during PlaintextStage::kInSegments.
    uint64_t plaintext_bytes = 0;       // In segments and unflushed records.
    bool is_plaintext_removed = false;  // From the bucket too, except for holds.

    bool has_local_checkpoint = false;   // Always false from release 0.6.
    bool are_volumes_uncounted = false;  // See StoreStatus. Likewise.
    std::string upgrade_problem;         // Only of the catalog shard. See watch_unlisted_drive_strips.

    // If true, the bucket can lack strips that no drive reports as absent.
    bool has_upload_backlog() const { return has_local_checkpoint || unuploaded_bytes > 0; }
    bool is_stalled(Duration timeout) const { return !problem.empty() || wait.duration > timeout; }
    // True if the shard's load is known and a takeover would be quick.
    bool is_settled() const { return load && problem.empty() && !has_inherited_records; }

    VDARRAY_TAGGED_FIELDS(shard, owner, epoch, live_member_mask, problem, outage, wait, usage, volumes,
                          replay_remaining_bytes, oldest_unflushed_age, restore_point_age, write_buffer_fill,
                          backpressure, is_full, redundancy, has_inherited_records, lagging_member_mask, worker, load,
                          holds, lost_map_volume_limit, origin_id, slow_member_mask, foreign_restore_points,
                          snapshot_bytes, plaintext_bytes, is_plaintext_removed, damaged_snapshots, vacated_slot_mask,
                          replica, unuploaded_bytes, has_local_checkpoint, are_volumes_uncounted, upgrade_problem)
};

struct ControllerStatus {
    ControllerState state = ControllerState::kDown;
    bool is_leader = false;
    BucketIdentity bucket_identity = BucketIdentity::kVerified;
    TrafficStatus traffic;
    std::vector<VolumeId> attached_volumes;
    Fitness fitness = Fitness::kFit;
    uint8_t late_percentage = 0;  // See Lateness.
    Duration failback_delay{};    // Until it may own shards again, if no further fault occurs.
    ObjectStoreStatus object_store;
    std::vector<HostPath> host_paths;
    // By drive group, the slots that answer the control thread and every worker that uses them.
    std::vector<uint8_t> reachable_slots;
    std::optional<KeyFileStatus> key_file;  // Absent without a report from the controller.
    Release release;
    std::optional<bool> has_replica;  // In its configuration file, as last reported. Absent from release 0.6.

    VDARRAY_TAGGED_FIELDS(state, is_leader, bucket_identity, host_paths, reachable_slots, traffic, attached_volumes,
                          fitness, late_percentage, failback_delay, object_store, key_file, release, has_replica)
};

struct DriveStatus {
    bool is_responding = false;
    std::string problem;           // Why it does not respond.
    DriveHeartbeat::Reply report;  // The last one received.
    double log_fill_rate = 0;      // Bytes per second.
    bool is_refused = false;       // `problem` is a disagreement with the array.
    Release release;               // Unknown unless it responds.
};

// kReplaced: it still has the log of its former slot.
enum class SpareState : uint8_t { kAvailable, kReplaced, kFaulty, kDown };

// A drive node without a slot.
struct SpareStatus {
    DriveNodeConfig node;
    SpareState state = SpareState::kDown;
    std::string problem;  // For kFaulty.
    uint64_t data_capacity = 0;
    bool was_replaced = false;
    Release release;  // Unknown while it is down.
};

struct ArrayStatus {
    std::array<ControllerStatus, kControllerCount> controllers;
    std::vector<DriveStatus> drives;
    std::shared_ptr<const Config> config;  // See NodeDirectory::get_config. Its drives are those of `drives`.
    std::vector<NodeRefusal> refusals;
    std::vector<SpareStatus> spares;
    Duration remaining_maintenance_duration{};  // See Topology::maintenance_end_time_ms.
    ShardStatus catalog_shard;
    std::vector<ShardStatus> shards;          // By shard id. Empty until the catalog has been read.
    bool is_balanced = false;                 // No shard is moving, or due to move, between controllers.
    std::shared_ptr<const Catalog> catalog;   // Null until it has been read.
    std::vector<ArrayId> running_source_ids;  // With the same host-visible identifiers as this array.
    bool has_unknown_attachments = false;     // The other controller is silent, and may still have clients.
    uint64_t unix_time_ms = 0;                // At which the controller assembled this status.
};

}  // namespace vdarray
