// Schedules in which a restore depends on the rules of restore points.
#pragma once

#include "simulation/script.h"

namespace vdarray {

// Writes a block to each permanent volume in turn, each after the acknowledgment of the previous one. Never returns.
Task<> run_dependent_writes(Scenario& scenario);
// The manifests of the scenario's array in the bucket, in key order. Without those of holds.
std::vector<RestorePointKey> list_restore_points(Scenario& scenario);

// These need 2 shards.
void restore_dependent_writes_after_late_markers(Script& script);
void collect_garbage_while_another_shard_cannot_flush(Script& script);
void collect_garbage_after_a_takeover_while_another_shard_cannot_flush(Script& script);
void collect_garbage_after_a_takeover_before_the_manifest_is_uploaded(Script& script);

void restore_during_the_repair_of_a_rollback(Script& script);

}  // namespace vdarray
