// What the control plane asks the owners of shards about datasets. The requests pass through the routers, so they
// reach an owner on either controller without a control thread, whose delays would lengthen the barrier.
#pragma once

#include "controller/volume_service.h"

namespace vdarray {

struct SnapshotBarrier {
    std::vector<ShardId> shards;  // Distinct.
    Generation generation = 0;    // Of a pending snapshot in the committed catalog. Never used for a second barrier.
    Duration pause_timeout{};     // An owner then admits writes again, and the barrier fails. Limited to 255 ms.
};

// Success means that each shard has committed the marker, and that none admitted a write after its marker before all
// had ordered theirs.
Task<Status> run_snapshot_barrier(VolumeService& service, SnapshotBarrier barrier);

// Omits the snapshots without exclusive blocks.
Task<Result<std::vector<SnapshotUsage>>> fetch_snapshot_usage(VolumeService& service, ShardId shard);

// Ascending. Requires kSecondFeatureVersion. See ShardDatasets.
Task<Result<std::vector<VolumeDataset>>> fetch_damaged_snapshots(VolumeService& service, ShardId shard,
                                                                 uint64_t catalog_version);

// True if `volume` has no data from `offset` on. A clone has the blocks of its snapshot, and a lost block counts as
// data.
Task<Result<bool>> check_volume_is_blank(VolumeService& service, Volume volume, uint64_t catalog_version,
                                         uint64_t offset);

}  // namespace vdarray
