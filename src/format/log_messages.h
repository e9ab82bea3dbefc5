// Requests from a controller to a drive's log port.
#pragma once

#include "format/controller_fitness.h"
#include "format/drive_slot.h"
#include "format/message_type.h"
#include "format/node_identity.h"
#include "format/object_store_status.h"
#include "format/root.h"

namespace vdarray {

// What a drive has durably promised for one shard. Both members only increase.
struct ShardPromise {
    ShardId shard = 0;
    Epoch epoch;  // Requests under a lower epoch are rejected.
    Epoch view;   // Fences under a lower view are rejected.

    VDARRAY_FIELDS(shard, epoch, view)
};

// What a controller says about itself, for its peer to read through the drives.
struct ControllerPresence {
    Fitness fitness = Fitness::kUnavailable;
    ControllerCapabilities capabilities;
    bool is_active = false;  // It serves clients, or is acquiring the catalog in order to.
    Epoch last_view;         // See NodeIdentity.
    ControllerNodeConfig node;
    Lateness lateness;
    bool has_recent_fault = false;   // It is active, and has just been paused or cut off from the catalog's drives.
    bool may_write_beacons = false;  // See ForkDetector.
    bool has_detected_fork = false;  // Another process keeps replacing its beacon.

    VDARRAY_TAGGED_FIELDS(fitness, capabilities, lateness, is_active, has_recent_fault, last_view, node,
                          may_write_beacons, has_detected_fork)
};

struct ObservedPresence {
    ControllerPresence presence;
    Duration age{};  // Since the heartbeat that carried `presence`.

    VDARRAY_TAGGED_FIELDS(presence, age)
};

// Whether the bucket that a node reaches is the array's.
enum class BucketIdentity : uint8_t { kUnverified, kVerified, kMismatched };

// The progress of the last VerifyStrips request.
struct StripVerification {
    uint64_t id = 0;
    bool is_running = false;
    uint64_t remaining_bytes = 0;
    uint64_t repaired_count = 0;
    std::string error;  // Why it ended early.

    VDARRAY_TAGGED_FIELDS(id, is_running, remaining_bytes, repaired_count, error)
};

struct LocalDiskStatus {
    uint64_t capacity_bytes = 0;
    uint64_t used_bytes = 0;
    bool is_reconciled = false;  // The disk and the bucket have been compared with the live set of every shard.
    bool is_complete = false;    // No live strip is missing or known to be damaged. Needs no bucket.
    uint64_t refill_remaining_bytes = 0;
    uint64_t refill_bytes_per_second = 0;
    uint64_t repaired_strip_count = 0;
    uint64_t absent_object_count = 0;  // Live strips whose absent or damaged object awaits repair.
    uint64_t lost_strip_count = 0;     // Live strips that have no valid copy and could not be rebuilt.
    uint64_t foreign_strip_count = 0;  // Local strips of another array or drive.
    uint64_t audit_number = 0;         // Changes when the drive suspects that the bucket has lost objects.
    BucketIdentity bucket_identity = BucketIdentity::kVerified;
    StripVerification verification;
    std::string write_error;  // Of the latest write of a strip file. Empty if it succeeded.
    uint64_t repaired_object_count = 0;

    VDARRAY_TAGGED_FIELDS(capacity_bytes, used_bytes, is_reconciled, is_complete, refill_remaining_bytes,
                          refill_bytes_per_second, repaired_strip_count, absent_object_count, lost_strip_count,
                          foreign_strip_count, audit_number, bucket_identity, verification, write_error,
                          repaired_object_count)
};

// The part of a drive's root of one shard that shows which drives a takeover needs.
struct RootSummary {
    ShardId shard = 0;
    Epoch epoch;
    uint64_t revision = 0;
    Sequence flushed_sequence = 0;
    std::array<Member, kDriveGroupSize> members;

