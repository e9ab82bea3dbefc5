// Schedules in which controllers are alive but slow, under a checked load. Each reports its own checks.
#pragma once

#include "simulation/script.h"

namespace vdarray {

struct Slowdown {
    std::string name;
    SimulatedInterface network;
    // The threads run for 10 ms between pauses of this length. 0: none.
    Duration pause{};
    bool is_only_worker_paused = false;
};

// `steps` runs under a load of about 100 Mbit/s per controller.
RunOptions make_loaded_run_options(std::function<void(Script&)> steps);
RunOptions make_slow_controller_options(ControllerIndex controller, const Slowdown& slowdown);
RunOptions make_both_slow_options(const Slowdown& slowdown);

}  // namespace vdarray
