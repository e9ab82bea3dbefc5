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
constexpr size_t kMaxStoredGrantsSize = kMaxVolumeCount * sizeof(VolumeId) + 8 * kKiB;

// Of a volume or a volume group, in bytes of the pool. 0: none.
struct SpaceLimits {
    uint64_t quota_bytes = 0;     // Its writes fail while it uses this much.
    uint64_t reserved_bytes = 0;  // Writes to other volumes fail before they take the unused part of this.

    bool operator==(const SpaceLimits&) const = default;
    VDARRAY_TAGGED_FIELDS(quota_bytes, reserved_bytes)
};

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
    SpaceLimits space_limits;

    bool is_snapshot() const { return generation != kHeadGeneration; }
    VolumeView get_view() const { return {branch == 0 ? id : branch, generation}; }
    // The argument of VolumeService::attach_volume. That of a snapshot is a hash, and differs from every volume id.
    VolumeId get_attachment_id() const;
    // Holds with a lower id were created before the deletion of this volume. kNoHold if none was pending then.
    HoldId get_hold_id_limit() const;
    void set_hold_id_limit(HoldId limit);

    VDARRAY_TAGGED_FIELDS(id, name, volume_group, size_bytes, shard, iops_limit, bandwidth_limit, is_deleting,
                          client_generations, kSinceVersion4, branch, generation, origin_generation, origin_name,
                          space_limits)
};

// A deleted volume that has not been purged. Its snapshots and grants remain in the catalog, without effect.
struct RecoverableVolume {
    Volume volume;
    uint64_t deletion_time_ms = 0;  // Unix time, for reports.
    uint32_t age_minutes = 0;       // Counted by the leaders, so that a jump of the wall clock purges nothing.

    VDARRAY_TAGGED_FIELDS(volume, deletion_time_ms, age_minutes)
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
    std::string volume_group;   // If not empty, absent `volumes` stands for the members of this volume group only.
    uint64_t lock_seconds = 0;  // For each of its snapshots.

    VDARRAY_TAGGED_FIELDS(volumes, interval_seconds, keep_count, last_request_time_ms, is_at_limit, volume_group,
                          lock_seconds)
};

struct DeletedVolume {
    VolumeId id = 0;
    ShardId shard = 0;

    VDARRAY_FIELDS(id, shard)
};

// A revoked volume stays in Host::granted_volumes, with this bit set in its id, until its shard has confirmed the
// revocation. So a revocation never needs space in the catalog.
constexpr VolumeId kRevokedVolumeFlag = VolumeId{1} << 31;

struct Host {
    std::string nqn;                        // Identifies the host to NVMe/TCP.
    std::vector<std::string> addresses;     // IP addresses that identify the host to NBD.
    std::vector<VolumeId> granted_volumes;  // Sorted.

    VDARRAY_TAGGED_FIELDS(nqn, addresses, granted_volumes)
};

// One update's new grants to a host. After trim_recent_grants, an empty `volumes` stands for all volumes, and an empty
// `host_name` for all hosts.
struct RecentGrant {
    uint64_t catalog_version = 0;
    std::string host_name;
    std::vector<VolumeId> volumes;  // Sorted.

    VDARRAY_FIELDS(catalog_version, host_name, volumes)
};

// Reduces the encoded size of `grants` to about `max_size`. The result still covers every grant, at the same or a later
// version.
std::vector<RecentGrant> trim_recent_grants(std::span<const RecentGrant> grants, size_t max_size, size_t max_count);

struct NameChange {
    uint64_t name_hash = 0;
    uint64_t catalog_version = 0;

    VDARRAY_FIELDS(name_hash, catalog_version)
};

// Who is connecting. `nqn` is empty for NBD.
struct HostIdentity {
    std::string address;
    std::string nqn;
    std::string name_hint;  // The host that a look-up examines first.
};

// Returns a non-zero hash of a host NQN, an address or an NBD client id.
uint64_t hash_host_name(std::string_view name);

// The fixed-size form of a HostIdentity.
struct HostKey {
    uint64_t name_hash = 0;  // Of the NQN if `has_nqn`, and otherwise of the address. 0: the array itself.
    bool has_nqn = false;
    bool is_loopback = false;

    VDARRAY_FIELDS(name_hash, has_nqn, is_loopback)
};

HostKey make_host_key(const HostIdentity& identity);

// The volumes that one HostIdentity sees. Refers to the catalog that it came from.
struct HostAccess {
    std::span<const VolumeId> granted_volumes;
    bool is_unrestricted = false;
    std::string_view host_name;
    std::span<const RecentGrant> recent_grants;  // Of all hosts.

