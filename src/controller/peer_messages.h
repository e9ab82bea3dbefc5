// Messages between the two controllers.
//
// A session is the period in which the follower belongs to the leader's view. It has one control connection and one
// connection per worker, and ends when any of them closes. Each session has its own view.
#pragma once

#include "controller/array_status.h"
#include "controller/piece.h"

namespace vdarray {

struct EmptyReply {
    void visit_fields(auto&& /*visitor*/) const {}
};

// Sent on every connection.
struct PeerHeartbeat : EmptyReply {
    static constexpr MessageType kType = MessageType::kPeerHeartbeat;
};

enum class ControllerRole : uint8_t {
    kStandby,    // It has no clients and no shards.
    kCandidate,  // It is acquiring the catalog, or keeps the clients of an ended role until the election decides.
    kFollower,
    kLeader,
};

// Sent on the control connection whenever it changes. The messages up to ForceTakeover also use that connection.
struct PeerState {
    static constexpr MessageType kType = MessageType::kPeerState;

    ControllerRole role = ControllerRole::kStandby;
    Fitness fitness = Fitness::kUnavailable;
    ControllerCapabilities capabilities;
    bool is_draining = false;
    Epoch view;                    // The view that the sender leads or follows, or zero.
    uint64_t catalog_version = 0;  // Each worker and connection of the sender has this version or a later one.

    // These two are 0 until the sender has read the catalog, which can be after the handshake.
    ArrayId array_id = 0;
    uint32_t drive_group_count = 0;

    bool is_active() const { return role != ControllerRole::kStandby; }
    bool is_leader() const { return role == ControllerRole::kLeader; }
    bool operator==(const PeerState&) const = default;
    VDARRAY_TAGGED_FIELDS(role, fitness, capabilities, is_draining, view, catalog_version, array_id, drive_group_count)
};

struct ControllerReport {
    ControllerStatus controller;
    std::vector<ShardStatus> shards;  // Those assigned to the controller, including the catalog on the leader.
    bool is_balanced = false;         // Set by the leader.

    VDARRAY_TAGGED_FIELDS(controller, shards, is_balanced)
};

struct GetReport : EmptyReply {
    static constexpr MessageType kType = MessageType::kGetReport;
    using Reply = ControllerReport;
};

// To the leader. Its success also proves that `view` was still current after the request was sent.
struct ReadCatalog {
    static constexpr MessageType kType = MessageType::kReadCatalog;
    struct Reply {
        std::optional<Catalog> catalog;  // Absent if it still has `known_version`.
        uint64_t lock_id = 0;            // For `should_lock`.

        VDARRAY_TAGGED_FIELDS(catalog, lock_id)
    };

    Epoch view;
    uint64_t known_version = 0;
    bool should_lock = false;   // Acquires the update lock. See CatalogService.
    bool ignores_lock = false;  // See CatalogService::read_committed. Release 0.6 waits for the lock's holder anyway.

    VDARRAY_TAGGED_FIELDS(view, known_version, should_lock, ignores_lock)
};

// To the leader. Releases the update lock. Fails if `lock_id` has expired.
struct ReplaceCatalog {
    static constexpr MessageType kType = MessageType::kReplaceCatalog;
    using Reply = EmptyReply;

    Epoch view;
    uint64_t lock_id = 0;
    std::optional<Catalog> catalog;  // Absent if the update changes nothing.

    VDARRAY_TAGGED_FIELDS(view, lock_id, catalog)
};

// To the follower. Answered once it has that catalog.
struct AcquireShard {
    static constexpr MessageType kType = MessageType::kAcquireShard;
    using Reply = EmptyReply;

    Epoch view;
    ShardId shard = 0;
    uint64_t catalog_version = 0;  // It names the drive groups of the log and the segments.

    VDARRAY_TAGGED_FIELDS(view, shard, catalog_version)
};

enum class ReleaseMode : uint8_t {
    kImmediate,
    kFlush,
    kEmptyLog,  // See ShardOwner::empty_log.
};

// To the follower. Answered once the shard is closed.
struct ReleaseShard {
    static constexpr MessageType kType = MessageType::kReleaseShard;
    using Reply = EmptyReply;

    Epoch view;
    ShardId shard = 0;
    ReleaseMode mode = ReleaseMode::kImmediate;

    VDARRAY_TAGGED_FIELDS(view, shard, mode)
};

// The receiver makes the request to the bucket, and returns its result or error.
struct RelayObjectRequest {
    static constexpr MessageType kType = MessageType::kRelayObjectRequest;
    struct Reply {
        Bytes data;
        std::map<std::string, uint64_t> listed_sizes;  // By key.
        bool is_truncated = false;

        VDARRAY_TAGGED_FIELDS(data, listed_sizes, is_truncated)
    };

    ObjectOperation operation = ObjectOperation::kGet;
    std::string key;  // For a listing, the prefix.
    std::string start_after;
    Bytes data;

    VDARRAY_TAGGED_FIELDS(operation, key, start_after, data)
};

enum class ForceMode : uint8_t {
    kAcceptDataLoss,
    kSkipBucket,         // Waives only the comparison with the root copies.
    kReportEarlierLoss,  // The operator has accepted a loss, possibly while the receiver was not connected.
};

struct ForceTakeover {
    static constexpr MessageType kType = MessageType::kForceTakeover;

    ForceMode mode = ForceMode::kAcceptDataLoss;
    bool accepts_copied_logs = false;
    bool may_drop_later_writes = false;

    VDARRAY_TAGGED_FIELDS(mode, accepts_copied_logs, may_drop_later_writes)
};

// The remaining messages use a worker's connection. The receiver ignores them unless `view` is its session's.
struct ShardAnnouncement {
    static constexpr MessageType kType = MessageType::kShardAnnouncement;

    Epoch view;
    ShardEpoch owner;

    VDARRAY_TAGGED_FIELDS(view, owner)
};

// The attachment is the data of a write.
struct ForwardedPiece {
    static constexpr MessageType kType = MessageType::kForwardedPiece;

    Epoch view;
    uint32_t data_checksum = 0;
    Piece piece;

    VDARRAY_FIELDS(view, data_checksum, piece)
};

// The attachment is the data of a read.
struct ForwardedResult {
    static constexpr MessageType kType = MessageType::kForwardedResult;

    Epoch view;
    PieceId id;
    uint32_t data_checksum = 0;
    IoResult result;

    VDARRAY_FIELDS(view, id, data_checksum, result)
};

}  // namespace vdarray
