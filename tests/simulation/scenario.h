#pragma once

#include "simulation/fault_injector.h"
#include "simulation/live_data_monitor.h"
#include "simulation/volume_admin.h"

namespace vdarray {

constexpr Duration kProgressTimeout = 10s;

// An array under checked load. A fault schedule drives it from outside the simulation, with RunContext::wait_until.
// Every method that waits throws ViolationReported once a check has failed.
class Scenario {
public:
    explicit Scenario(RunContext& run_context);

    // Creates the array and one volume per shard.
    void start();
    void start_load();
    // Repeats `array expand` in the background until it succeeds. Does nothing if it has been started.
    void start_expansion();
    // Makes the clients send requests back to back, so that the next fault finds writes in flight.
    void start_burst();
    // Returns after `event_count` further events, so most often in a period of high activity.
    void wait_for_events(uint64_t event_count);
    // Requires a successful read and write on every volume within the failover time that the array promises.
    void expect_progress() { expect_progress(context.get_time()); }
    // The same for requests that start after this call, but the failover time counts from `fault_time`, or from
    // the start of the previous call if that has already shown progress since.
    void expect_progress(Duration fault_time);
    // Requires full health and balance. No fault may be active.
    void expect_recovery();
    // Requires that no shard changes its epoch once the last fault is well past.
    void expect_stable_ownership();
    // Stops the load, and reads every volume through both controllers.
    void read_back_volumes();
    void stop_load();
    // Reports a history that is not linearizable. Does not wait or throw.
    void check_histories();

    std::optional<ArrayStatus> get_status(ControllerIndex controller);
    // Returns an empty string if both controllers report `healthy`.
    std::string describe_health_problem();
    // Polls `describe_obstacle` until it returns an empty string, and otherwise reports its last result.
    void expect_within(std::string_view check, Duration timeout, absl::FunctionRef<std::string()> describe_obstacle);
    // The volumes that start() created.
    const std::vector<VolumeWorkload*>& get_permanent_workloads() const { return permanent_workloads_; }

    RunContext& context;
    ArrayId array_id = 0;  // A restore onto the nodes of `array` changes it.
    SimulatedArray array{context};
    DriveObserver observer{context};
    FailureBudget budget{context, observer};
    LiveDataMonitor live_data_monitor{context, array, observer};
    StallMonitor stall_monitor{context};
    std::deque<VolumeWorkload> workloads;
    VolumeAdmin admin{context, array, stall_monitor, workloads};
    DepositionMonitor deposition_monitor{context, observer, workloads};
    FaultInjector injector{context, array, budget, stall_monitor, deposition_monitor};

private:
    Task<> run_volume_churn();
    Task<> run_expansion();
    void check_object_change(const std::string& key, const Buffer* data);

    std::vector<VolumeWorkload*> permanent_workloads_;
    std::map<std::string, uint32_t> strip_checksums_;
    Duration last_progress_time_{};
    bool is_load_stopping_ = false;
    TaskScope expansion_task_{context.client.executor};
    TaskScope churn_task_{context.client.executor};
};

}  // namespace vdarray