    bool is_volume_visible(VolumeId id) const;
    // True if a grant of the volume can have begun after `catalog_version`.
    bool has_later_grant(VolumeId id, uint64_t catalog_version) const;
    // For a volume that was visible in `catalog_version`: false if it has been revoked since, even if it is granted
    // again.
    bool is_volume_visible_since(VolumeId id, uint64_t catalog_version) const;
};

// The leader makes a pending hold active once every shard has taken it, and removes a releasing one.
// kPartial replaces kActive if the array had already lost some data of the restore point.
enum class HoldState : uint8_t { kPending, kActive, kReleasing, kPartial };

constexpr bool is_hold_taken(HoldState state) { return state == HoldState::kActive || state == HoldState::kPartial; }

struct Hold {
    std::string name;
    uint64_t creation_time_ms = 0;  // Unix time.
    HoldState state = HoldState::kPending;

    // NAME@CREATION_TIME. A name can be reused, and a copy of the bucket keeps released holds.
    std::string get_qualified_name() const;
    VDARRAY_TAGGED_FIELDS(name, creation_time_ms, state)
};

// Describes the restore that made the array. The default value is that of an array made by `array create`.
struct RestoreRecord {
    ArrayId source_id = 0;
    bool is_drill = false;
    // The arrays whose prefixes hold strips of this one. Cleared once the drives have copied them all.
    std::vector<ArrayId> needed_source_ids;
    std::vector<ArrayId> conflicting_ids;  // See Catalog::list_conflicting_arrays.

    VDARRAY_TAGGED_FIELDS(source_id, is_drill, needed_source_ids, kSinceVersion3, conflicting_ids)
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
    // The last admin changes of volume, host and hold names. It has all that are later than `min_base_version`.
    std::array<NameChange, 32> name_changes{};
    uint64_t min_base_version = 0;
    std::vector<RecentGrant> recent_grants;    // Oldest first. The stored form has fewer than the controllers exchange.
    std::map<std::string, AdminToken> tokens;  // By name.
    EventLog event_log;
    EncryptionState encryption;

    BranchTable branches;
    SnapshotTable snapshots;
    // The snapshot members that hosts were granted. Each has a volume id of its own, which is its NVMe namespace id.
    std::map<VolumeId, Volume> granted_snapshots;
    std::map<std::string, SnapshotSchedule> schedules;             // By name.
    std::vector<RecoverableVolume> recoverable_volumes;            // In the order of their deletion.
    std::vector<FormerClient> former_clients;                      // Oldest first.
    bool is_reclaiming_space = false;                              // The space of purged volumes may not be free yet.
    std::map<std::string, SpaceLimits> volume_group_space_limits;  // An entry outlives the members of its volume group.
    // Not stored. CatalogService sets it in each catalog that it publishes.
    std::shared_ptr<const VersionTree> version_tree;

    // The NVMe serial number, and the first half of each namespace's NGUID.
    ArrayId get_host_visible_id() const {
        return inherited_host_visible_id != 0 ? inherited_host_visible_id : array_id;
    }
    // Where each controller last found the array's bucket. Only there is an empty bucket taken for an emptied one.
    std::array<std::string, kControllerCount> bucket_locations;

    // The ancestors that have the same host-visible identifiers.
    std::vector<ArrayId> list_conflicting_arrays() const;
    // Returns the encoded size of the recent grants after `catalog_version`.
    size_t compute_later_grants_size(uint64_t catalog_version) const;
    // Takes the recent grants that the stored form omits from `previous`, this or an earlier version.
    void restore_recent_grants(const Catalog& previous);
    // True if `volume` is deleted, and must not be dropped yet because a pending hold includes it.
    bool is_kept_for_hold(const Volume& volume) const;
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
    HostAccess resolve_host_key(const HostKey& key) const;
    // Can search all hosts, so use resolve_host_access for several volumes.
    bool is_volume_visible(const Volume& volume, const HostIdentity& identity) const;

    VDARRAY_TAGGED_FIELDS(array_id, version, shard_count, next_volume_id, volumes, hosts, recent_deletions,
                          must_repeat_deletions, kSinceVersion2, inherited_host_visible_id, topology, bucket_locations,
                          creation_time_ms, restore, next_hold_id, holds, kSinceVersion3, name_changes,
                          min_base_version, recent_grants, kSinceVersion4, tokens, event_log, branches, snapshots,
                          granted_snapshots, schedules, recoverable_volumes, former_clients, is_reclaiming_space,
                          encryption, volume_group_space_limits)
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

// The stored form, which has a format version. It has kMaxStoredGrantsSize of the recent grants, plus
// `extra_grants_size`.
Bytes encode_catalog(const Catalog& catalog, size_t extra_grants_size = 0);
Result<Catalog> decode_catalog(ByteSpan bytes);

}  // namespace vdarray
