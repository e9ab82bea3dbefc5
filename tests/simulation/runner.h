#pragma once

#include <spdlog/common.h>

#include "simulation/random_schedule.h"

namespace vdarray {

struct RunOptions {
    std::function<void(Scenario&)> schedule = run_random_schedule;
    RunContext::TunablesEditor edit_tunables;
    // A failure of one of these checks ends the run, but is no violation.
    std::vector<std::string> inapplicable_checks;
    // Messages of the nodes and the simulator go to standard output, tagged with simulated time and thread.
    spdlog::level::level_enum log_level = spdlog::level::off;
    const Release* release = &get_program_release();  // Creates the array, and runs on its nodes.
};

struct RunResult {
    std::optional<std::string> violation;  // "CHECK: DETAIL"
    uint64_t trace_hash = 0;
    uint64_t event_count = 0;
    uint64_t request_count = 0;
    Duration simulated_time{};
};

// Applies use_wide_segments() after `options.edit_tunables`.
RunOptions add_wide_segments(RunOptions options);
// The array then behaves as one of release 0.6 before `array upgrade finalize`.
RunOptions use_first_feature_version(RunOptions options);

// Starts a Scenario, runs the schedule on it, and checks every history.
RunResult run_seed(uint64_t seed, const RunOptions& options = {});

}  // namespace vdarray
