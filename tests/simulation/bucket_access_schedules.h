// Schedules in which nodes lose their access to the bucket. Each reports its own checks.
#pragma once

#include "simulation/script.h"

namespace vdarray {

// Requires that `owner` has every shard within `timeout`.
void expect_sole_owner(Script& script, ControllerIndex owner, Duration timeout);
// Counts the takeovers of shards and the catalog while `steps` runs. One by the same controller counts twice.
uint64_t count_takeovers(Script& script, absl::FunctionRef<void()> steps);

// `denial.host` is set to that of `controller`.
DirectedSchedule make_controller_denial_schedule(ControllerIndex controller, SimulatedBucket::Denial denial);
DirectedSchedule make_common_denial_schedule(SimulatedBucket::Denial denial);
DirectedSchedule make_intermittent_denial_schedule();
DirectedSchedule make_drive_denial_schedule(SimulatedBucket::Denial denial);
DirectedSchedule make_restore_point_schedule();

}  // namespace vdarray
