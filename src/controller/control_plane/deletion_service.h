// The leader's part of deletion: purges recoverable volumes when they expire or when the array needs their space, and
// removes purged volumes and deleted snapshots from the catalog.
//
// Invariant: a dataset is removed, which frees its blocks, only after the bucket has a catalog that marks it. A restore
// therefore never offers a volume or a snapshot whose blocks are gone. The last volume of a family is removed only
// after its shard has logged Operation::kDropVolume.
#pragma once

#include "controller/control_plane/catalog_service.h"
#include "controller/control_plane/status_collector.h"

namespace vdarray {

// Never returns, and must end with the leadership.
Task<> run_deletion_service(CatalogService& catalog, const WorkerPool& workers, const StatusCollector& collector,
                            const DriveWatcher& drives);

}  // namespace vdarray
