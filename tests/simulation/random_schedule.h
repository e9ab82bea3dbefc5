#pragma once

#include "simulation/scenario.h"

namespace vdarray {

// Starts the load, injects rounds of random faults, heals them, and runs the final checks.
void run_random_schedule(Scenario& scenario);

}  // namespace vdarray
