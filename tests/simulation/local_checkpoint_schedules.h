// Runs in which flush continues on the local disks during a bucket outage.
#pragma once

#include "simulation/script.h"

namespace vdarray {

// Sums the counter over the controllers' latest processes.
double sum_controller_counters(Scenario& scenario, const std::string& name);
// Flushes both ranges to the bucket, makes the bucket unreachable, and overwrites them in a local checkpoint.
void build_local_checkpoint(Script& script);
// Fails the check "progress without bucket" unless both ranges are read through `controller`.
void expect_reads_without_bucket(Script& script, ControllerIndex controller);

void wipe_every_local_disk_in_a_power_cut(Script& script);
// Range 1 is written only before the outage. With `has_takeover`, a second owner continues to collect garbage.
void lose_the_bucket_and_the_backlog_after_collection(Script& script, bool has_takeover);
void take_over_a_local_checkpoint(Script& script);

// Under load, each bucket outage coincides with losses of local disks, drives, a controller or the power.
void run_outage_rounds(Scenario& scenario);
// Those rounds, a check of every volume, and a restore.
RunOptions make_random_local_checkpoint_options();

}  // namespace vdarray
