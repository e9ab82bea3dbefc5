// One thread's part of a phase of the database mix.
#pragma once

#include "bench/request_dispatcher.h"
#include "bench/slot_sampler.h"

namespace vdarray {

// Sends commits and page reads at `phase.rate` to the volumes of `sampler`, and runs the bulk jobs of `phase.database`
// on them, until the dispatcher's phase ends. Slots must be contiguous sectors.
Task<> run_database_load(RequestDispatcher& dispatcher, Random& random, const SlotSampler& sampler,
                         const LoadPhase& phase, Instant start);

}  // namespace vdarray
