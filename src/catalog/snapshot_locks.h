// A locked snapshot cannot be deleted with any token, and its lock cannot be shortened. Its volumes can be neither
// deleted nor purged.
#pragma once

#include <set>

#include "catalog/catalog.h"

namespace vdarray {

constexpr uint64_t kMaxLockSeconds = 366 * 24h / 1s;

// Returns Snapshot::lock_end_time_ms or, for a lock that began after the Unix time `time_ms`, the time at which
// end_future_locks() ends it if the array keeps running.
uint64_t estimate_lock_end_time_ms(const Catalog& catalog, const Snapshot& snapshot, uint64_t time_ms);
// Locks every member of the pending or active snapshot with `generation`. `time_ms` is the current Unix time.
Status lock_snapshot(Catalog& catalog, Generation generation, uint64_t time_ms, uint64_t lock_seconds);
// Fails if `volume` is a locked snapshot, or a volume that has one.
Status check_is_unlocked(const Catalog& catalog, const Volume& volume, uint64_t time_ms);
// Returns the ids of the recoverable volumes that have a locked snapshot at `time_ms`.
std::set<VolumeId> list_locked_deleted_volumes(const Catalog& catalog, uint64_t time_ms);
// Deletes all of `names`, or none if one is locked. `names` is one SNAPSHOT, or any number of VOLUME@SNAPSHOT.
Status delete_unlocked_snapshots(Catalog& catalog, const std::vector<std::string>& names, uint64_t time_ms);

// Finds the locks that began after `time_ms`, so that either their clock or the current one is wrong. Returns an upper
// bound of their durations in ms by their end times, for a limited number of the latest ones.
std::map<uint64_t, uint64_t> list_future_locks(const Catalog& catalog, uint64_t time_ms);
// Ends each of those that has lasted for its duration according to `ages_ms`, which is as Catalog::future_lock_ages_ms.
// That is correct whichever clock is wrong.
void end_future_locks(Catalog& catalog, const std::map<uint64_t, uint64_t>& ages_ms, uint64_t time_ms);

}  // namespace vdarray
