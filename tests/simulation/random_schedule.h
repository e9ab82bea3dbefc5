#pragma once

#include "simulation/scenario.h"

namespace vdarray {

// Injects rounds of random faults into a started scenario, heals them, and runs the final checks.
void run_random_schedule(Scenario& scenario);

}  // namespace vdarray
