// The volumes, snapshots, hosts and grants of an array. The whole catalog is stored in the root of the catalog shard.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/codec.h"
#include "common/config.h"
#include "controller/admin_token.h"
#include "controller/event_log.h"
#include "controller/snapshot_table.h"
#include "format/encryption_state.h"
#include "format/object_keys.h"
#include "format/topology.h"

namespace vdarray {

constexpr size_t kMaxVolumeCount = 8192;

// Also describes one member of a snapshot, under the name VOLUME@SNAPSHOT.
struct Volume {
    VolumeId id = 0;
    std::string name;
    std::string volume_group;  // Volumes of one non-empty volume group share a shard.
    uint64_t size_bytes = 0;
    ShardId shard = 0;
    uint64_t iops_limit = 0;       // Per controller. 0: unlimited.
    uint64_t bandwidth_limit = 0;  // Bytes per second per controller. 0: unlimited.
    // The volume is purged. The leader removes the entry, upon which its shard frees the blocks.
    bool is_deleting = false;
    std::map<std::string, uint64_t> client_generations;  // Highest generation opened by each NBD client id.
    BranchId branch = 0;                                 // 0: its first branch.
    Generation generation = kHeadGeneration;             // Of the snapshot that this describes.
    Generation origin_generation = 0;                    // Of the snapshot that it was cloned from, or 0.
    std::string origin_name;                             // The name that this snapshot had then.

    bool is_snapshot() const { return generation != kHeadGeneration; }
    VolumeView get_view() const { return {branch == 0 ? id : branch, generation}; }
    // The argument of VolumeService::attach_volume. That of a snapshot is a hash, and differs from every volume id.
    VolumeId get_attachment_id() const;

    VDARRAY_FIELDS(id, name, volume_group, size_bytes, shard, iops_limit, bandwidth_limit, is_deleting,
                   client_generations, kSinceVersion2, branch, generation, origin_generation, origin_name)
};

// A deleted volume that has not been purged. Its snapshots and grants remain in the catalog, without effect.
struct RecoverableVolume {
    Volume volume;
    uint64_t deletion_time_ms = 0;  // Unix time, for reports.
    uint32_t age_minutes = 0;       // Counted by the leaders, so that a jump of the wall clock purges nothing.

    VDARRAY_FIELDS(volume, deletion_time_ms, age_minutes)
};

// An NBD client id that a volume had when it was deleted or renamed.
struct FormerClient {
    static uint64_t make_key(std::string_view volume_name, std::string_view client_id);

    uint64_t key = 0;
    VolumeId volume = 0;

    VDARRAY_FIELDS(key, volume)
};

struct SnapshotSchedule {
    std::optional<std::vector<VolumeId>> volumes;  // Ascending. Absent: all that exist at the time of each snapshot.
    uint64_t interval_seconds = 0;
    uint64_t keep_count = 0;
    uint64_t last_request_time_ms = 0;  // Unix time. 0 before the first snapshot.
    bool is_at_limit = false;           // Its next snapshot would exceed a limit of the array.

    VDARRAY_FIELDS(volumes, interval_seconds, keep_count, last_request_time_ms, is_at_limit)
};

struct DeletedVolume {
    VolumeId id = 0;
    ShardId shard = 0;

    VDARRAY_FIELDS(id, shard)
};

struct Host {
    std::string nqn;                        // Identifies the host to NVMe/TCP.
    std::vector<std::string> addresses;     // IP addresses that identify the host to NBD.
    std::vector<VolumeId> granted_volumes;  // Sorted.

    VDARRAY_FIELDS(nqn, addresses, granted_volumes)
};

// Who is connecting. `nqn` is empty for NBD.
struct HostIdentity {
    std::string address;
    std::string nqn;
};

// The volumes that one HostIdentity sees. Refers to the catalog that it came from.
struct HostAccess {
    std::span<const VolumeId> granted_volumes;
    bool is_unrestricted = false;

    bool is_volume_visible(VolumeId id) const;
};

// The leader makes a pending hold active once every shard has taken it, and removes a releasing one.
enum class HoldState : uint8_t { kPending, kActive, kReleasing };

struct Hold {
    std::string name;
    uint64_t creation_time_ms = 0;  // Unix time.
    HoldState state = HoldState::kPending;

    VDARRAY_FIELDS(name, creation_time_ms, state)
};

// Describes the restore that made the array. The default value is that of an array made by `array create`.
struct RestoreRecord {
    ArrayId source_id = 0;
    bool is_drill = false;
    // The arrays whose prefixes hold strips of this one. Cleared once the drives have copied them all.
    std::vector<ArrayId> needed_source_ids;

