// The volumes, snapshots, hosts and grants of an array. The whole catalog is stored in the root of the catalog shard.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "catalog/admin_token.h"
#include "catalog/event_log.h"
#include "catalog/persistent_reservation.h"
#include "catalog/snapshot_table.h"
#include "common/codec.h"
#include "common/config.h"
#include "common/release.h"
#include "format/encryption_state.h"
#include "format/restore_point_manifest.h"
#include "format/topology.h"

namespace vdarray {

constexpr size_t kMaxVolumeCount = 8192;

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
    BranchId branch = kNoBranch;                         // kNoBranch: its first branch.
    Generation generation = kHeadGeneration;             // Of the snapshot that this describes.
    Generation origin_generation = 0;                    // Of the snapshot that it was cloned from, or 0.
    std::string origin_name;                             // The name that this snapshot had then.
    SpaceLimits space_limits;
    bool has_revoked_grant = false;  // A host has lost a grant of it, so its later grants need a version.
    bool was_undeleted = false;      // Its id then no longer tells a delayed deletion from a new one.

    // The holds that were pending at the deletion of this volume. They include it, even if their marker is later.
    std::vector<HoldId> pending_hold_ids;
    Labels labels;
    std::string previous_name;  // Before its last rename or undeletion. Identifies a repetition of that command.

    bool is_snapshot() const { return generation != kHeadGeneration; }
    VolumeDataset get_dataset() const { return {branch == kNoBranch ? BranchId{id} : branch, generation}; }
    // The argument of VolumeService::attach_volume. That of a snapshot is a hash, and differs from every volume id.
    VolumeId get_attachment_id() const;

    VDARRAY_TAGGED_FIELDS(id, name, volume_group, size_bytes, shard, iops_limit, bandwidth_limit, is_deleting,
                          client_generations, kSinceVersion4, branch, generation, origin_generation, origin_name,
                          space_limits, has_revoked_grant, pending_hold_ids, was_undeleted, labels, previous_name)
};

// A deleted volume that has not been purged. Its snapshots and grants remain in the catalog, without effect.
struct RecoverableVolume {
    Volume volume;
    uint64_t deletion_time_ms = 0;  // Unix time, for reports.
    uint32_t age_minutes = 0;       // Counted by the leaders, so that a jump of the wall clock purges nothing.

    VDARRAY_TAGGED_FIELDS(volume, deletion_time_ms, age_minutes)
};

struct SnapshotSchedule {
    std::optional<std::vector<VolumeId>> volumes;  // Ascending. Absent: all that exist at the time of each snapshot.
    uint64_t interval_seconds = 0;
    uint64_t keep_count = 0;
    uint64_t last_request_time_ms = 0;  // Unix time. 0 before the first snapshot.
    bool is_at_limit = false;           // Its next snapshot would exceed a limit of the array.
    std::string volume_group;   // If not empty, absent `volumes` stands for the members of this volume group only.
    uint64_t lock_seconds = 0;  // For each of its snapshots.
    Labels labels;

    VDARRAY_TAGGED_FIELDS(volumes, interval_seconds, keep_count, last_request_time_ms, is_at_limit, volume_group,
                          lock_seconds, labels)
};

struct DeletedVolume {
    VolumeId id = 0;
    ShardId shard = 0;

    VDARRAY_FIELDS(id, shard)
};

using NamespaceId = uint32_t;   // NVMe's NSID. Allocated from Catalog::next_volume_id, and never reused.
using HostSecretId = uint64_t;  // Never 0.

// See encryption/host_secrets.h.
struct HostSecret {
    EncryptionKey seed{};
    DataKeyNumber data_key = 0;

    VDARRAY_TAGGED_FIELDS(seed, data_key)
};

// Returns the TLS identity under which an NBD client presents a secret.
std::string make_key_identity(std::string_view host_name, HostSecretId id);

struct Host {
    std::string nqn;                        // Identifies the host to NVMe/TCP.
    std::vector<std::string> addresses;     // IP addresses that identify the host to NBD.
    std::vector<VolumeId> granted_volumes;  // Sorted.
    std::vector<VolumeId> revoked_volumes;  // Sorted. Their shards have not confirmed the revocation.
    // Run-length encoded: an entry applies to the granted and revoked volumes from its key up to the next key.
    std::map<VolumeId, uint64_t> grant_versions;
    bool allows_multi_conn =
        false;  // Otherwise the host is exclusive: one NBD connection at a time writes to a volume.
    std::map<VolumeId, uint64_t> nbd_writers;    // The association that may write. See frontend/nbd/writer_fence.h.
    std::map<HostSecretId, HostSecret> secrets;  // If it has one, its new connections must authenticate.
    Labels labels;
    std::map<VolumeId, NamespaceId> namespace_ids;  // Of granted volumes only. See catalog/namespace_ids.h.
    // Its last secret was removed at some time. A restore could otherwise not tell it from a later host of its name.
    bool has_removed_last_secret = false;

