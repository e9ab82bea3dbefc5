// Random snapshot operations, a key rotation and random faults, and then a recovery from a loss beyond the budget.
#pragma once

#include "simulation/runner.h"

namespace vdarray {

// By name: "hold-restore", "forced-takeover", "unreadable-segment" and "wiped-disks".
std::map<std::string, RunOptions> list_snapshot_recovery_options();

}  // namespace vdarray