    VDARRAY_FIELDS(source_id, is_drill, needed_source_ids)
};

struct Catalog {
    ArrayId array_id = 0;
    uint64_t version = 0;  // Incremented by each update.
    uint32_t shard_count = 0;
    VolumeId next_volume_id = 1;
    std::map<VolumeId, Volume> volumes;
    std::map<std::string, Host> hosts;  // By name.
    // Only format version 1 uses these two.
    std::vector<DeletedVolume> recent_deletions;
    bool must_repeat_deletions = false;
    ArrayId inherited_host_visible_id = 0;  // Set by a restore that keeps the identifiers of its source.
    Topology topology;
    uint64_t creation_time_ms = 0;  // Unix time of `array create` or `array restore`. 0: unknown.
    RestoreRecord restore;
    HoldId next_hold_id = 1;
    std::map<HoldId, Hold> holds;
    std::map<std::string, AdminToken> tokens;  // By name.
    EventLog event_log;
    EncryptionState encryption;

    BranchTable branches;
    SnapshotTable snapshots;
    // The snapshot members that hosts were granted. Each has a volume id of its own, which is its NVMe namespace id.
    std::map<VolumeId, Volume> granted_snapshots;
    std::map<std::string, SnapshotSchedule> schedules;   // By name.
    std::vector<RecoverableVolume> recoverable_volumes;  // In the order of their deletion.
    std::vector<FormerClient> former_clients;            // Oldest first.
    bool is_reclaiming_space = false;                    // The space of purged volumes may not be free yet.
    // Not stored. CatalogService sets it in each catalog that it publishes.
    std::shared_ptr<const VersionTree> version_tree;

    // The NVMe serial number, and the first half of each namespace's NGUID.
    ArrayId get_host_visible_id() const {
        return inherited_host_visible_id != 0 ? inherited_host_visible_id : array_id;
    }
    // Where each controller last found the array's bucket. Only there is an empty bucket taken for an emptied one.
    std::array<std::string, kControllerCount> bucket_locations;

    // These omit volumes that are being deleted.
    const Volume* find_volume(VolumeId id) const;
    const Volume* find_volume(std::string_view name) const;
    // Finds a volume or a granted snapshot.
    const Volume* find_namespace(VolumeId id) const;
    // These find only active snapshots. `name` is VOLUME@SNAPSHOT.
    const Snapshot* find_snapshot(VolumeId volume, std::string_view snapshot_name) const;
    std::optional<Volume> find_snapshot(std::string_view name) const;
    std::optional<Volume> find_snapshot(VolumeView view) const;
    // `source` is a member of `snapshot`. The result has the id of `source`, unless it is a granted snapshot.
    Volume describe_member(const Snapshot& snapshot, const Volume& source) const;
    // Every head and snapshot whose blocks the shards must keep.
    std::vector<OwnedView> list_views() const;
    // While true, a write to a full array waits instead of failing.
    bool can_reclaim_space() const { return is_reclaiming_space || !recoverable_volumes.empty(); }
    // A host with a loopback address that is not registered under its NQN sees every volume.
    HostAccess resolve_host_access(const HostIdentity& identity) const;
    // Searches all hosts, so use resolve_host_access for several volumes.
    bool is_volume_visible(const Volume& volume, const HostIdentity& identity) const;

    VDARRAY_FIELDS(array_id, version, shard_count, next_volume_id, volumes, hosts, recent_deletions,
                   must_repeat_deletions, kSinceVersion2, inherited_host_visible_id, topology, bucket_locations,
                   creation_time_ms, restore, next_hold_id, holds, tokens, event_log, branches, snapshots,
                   granted_snapshots, schedules, recoverable_volumes, former_clients, is_reclaiming_space, encryption)
};

// The parts of VOLUME@SNAPSHOT.
struct SnapshotName {
    // Returns nullopt if `name` has no '@'.
    static std::optional<SnapshotName> parse(std::string_view name);

    std::string volume;
    std::string snapshot;
};

std::shared_ptr<const VersionTree> make_version_tree(const Catalog& catalog);

// The endpoint and bucket, as Catalog::bucket_locations stores them.
std::string get_bucket_location(const Config& config);

// The stored form, which has a format version.
Bytes encode_catalog(const Catalog& catalog);
Result<Catalog> decode_catalog(ByteSpan bytes);

}  // namespace vdarray
