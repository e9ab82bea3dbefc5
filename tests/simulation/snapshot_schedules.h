#pragma once

#include "simulation/script.h"

namespace vdarray {

// The random schedule, with a SnapshotWorkload beside the usual load.
RunOptions make_random_snapshot_options();

// Takes snapshots across both controllers under continuous writes, while the leader's messages to the follower take
// `delay` longer. Each must succeed.
DirectedSchedule make_delayed_barrier_schedule(Duration delay);

// The log devices of the second drive group return to a state before a snapshot, and those of the catalog do not.
DirectedSchedule make_lost_marker_schedule();

// Pauses the leader at a random moment of a barrier. The follower's writes must continue.
// Raises `max_write_delay` to the longest time that one of them took.
DirectedSchedule make_interrupted_barrier_schedule(Duration& max_write_delay);

}  // namespace vdarray
