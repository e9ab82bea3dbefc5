// Processes beside the array's own: duplicates, replacements at other addresses, and nodes with wrong settings.
#pragma once

#include "simulation/scenario.h"

namespace vdarray {

struct ExtraNode {
    FaultInjector::FaultId fault;  // Transient. Healing it ends the process.
    SimulatedNode& node;
};

using ConfigEdit = std::function<void(Config&)>;

// Each runs the node on a new host, with the array's configuration after `edit`.
ExtraNode start_extra_controller(Scenario& scenario, ControllerIndex index, const ConfigEdit& edit = nullptr);
// The log device is blank, or with `is_fork`, a copy of the drive's.
ExtraNode start_extra_drive(Scenario& scenario, size_t index, bool is_fork, const ConfigEdit& edit = nullptr);

// Requires that the status of controller 0 lists a refusal of `node` whose cause contains `cause`.
void expect_refusal(Scenario& scenario, const SimulatedNode& node, std::string_view cause);

// A random fault. Returns nullopt if the budget has no room for it.
std::optional<FaultInjector::FaultId> start_random_extra_node(Scenario& scenario);

}  // namespace vdarray
