#pragma once

#include "simulation/scenario.h"

namespace vdarray {

// Supports the feature version of this program and the next one.
const Release& get_next_release();
// Gives nullopt if the controller is down, or does not answer in time.
Task<std::optional<Result<FeatureVersion>>> request_finalization(Scenario& scenario, ControllerIndex controller,
                                                                 bool is_forced = false);

// An operator who upgrades nodes, takes some back, and finalizes. A node that a fault restarts also gets the release
// that is installed on it.
class RandomUpgrade {
public:
    explicit RandomUpgrade(Scenario& scenario);

    // Restarts nodes within Tunables::fault_scope. A finalization continues in the background.
    void run_steps();
    // No fault may be active. Requires that a finalization that may have started can be repeated, and that the feature
    // version is otherwise unchanged.
    void expect_completion();

private:
    void install_release(const Release& release, double probability);
    void restart_node(size_t node_index);
    bool is_old_release_running() const;
    Task<> run_finalization();

    Scenario& scenario_;
    RunContext& context_;
    std::vector<SimulatedNode*> nodes_;  // The drives, then the controllers.
    bool may_be_finalized_ = false;
    TaskScope finalizations_;
};

}  // namespace vdarray
