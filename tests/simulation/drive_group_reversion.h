#pragma once

#include "simulation/random_faults.h"

namespace vdarray {

// Restarts a drive group of a healthy array on old copies of its log devices, under load and further faults, and then
// on the current devices. The history check fails if the old state is served.
void revert_drive_group(Scenario& scenario, RandomFaults& faults);

}  // namespace vdarray
