// Restores of the simulated array, and checks of the restored volumes.
#pragma once

#include "restore/array_restore.h"
#include "simulation/scenario.h"

namespace vdarray {

// Destroys every node, log device and local disk, restores the array from its bucket and, if that succeeds, starts the
// controllers.
Status try_restore(Scenario& scenario, RestoreOptions options);
// The same, but the restore must succeed.
void restore_from_bucket(Scenario& scenario, const RestoreOptions& options);

// Reads the active range of the volume from the array of `config`. Gives kNotFound if it has no such volume.
Task<Result<Bytes>> read_restored_range(RunContext& context, const Config& config, VolumeWorkload& workload);
// `image` must be the result of a prefix of the volume's writes that has all those acknowledged before `included_time`.
void check_restored_range(RunContext& context, VolumeWorkload& workload, const Result<Bytes>& image,
                          Instant included_time);
// `images` has those of the permanent volumes. Together they must show one instant: with a write, every write that was
// acknowledged before it was sent. With Instant::min(), the volumes may be absent.
void check_restored_volumes(Scenario& scenario, std::span<const Result<Bytes>> images, Instant included_time);
// Reads every volume for check_restored_volumes.
void expect_restored_volumes(Scenario& scenario, Instant included_time);

void expect_restore(Scenario& scenario, const RestoreOptions& options, Instant included_time);
// Each volume must hold a prefix of its writes, or all of them if `is_flushed`.
void expect_restore(Scenario& scenario, bool is_flushed);

}  // namespace vdarray
