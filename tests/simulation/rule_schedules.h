#pragma once

#include "common/mutation.h"
#include "simulation/script.h"

namespace vdarray {

// Runs in which the array depends on one safety rule.
struct RuleSchedule {
    Rule rule;
    std::string name;
    std::string check;  // The check that fails if the rule is disabled.
    RunOptions options;
    uint64_t seed_count = 0;  // One of the seeds from 1 to this number fails that check.
};

// Has an entry for every Rule.
std::vector<RuleSchedule> list_rule_schedules();

// Random faults under reads of many pieces, and writes that cross the boundaries between them.
RunOptions make_large_read_options();

}  // namespace vdarray
