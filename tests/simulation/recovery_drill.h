#pragma once

#include "simulation/scenario.h"

namespace vdarray {

// For a second array on the same bucket.
Config make_drill_config(Config config);

// Restores the scenario's array onto a second set of nodes that use the same bucket, while its load and faults
// continue. The second array is read, overwritten and discarded. It must not change an object of the first.
class RecoveryDrill {
public:
    RecoveryDrill(Scenario& scenario, bool uses_hold);
    RecoveryDrill(const RecoveryDrill&) = delete;
    ~RecoveryDrill();

    // No fault may be active.
    void expect_completion();

private:
    Task<> run_drill();
    Task<> restore_second_array();
    Task<Result<Bytes>> check_volume(VolumeWorkload& workload, Instant included_time);
    Task<> overwrite_volume(VolumeWorkload& workload);
    void check_request(std::string_view method, const std::string& key);

    Scenario& scenario_;
    RunContext& context_ = scenario_.context;
    bool uses_hold_;
    Config config_;
    SimulatedArray array_{context_, config_};
    TaskScope task_{context_.client.executor};
};

}  // namespace vdarray
