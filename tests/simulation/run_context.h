#pragma once

#include "controller/volume_service.h"
#include "simulation/tunables.h"

namespace vdarray {

// A loopback address, which sees every volume.
constexpr const char* kClientHost = "127.0.0.1";

// Thrown by RunContext::wait_until, which only the code that drives a run calls.
struct ViolationReported {};

// What every part of one simulated run shares.
class RunContext {
public:
    using TunablesEditor = std::function<void(Tunables&)>;

    RunContext(uint64_t seed, const TunablesEditor& edit_tunables);

    Duration get_time() const { return simulation.get_elapsed_time(); }
    // The drive group that holds the shard's log now.
    size_t get_drive_group(ShardId shard) const {
        const CatalogSnapshot catalog = get_catalog();
        if (catalog) return catalog->topology.get_log_drive_group(shard);
        return choose_log_drive_group(shard, config.get_drive_group_count() - tunables.added_drive_group_count,
                                      may_share_log_streams(config.controller));
    }

    void connect_replica(SimulatedThread& thread, const std::string& host) {
        thread.runtime.replica_object_store =
            replica_clients_.emplace_back(replica_bucket.open(thread.executor, host)).get();
    }

    // Ends the run at its next wait. `check` names the property that failed. The first violation is kept.
    void report_violation(std::string_view check, std::string_view detail);
    const std::optional<std::string>& get_violation() const { return violation_; }

    bool wait_until(absl::FunctionRef<bool()> predicate, Duration timeout);
    void wait_for(Duration duration);
    // Runs `task` on the client thread. Returns nullopt after `timeout`.
    template <typename T>
    std::optional<AwaitedValue<Task<T>>> try_run_task(Task<T> task, Duration timeout) {
        std::optional<AwaitedValue<Task<T>>> result;
        TaskScope scope(client.executor);
        scope.spawn(forward_result(std::move(task), [&](auto value) { result.emplace(std::move(value)); }));
        wait_until([&] { return result.has_value(); }, timeout);
        return result;
    }
    // Reports a violation and throws at once.
    [[noreturn]] void abort_run(std::string_view check, std::string_view detail);

    Simulation simulation;
    SimulationRandom& random = simulation.get_random();
    NetworkFabric& network = simulation.get_network();
    SimulatedBucket replica_bucket{simulation.get_scheduler()};  // Used if the configuration has a replica.
    const Tunables tunables;
    const Config& config = tunables.config;
    Runtime& client = simulation.add_process(kClientHost).get_runtime();
    std::function<CatalogSnapshot()> get_catalog = [] { return nullptr; };  // Set by Scenario.
    std::vector<std::string> inapplicable_checks;                           // See RunOptions.

private:
    std::vector<std::unique_ptr<ObjectStore>> replica_clients_;
    std::optional<std::string> violation_;
};

}  // namespace vdarray