    VDARRAY_TAGGED_FIELDS(shard, epoch, revision, flushed_sequence, members)
};

// Answered at once. The first request on every connection.
struct DriveHeartbeat {
    static constexpr MessageType kType = MessageType::kDriveHeartbeat;
    struct Reply {
        Member member;  // Constant for the life of the connection.
        ArrayId array_id = 0;
        Epoch catalog_epoch;              // Promised for kCatalogShard.
        uint64_t log_capacity_bytes = 0;  // Excludes reserved space.
        uint64_t log_used_bytes = 0;
        uint64_t log_durable_position = 0;
        // Chosen when the log device is formatted. 0 if that was in format versions 1 to 3.
        uint64_t device_id = 0;
        bool has_copied_catalog = false;  // Its catalog root names one of Fence::Reply::copied_log_ids in its slot.
        Duration uptime{};                // Of this process.
        bool is_log_hung = false;         // See FailStopDisk::is_hung.
        std::vector<ShardId> shards_to_flush;  // Those that pin the oldest log space, once the log is filling.
        std::vector<NodeRefusal> refusals;     // Only for a request with a presence.
        // Absent if the controller sent no presence, or if the connection that carried its last one has closed.
        std::array<std::optional<ObservedPresence>, kControllerCount> controllers;
        LocalDiskStatus local_disk;
        ObjectStoreStatus object_store;
        uint64_t unerased_bytes = 0;     // 0 once this process has fulfilled `must_erase_free_space`.
        std::vector<RootSummary> roots;  // Empty unless `lists_roots`.

        VDARRAY_TAGGED_FIELDS(member, array_id, catalog_epoch, log_capacity_bytes, log_used_bytes, log_durable_position,
                              device_id, has_copied_catalog, uptime, is_log_hung, shards_to_flush, refusals,
                              controllers, local_disk, object_store, unerased_bytes, roots)
    };

    ControllerIndex controller = 0;
    std::optional<ControllerPresence> presence;  // Sent by one connection per controller.
    bool must_erase_free_space = false;          // True during PlaintextStage::kInFreeSpace.
    bool lists_roots = false;
    uint64_t max_index_entry_count = 0;  // See format/backlog_index.h. Only with `presence`. 0: no limit.

    VDARRAY_TAGGED_FIELDS(controller, presence, must_erase_free_space, lists_roots, max_index_entry_count)
};

struct ShardEpoch {
    ShardId shard = 0;
    Epoch epoch;

    VDARRAY_FIELDS(shard, epoch)
};

// The attachment holds fragments of any shards. The reply is sent once every accepted fragment is durable, including
// one that the drive had already received. Replies can overtake each other.
struct Append {
    static constexpr MessageType kType = MessageType::kAppend;
    struct Reply {
        bool is_log_full = false;              // Nothing was stored.
        std::vector<ShardPromise> rejections;  // The shards of which a fragment or an epoch check was rejected.
        uint32_t latency_us = 0;               // Within the drive. Only for metrics.

        VDARRAY_FIELDS(is_log_full, rejections, latency_us)
    };

    // Set by takeover, which copies an earlier owner's records: this epoch is checked against the promise in place of
    // each record's own, and reserved log space may be used.
    std::optional<Epoch> repair_epoch;
    // Set by an owner for records that it sent before the log filled. They pin log space until they commit.
    // Without an attachment it requests a probe: the reply follows a write to the log device outside its ring.
    bool may_use_reserve = false;
    std::vector<ShardEpoch> epoch_checks;  // Evaluated on arrival, as in ConfirmEpochs.

    VDARRAY_FIELDS(repair_epoch, may_use_reserve, epoch_checks)
};

// An owner keeps the fragments of a shard's uncommitted records below this size, per drive. It bounds tail repair.
constexpr size_t kMaxUncommittedFragmentBytes = 512 * kKiB;

// Answered at once, from memory.
struct ConfirmEpochs {
    static constexpr MessageType kType = MessageType::kConfirmEpochs;
    struct Reply {
        std::vector<ShardPromise> rejections;

        VDARRAY_FIELDS(rejections)
    };

    std::vector<ShardEpoch> shards;

    VDARRAY_FIELDS(shards)
};

// A set of records of one epoch.
struct RecordSet {
    Epoch epoch;
    OffsetBitmap sequences;

    VDARRAY_FIELDS(epoch, sequences)
};

struct HeldRecords {
    RecordSet records;
    Sequence highest_commit_sequence = 0;  // Among the headers of `records`.

