// Catalog edits that take a volume from deleted, when it is recoverable, through purged to removed.
#pragma once

#include <optional>
#include <set>

#include "catalog/catalog.h"
#include "catalog/space_limits.h"
#include "store/pool_space.h"

namespace vdarray {

constexpr std::chrono::minutes kRecoveryPeriod = 24h;
// Beyond this, the oldest ones without a lock are purged.
constexpr size_t kMaxRecoverableVolumeCount = 2048;

// Makes the volume recoverable, and frees its name. Revokes the grants of its snapshots. Ignores an absent volume.
void delete_volume(Catalog& catalog, VolumeId id, uint64_t time_ms);
// Marks an existing or recoverable volume, for the leader to remove with its snapshots. Ignores any other.
void purge_volume(Catalog& catalog, VolumeId id);
// Adds a minute to the age of each recoverable volume, and returns those beyond kRecoveryPeriod.
std::vector<VolumeId> age_recoverable_volumes(Catalog& catalog);
// Returns the live bytes above which recoverable volumes are purged, so that the pool does not become full.
uint64_t get_purge_threshold_bytes(const PoolSpace& pool);
// Returns the excess over that. Unmerged bytes do not count, because they can be overwrites.
uint64_t get_bytes_to_purge(const PoolSpace& pool);
// Returns the oldest recoverable volumes without a lock that free `needed_bytes`, together with the volumes that are
// already purged. The size of a volume that shares blocks is only an upper bound, so the result grows to `min_count`
// volumes unless it certainly suffices. A purged volume that a pending hold keeps counts only for other kept ones.
std::vector<VolumeId> select_volumes_to_purge(const Catalog& catalog, uint64_t needed_bytes, size_t min_count,
                                              UsedBytesGetter get_used_bytes, uint64_t time_ms);

// Returns the one with `id`, or else the last one that was deleted under `name`.
Result<const RecoverableVolume*> get_recoverable_volume(const Catalog& catalog, const std::string& name,
                                                        std::optional<uint64_t> id);
Status undelete_volume(Catalog& catalog, const std::string& name, std::optional<uint64_t> id,
                       const std::string& new_name);

// The purged volumes that no pending hold includes, and the granted snapshots that are revoked from every host.
std::set<VolumeId> list_removable_volumes(const Catalog& catalog);
// Returns the families that have no volume other than `ids`.
std::vector<DeletedVolume> list_emptied_families(const Catalog& catalog, const std::set<VolumeId>& ids);
std::set<VolumeDataset> list_deleted_snapshot_members(const Catalog& catalog);
// These two take a list from the same or an earlier catalog. The removal lets the shards free the blocks.
void remove_volumes(Catalog& catalog, const std::set<VolumeId>& ids);
void remove_snapshot_members(Catalog& catalog, const std::set<VolumeDataset>& members);

}  // namespace vdarray
