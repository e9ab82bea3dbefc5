#pragma once

#include "simulation/drive_observer.h"
#include "simulation/volume_workload.h"

namespace vdarray {

// Finds out from the drives when an isolated controller has been deposed, and fences its client connections.
class DepositionMonitor {
public:
    DepositionMonitor(RunContext& context, DriveObserver& observer, std::deque<VolumeWorkload>& workloads)
        : context_(context), observer_(observer), workloads_(workloads) {}

    // Run this for as long as `controller` can receive nothing from its peer. `is_suspended` means that the whole
    // process is paused and that its clock is running.
    Task<> watch_isolated_controller(ControllerIndex controller, bool is_suspended);

private:
    void mark_deposed(ControllerIndex controller, ShardId shard, Duration isolation_time, bool is_suspended);
    Task<Epoch> query_view();
    Task<bool> is_shard_fenced(ShardId shard, ControllerIndex successor, Epoch last_joined_view);

    RunContext& context_;
    DriveObserver& observer_;
    std::deque<VolumeWorkload>& workloads_;
};

}  // namespace vdarray
