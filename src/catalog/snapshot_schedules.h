// Schedules of snapshots. All their state is in the catalog, so any leader continues them.
#pragma once

#include <set>

#include "catalog/catalog.h"

namespace vdarray {

constexpr size_t kMaxScheduleCount = 1024;

// Its snapshots are named NAME-TIME, and those of an earlier schedule of that name count as its
// own.
Status set_schedule(Catalog& catalog, const std::string& name, SnapshotSchedule schedule, bool may_replace = false);
// The parts of set_schedule, for an edit of many schedules. A replaced schedule keeps its labels.
Status store_schedule(Catalog& catalog, const std::string& name, SnapshotSchedule schedule, bool may_replace);
Status check_scheduled_snapshot_count(const Catalog& catalog);
// Keeps its snapshots.
Status remove_schedule(Catalog& catalog, const std::string& name);
Status check_schedule_exists(const Catalog& catalog, const std::string& name);
// Omits deleted volumes.
std::vector<VolumeId> list_scheduled_volumes(const Catalog& catalog, const SnapshotSchedule& schedule);

// Returns the next multiple of the interval in Unix time, or `time_ms` if a snapshot is due.
uint64_t get_next_request_time_ms(const SnapshotSchedule& schedule, uint64_t time_ms);
// Adds a pending snapshot for each schedule that is due and has none, or else sets its `is_at_limit`.
void request_scheduled_snapshots(Catalog& catalog, uint64_t time_ms, bool is_catalog_full = false);
// Returns the active snapshots beyond keep_count of each volume that is still in their schedule. Omits a snapshot with
// a granted member, or one in `attachment_ids`, so that a running backup can finish. Omits those that are locked at
// `time_ms`.
std::set<VolumeDataset> find_expired_snapshots(const Catalog& catalog, const std::set<VolumeId>& attachment_ids,
                                               uint64_t time_ms);

}  // namespace vdarray
