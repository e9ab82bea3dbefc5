#pragma once

#include "simulation/simulated_array.h"
#include "simulation/volume_workload.h"

namespace vdarray {

// Creates, grows and deletes volumes through either controller, and checks that the catalog is linearizable. Each task
// retries until it succeeds.
class VolumeAdmin {
public:
    VolumeAdmin(RunContext& context, SimulatedArray& array, StallMonitor& stall_monitor,
                std::deque<VolumeWorkload>& workloads)
        : context_(context), array_(array), stall_monitor_(stall_monitor), workloads_(workloads) {}

    // Adds the workload of the new volume to `workloads`, without starting it.
    Task<VolumeWorkload*> create_volume();
    Task<> grow_volume(VolumeWorkload& workload);
    Task<> delete_volume(VolumeWorkload& workload);
    // Takes one volume through creation, use, growth and deletion.
    Task<> run_volume_life_cycle();
    // These return once the hold is active, and once it is removed.
    Task<> create_hold(std::string name);
    // The same without a wait for its activation.
    Task<> request_hold(std::string name);
    Task<> release_hold(std::string name);
    Task<CatalogSnapshot> read_catalog();
    // `update` must be idempotent.
    Task<CatalogSnapshot> update_catalog(CatalogUpdate update);

private:
    Task<CatalogSnapshot> call_any_controller(std::function<Task<Result<CatalogSnapshot>>(ControllerNode&)> function);

    RunContext& context_;
    SimulatedArray& array_;
    StallMonitor& stall_monitor_;
    std::deque<VolumeWorkload>& workloads_;
    uint64_t newest_version_ = 0;
    size_t created_count_ = 0;
};

}  // namespace vdarray
