#pragma once

#include "simulation/runner.h"

namespace vdarray {

struct CampaignOptions {
    uint64_t first_seed = 1;
    uint64_t seed_count = 1;
    size_t job_count = 1;
    uint64_t max_failure_count = 20;  // No further seed starts after this many have failed.
};

// Runs the seeds in child processes, so that an assertion or a hang fails only its seed. Prints each failure and a
// summary. Returns true if every seed passed.
bool run_campaign(const CampaignOptions& campaign, const RunOptions& options);

}  // namespace vdarray
