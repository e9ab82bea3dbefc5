// The leader's part of snapshots. See docs/snapshots.md. The tasks never return, and must end with the leadership.
#pragma once

#include "controller/control_plane/catalog_service.h"
#include "controller/control_plane/status_collector.h"

namespace vdarray {

// Runs the barrier of each pending snapshot, and then activates it, retries it or abandons it.
//
// Invariant: the barriers of all leaders have distinct generations, and those of one leader run in ascending order.
// A snapshot becomes active only under the generation of a barrier that has succeeded.
Task<> run_snapshot_barriers(CatalogService& catalog, const WorkerPool& workers, const StatusCollector& collector);

// Requests the snapshots of the schedules, and deletes the expired ones.
Task<> run_snapshot_schedules(CatalogService& catalog, const StatusCollector& collector);

}  // namespace vdarray