    // For a granted or revoked volume, the catalog version in which its last grant began. It can be 0 if no revocation
    // preceded that grant.
    uint64_t get_grant_version(VolumeId id) const;
    VDARRAY_TAGGED_FIELDS(nqn, addresses, granted_volumes, kSinceVersion4, revoked_volumes, grant_versions,
                          allows_multi_conn, nbd_writers, labels, secrets, namespace_ids, has_removed_last_secret)
};

// The connections from one address to one export that have not ended with NBD_CMD_DISC. See catalog/nbd_sessions.h.
struct NbdSession {
    std::string address;
    std::string host_name;  // Empty for a loopback address.
    VolumeId volume = 0;
    uint64_t catalog_version = 0;  // Identifies the grant: `volume` was visible to `address` in this version.
    BranchId branch = kNoBranch;   // See Volume::branch. A rollback changes it.
    Generation generation = kHeadGeneration;
    std::array<uint32_t, kControllerCount> connection_counts{};
    std::array<uint32_t, kControllerCount>
        view_counters{};  // Of the view in which each controller last added a connection.

    uint64_t count_connections() const { return uint64_t{connection_counts[0]} + connection_counts[1]; }
    VDARRAY_TAGGED_FIELDS(address, host_name, volume, catalog_version, connection_counts, view_counters, branch,
                          generation)
};

// An element of a list that only format version 3 has. Decoding skips it.
struct Version3Grant {
    uint64_t catalog_version = 0;
    std::string host_name;
    std::vector<VolumeId> volumes;

    VDARRAY_FIELDS(catalog_version, host_name, volumes)
};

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
    const Host* host = nullptr;  // Null if `host_name` is empty.

    bool is_volume_visible(VolumeId id) const;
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
    uint64_t catalog_version = 0;  // Of its creation. 0 for a hold of format version 2 or 3.
    // Set by the activation. A hold that format version 2 or 3 activated has root copies instead.
    std::optional<RestorePointKey> manifest_key;
    // From kSecondFeatureVersion. Writes wait for this hold, so it downloads no further object, and becomes kPartial.
    bool is_verification_cancelled = false;

    // NAME@CREATION_TIME. A name can be reused, and a copy of the bucket keeps released holds.
    std::string get_qualified_name() const;
    VDARRAY_TAGGED_FIELDS(name, creation_time_ms, state, kSinceVersion4, catalog_version, manifest_key,
                          is_verification_cancelled)
};

// Describes the restore that made the array. The default value is that of an array made by `array create`.
struct RestoreRecord {
    ArrayId source_id = 0;
    bool is_drill = false;
    // The arrays whose prefixes hold strips of this one. Cleared once the drives have copied them all.
    std::vector<ArrayId> needed_source_ids;
    std::vector<ArrayId> conflicting_ids;  // See Catalog::list_conflicting_arrays.
    // The version of each array's catalog up to which this array's hosts, tokens and key replace that array's. Empty in
    // a drill, and if the restore point was before kSecondFeatureVersion.
    std::map<ArrayId, uint64_t> superseded_versions;

    VDARRAY_TAGGED_FIELDS(source_id, is_drill, needed_source_ids, kSinceVersion3, conflicting_ids, kSinceVersion4,
                          superseded_versions)
};

// The restrictions that a controller enforces on clients. See Catalog::select_access_rules.
struct AccessRules {
    bool is_secret_required = false;      // Only a host with a secret gets a new grant.
    bool is_loopback_restricted = false;  // A loopback client needs a host and grants, like any other.
};

struct Catalog {
    ArrayId array_id = 0;
    uint64_t version = 0;                                   // Incremented by each update.
    FeatureVersion feature_version = kFirstFeatureVersion;  // Controllers use no format of a later one.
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
    HoldId next_hold_id = 1;  // Only format versions 2 and 3 advanced it.
    std::map<HoldId, Hold> holds;
    // The last admin changes of volume, host and hold names. It has all that are later than `min_base_version`.
    std::array<NameChange, 32> name_changes{};
    uint64_t min_base_version = 0;
    std::map<std::string, std::vector<NbdSession>> nbd_sessions;  // By export name, without a client id or generation.
    std::map<std::string, AdminToken> tokens;                     // By name.
    EventLog event_log;
    EncryptionState encryption;

