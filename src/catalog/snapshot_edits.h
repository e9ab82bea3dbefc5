// Catalog edits that request, delete, clone and roll back to snapshots. See docs/snapshots.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "catalog/catalog.h"

namespace vdarray {

// These keep room in the catalog for everything else.
constexpr size_t kMaxDerivedBranchCount = 32768;
constexpr size_t kMaxVolumeSnapshotCount = 65536;  // Each member of a snapshot counts.
constexpr size_t kMaxSnapshotTableSize = 1 * kMiB;
constexpr size_t kMaxGrantedSnapshotCount = 1024;
// Deleted snapshots stay in the catalog during an outage of the bucket, so new ones leave this much to grants.
constexpr size_t kSnapshotCatalogMargin = 64 * kKiB;
// A leader then abandons a pending snapshot, unless it is scheduled or undoes a rollback.
constexpr Duration kSnapshotTimeout = 8s;

// One member of an active snapshot. An edit of the catalog invalidates it.
struct MemberReference {
    const Snapshot* snapshot = nullptr;
    const Volume* source = nullptr;
};

// A name is VOLUME@SNAPSHOT. An error includes the fix. Scans the snapshots once, however many names there are.
Result<std::vector<MemberReference>> resolve_snapshot_names(const Catalog& catalog,
                                                            const std::vector<std::string>& names);
Result<Volume> get_snapshot(const Catalog& catalog, const std::string& name);
// Also accepts the name of a whole snapshot, unless several have it. Omits the members whose volume is deleted.
Result<std::vector<Volume>> get_snapshot_members(const Catalog& catalog, const std::string& name);
// Finds one that is pending or active.
const Snapshot* find_requested_snapshot(const Catalog& catalog, VolumeId volume, const std::string& name);
// Returns a suffix such as -20270108T061500Z.
std::string make_time_suffix(uint64_t time_ms);

// Calls `edit` for each snapshot, and removes those that it leaves without members.
void edit_snapshots(Catalog& catalog, absl::FunctionRef<void(Snapshot&)> edit);
Status check_snapshot_limits(const Catalog& catalog, size_t added_member_count);
// Allocates its generation. `volumes` exist, and are ascending.
Snapshot make_pending_snapshot(Catalog& catalog, const std::string& name, const std::vector<VolumeId>& volumes,
                               uint64_t time_ms);
void add_snapshots(Catalog& catalog, std::vector<Snapshot> snapshots);

// Adds a pending snapshot, which the leader activates or abandons.
Status request_snapshot(Catalog& catalog, const std::string& name, std::vector<VolumeId> volumes, uint64_t time_ms);
// Marks these members of active snapshots, for the leader to remove, and revokes their grants.
void delete_snapshot_members(Catalog& catalog, const std::set<VolumeDataset>& datasets);
// `name` is as for get_snapshot_members.
Status delete_snapshot(Catalog& catalog, const std::string& name);
// The entries stay in Catalog::granted_snapshots, with `is_deleting`, until their shards have confirmed the revocation.
void revoke_snapshots(Catalog& catalog, absl::FunctionRef<bool(const Volume&)> should_revoke);

Status clone_snapshot(Catalog& catalog, const std::string& name, const std::string& volume_name);
// Returns VOLUME@SNAPSHOT for each member of `volume_group` that is in the snapshot.
Result<std::vector<std::string>> list_volume_group_snapshots(const Catalog& catalog, const std::string& volume_group,
                                                             const std::string& snapshot_name);
// Clones those snapshots as NEW_VOLUME_GROUP-VOLUME, in `new_volume_group`, which must have no volumes.
Status clone_volume_group(Catalog& catalog, const std::string& volume_group, const std::string& snapshot_name,
                          const std::string& new_volume_group);
// Moves the volume of each of `names` to a new branch. Adds a pending snapshot, `undo_name`, of the previous ones.
Status roll_back_volumes(Catalog& catalog, const std::vector<std::string>& names, const std::string& undo_name,
                         uint64_t time_ms);
// Returns a name that no snapshot has.
std::string make_undo_name(const Catalog& catalog, uint64_t time_ms);

}  // namespace vdarray
