#pragma once

#include "simulation/random_faults.h"

namespace vdarray {

// Starts the load, injects rounds of random faults, heals them, and runs the final checks.
void run_random_schedule(Scenario& scenario);

// The parts of run_random_schedule. The first ends with every fault healed.
void run_fault_rounds(Scenario& scenario, RandomFaults& faults, const std::function<void()>& prepare_round = {});
void run_final_checks(Scenario& scenario, RandomFaults& faults);

}  // namespace vdarray