    VDARRAY_FIELDS(records, highest_commit_sequence)
};

// Takes effect on arrival. The reply is sent once the promise and every earlier accepted write are durable.
// Repeating a fence is allowed.
struct Fence {
    static constexpr MessageType kType = MessageType::kFence;
    struct Reply {
        std::optional<ShardPromise> rejection;
        std::optional<Root> root;
        std::vector<HeldRecords> held;  // An epoch can have several entries, which can overlap.
        // The ids that the device had before it lost fragments. It has kept every promise and root.
        std::vector<uint64_t> former_log_ids;
        // A RecordHeader for each unflushed record whose fragment was damaged at start-up, apart from that header.
        Bytes lost_fragment_headers;
        std::vector<uint64_t>
            copied_log_ids;  // Of the logs that the device is a copy of. It can lack their last changes.

        VDARRAY_TAGGED_FIELDS(rejection, root, held, former_log_ids, lost_fragment_headers, copied_log_ids)
    };

    ShardPromise promise;

    VDARRAY_TAGGED_FIELDS(promise)
};

// Raises the promise to the root's epoch and view, and keeps the root with the higher version. The reply is sent once
// both are durable. A blank drive adopts the root's array id; a drive of another array answers with an error.
struct StoreRoot {
    static constexpr MessageType kType = MessageType::kStoreRoot;
    struct Reply {
        std::optional<ShardPromise> rejection;

        VDARRAY_TAGGED_FIELDS(rejection)
    };

    Root root;

    VDARRAY_TAGGED_FIELDS(root)
};

// Not answered. Ignored unless it names the drive's durable root and passes the epoch check. The drive then frees the
// records up to flushed_sequence, and the records of epochs below the root's that the root does not assign.
struct RootCommitted {
    static constexpr MessageType kType = MessageType::kRootCommitted;

    ShardId shard = 0;
    Epoch epoch;
    uint64_t revision = 0;

    VDARRAY_TAGGED_FIELDS(shard, epoch, revision)
};

// The reply's attachment holds the requested records that the drive has, in ascending order: a RecordHeader each for
// kReadHeaders, and a fragment each for kReadFragments. A fragment that fails its checksum is left out.
template <MessageType Type>
struct ReadRecords {
    static constexpr MessageType kType = Type;
    struct Reply {
        std::optional<ShardPromise> rejection;
        uint32_t header_checksum = 0;  // CRC32C of the attachment, for kReadHeaders.

        VDARRAY_FIELDS(rejection, header_checksum)
    };

    ShardEpoch owner;
    RecordSet records;
    bool is_bulk = false;  // No client waits for it. The drive serves all such requests in the order of its ring.

    VDARRAY_FIELDS(owner, records, is_bulk)
};
using ReadHeaders = ReadRecords<MessageType::kReadHeaders>;
using ReadFragments = ReadRecords<MessageType::kReadFragments>;

// Answered at once, with the request's attachment.
struct Echo {
    static constexpr MessageType kType = MessageType::kEcho;
    using Reply = Echo;

    void visit_fields(auto&& /*visitor*/) const {}
};

// Changes nothing.
struct QueryShard {
    static constexpr MessageType kType = MessageType::kQueryShard;
    struct Reply {
        ShardPromise promise;
        std::optional<Root> root;
        std::vector<HeldRecords> held;  // As in Fence::Reply. Empty unless `lists_records`.

        VDARRAY_TAGGED_FIELDS(promise, root, held)
    };

    ShardId shard = 0;
    bool lists_records = false;

    VDARRAY_TAGGED_FIELDS(shard, lists_records)
};

// The one request from a drive to a controller, on its first peer port.
struct AnnounceDrive {
    static constexpr MessageType kType = MessageType::kAnnounceDrive;
    struct Reply {
        std::optional<DriveSlot> new_slot;         // The drive discards its log unless the index stays the same.
        std::optional<ControllerNodeConfig> peer;  // For a spare: the other controller, if it runs.

        VDARRAY_TAGGED_FIELDS(new_slot, peer)
    };

    DriveNodeConfig node;
    std::string refusal;  // If not empty, why the drive refuses to start.
    uint32_t slot_generation = 0;
    uint64_t data_capacity = 0;
    std::string local_disk_error;  // Only of a spare.
    bool was_replaced = false;     // Likewise.
    bool is_erasing_log = false;   // Likewise. It takes no slot until it has overwritten the log of its former one.

    VDARRAY_TAGGED_FIELDS(node, refusal, slot_generation, data_capacity, local_disk_error, was_replaced, is_erasing_log)
};

}  // namespace vdarray