    BranchTable branches;
    SnapshotTable snapshots;
    // The snapshot members that hosts were granted. Each has a volume id of its own, which is its NVMe namespace id.
    std::map<VolumeId, Volume> granted_snapshots;
    std::map<std::string, SnapshotSchedule> schedules;             // By name.
    std::vector<RecoverableVolume> recoverable_volumes;            // In the order of their deletion.
    bool is_reclaiming_space = false;                              // The space of purged volumes may not be free yet.
    std::map<std::string, SpaceLimits> volume_group_space_limits;  // An entry outlives the members of its volume group.
    std::map<VolumeId, PersistentReservation> persistent_reservations;  // Of the volumes that have had a registrant.
    // From kSecondFeatureVersion: the DriveCapacity of the recoverable volumes, or 0. See is_capacity_lowered().
    uint64_t drive_capacity_bytes = 0;
    // From kSecondFeatureVersion: by the end time of a lock that list_future_locks() has, the running time since then.
    std::map<uint64_t, uint64_t> future_lock_ages_ms;
    // From kSecondFeatureVersion: `array create` sets it unless the array is local.
    bool has_access_rules = false;
    // Not stored. CatalogService sets them in each catalog that it publishes.
    std::shared_ptr<const VersionTree> version_tree;
    AccessRules access_rules;

    // By the lowest volume id that it can have allocated, each array that a restore without --drill has made.
    std::map<VolumeId, ArrayId> volume_creator_ids;

    // The first half of the NGUID of a volume's namespace.
    ArrayId get_volume_creator_id(VolumeId id) const {
        const auto next = volume_creator_ids.upper_bound(id);
        return next == volume_creator_ids.begin() ? get_host_visible_id() : std::prev(next)->second;
    }
    // The NVMe serial number.
    ArrayId get_host_visible_id() const {
        return inherited_host_visible_id != 0 ? inherited_host_visible_id : array_id;
    }
    // Where each controller last found the array's bucket. Only there is an empty bucket taken for an emptied one.
    std::array<std::string, kControllerCount> bucket_locations;

    // The ancestors that have the same host-visible identifiers.
    std::vector<ArrayId> list_conflicting_arrays() const;
    bool is_hold_pending(HoldId id) const { return holds.contains(id) && holds.at(id).state == HoldState::kPending; }
    // True if `volume` is deleted, and must not be dropped yet because a pending hold includes it.
    bool is_kept_for_hold(const Volume& volume) const;
    // Load balancing then moves no shard, because the hold would need a new marker.
    bool has_pending_hold() const;
    // These omit volumes that are being deleted.
    const Volume* find_volume(VolumeId id) const;
    const Volume* find_volume(std::string_view name) const;
    // Finds a volume or a granted snapshot.
    const Volume* find_namespace(VolumeId id) const;
    // These find only active snapshots. `name` is VOLUME@SNAPSHOT.
    const Snapshot* find_snapshot(VolumeId volume, std::string_view snapshot_name) const;
    std::optional<Volume> find_snapshot(std::string_view name) const;
    std::optional<Volume> find_snapshot(VolumeDataset dataset) const;
    // `source` is a member of `snapshot`. The result has the id of `source`, unless it is a granted snapshot.
    Volume describe_member(const Snapshot& snapshot, const Volume& source) const;
    // Every head and snapshot whose blocks the shards must keep.
    std::vector<OwnedDataset> list_datasets() const;
    // While true, a write to a full array waits instead of failing. `locked_count` recoverable volumes have a lock.
    bool can_reclaim_space(size_t locked_count = 0) const {
        return is_reclaiming_space || recoverable_volumes.size() > locked_count;
    }
    AccessRules select_access_rules(const Config& config) const;
    // Unless access_rules restricts it, a loopback client that is not registered under its NQN sees every volume.
    HostAccess resolve_host_access(const HostIdentity& identity) const;
    HostAccess resolve_host_key(const HostKey& key) const;
    // Can search all hosts, so use resolve_host_access for several volumes.
    bool is_volume_visible(const Volume& volume, const HostIdentity& identity) const;

    VDARRAY_TAGGED_FIELDS(array_id, version, shard_count, next_volume_id, volumes, hosts, recent_deletions,
                          must_repeat_deletions, kSinceVersion2, inherited_host_visible_id, topology, bucket_locations,
                          creation_time_ms, restore, next_hold_id, holds, kSinceVersion3, name_changes,
                          min_base_version, kRemovedField<std::vector<Version3Grant>>, kSinceVersion4, nbd_sessions,
                          volume_creator_ids, tokens, event_log, branches, snapshots, granted_snapshots, schedules,
                          recoverable_volumes, is_reclaiming_space, encryption, volume_group_space_limits,
                          feature_version, persistent_reservations, drive_capacity_bytes, future_lock_ages_ms,
                          has_access_rules)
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

// The kUnavailable of an update while the catalog can be read, but too many of its drives have failed to change it.
Status make_read_only_catalog_error(std::string_view cause);
bool is_read_only_catalog_error(const Status& status);

// Gives kDataLoss if no controller could load the stored form of `catalog`.
Status validate_catalog(const Catalog& catalog);
// The stored form, which has a format version.
Bytes encode_catalog(const Catalog& catalog);
Result<Catalog> decode_catalog(ByteSpan bytes);

}  // namespace vdarray
