#include "simulation/extra_nodes.h"

namespace vdarray {
namespace {

template <typename Node, typename NodeSettings>
Node& add_node(Scenario& scenario, std::deque<Node>& nodes, std::vector<NodeSettings> Config::* list, size_t index,
               const ConfigEdit& edit) {
    Config config = scenario.context.config;
    std::string& host = (config.*list)[index].host;
    host += fmt::format("-extra-{}", nodes.size());
    Node& node = nodes.emplace_back(scenario.context, scenario.context.config, index);
    node.set_host(host);
    if (edit) edit(config);
    node.own_config = std::move(config);
    return node;
}

ExtraNode start_node(Scenario& scenario, SimulatedNode& node) {
    node.start();
    return {scenario.injector.add_tolerated_fault(node.get_host() + " runs", [&node] { node.crash(CrashMode::kKill); }),
            node};
}

ConfigEdit choose_wrong_setting(SimulationRandom& random) {
    if (random.generate_bool(0.5)) return [](Config& config) { config.array.name = "other"; };
    return [](Config& config) { config.object_store.bucket = "other"; };
}

// It uses none of the budget, so the usual checks fail if it takes the slot of a drive.
FaultInjector::FaultId start_disagreeing_drive(Scenario& scenario, size_t index) {
    const ConfigEdit swap_names = [index](Config& config) {
        std::swap(config.drives[index].name, config.drives[(index + 1) % kDriveGroupSize].name);
    };
    SimulationRandom& random = scenario.context.random;
    const ExtraNode extra = start_extra_drive(scenario, index, false,
                                              random.generate_bool(0.3) ? swap_names : choose_wrong_setting(random));
    return scenario.injector.add_tolerated_fault(extra.node.get_host() + " disagrees", [&scenario, extra] {
        scenario.injector.heal(extra.fault);
        const std::vector<DriveNodeConfig>& drives = scenario.array.get_catalog()->topology.drives;
        if (std::ranges::count(drives, extra.node.get_host(), &NodeConfig::host) > 0) {
            scenario.context.report_violation("refusal", extra.node.get_host() + " was admitted");
        }
    });
}

// If the drive fails meanwhile, the duplicate replaces it. Its end is then the loss of a log.
FaultInjector::FaultId start_duplicate_drive(Scenario& scenario, size_t index) {
    const ExtraNode extra = start_extra_drive(scenario, index, scenario.context.random.generate_bool(0.5));
    scenario.budget.begin_drive_fault(index);
    scenario.budget.record_drive_restart(index);
    scenario.budget.record_log_loss(index, LogLoss::kUndetectable);
    scenario.stall_monitor.begin_duplicate_drive(index);
    return scenario.injector.add_tolerated_fault(extra.node.get_host() + " is a duplicate", [&scenario, extra, index] {
        scenario.injector.heal(extra.fault);
        scenario.budget.end_drive_fault(index);
        scenario.stall_monitor.end_duplicate_drive(index);
    });
}

// The duplicate can replace the controller, and the hosts have no path to it.
FaultInjector::FaultId start_duplicate_controller(Scenario& scenario, ControllerIndex index) {
    const ExtraNode extra = start_extra_controller(scenario, index, nullptr);
    scenario.budget.begin_controller_fault(index);
    return scenario.injector.add_tolerated_fault(extra.node.get_host() + " is a duplicate", [&scenario, extra, index] {
        scenario.injector.heal(extra.fault);
        scenario.budget.end_controller_fault(index);
    });
}

}  // namespace

ExtraNode start_extra_controller(Scenario& scenario, ControllerIndex index, const ConfigEdit& edit) {
    return start_node(scenario,
                      add_node(scenario, scenario.array.extra_controllers, &Config::controllers, index, edit));
}

ExtraNode start_extra_drive(Scenario& scenario, size_t index, bool is_fork, const ConfigEdit& edit) {
    SimulatedDrive& drive = add_node(scenario, scenario.array.extra_drives, &Config::drives, index, edit);
    drive.device.disk_id = scenario.array.drives[index].device.disk_id + (index % 4 == 3);  // Most are undetectable.
    if (is_fork) drive.device.contents = scenario.array.drives[index].device.contents;
    return start_node(scenario, drive);
}

void expect_refusal(Scenario& scenario, const SimulatedNode& node, std::string_view cause) {
    scenario.expect_within("refusal", 5s, [&]() -> std::string {
        const ArrayStatus status = scenario.get_status(0).value_or(ArrayStatus{});
        for (const NodeRefusal& refusal : status.refusals) {
            if (refusal.address.starts_with(node.get_host() + ":") && refusal.cause.find(cause) != std::string::npos)
                return {};
        }
        return fmt::format("the status has no refusal of {} with {:?}", node.get_host(), cause);
    });
}

std::optional<FaultInjector::FaultId> start_random_extra_node(Scenario& scenario) {
    SimulationRandom& random = scenario.context.random;
    const bool has_wrong_setting = random.generate_bool(0.4);
    if (random.generate_bool(0.5)) {
        const ControllerIndex index = random.generate_below(kControllerCount);
        if (!has_wrong_setting)
            return scenario.injector.mark_as_unbudgeted(start_duplicate_controller(scenario, index));
        return start_extra_controller(scenario, index, choose_wrong_setting(random)).fault;
    }
    const size_t index = random.generate_below(scenario.array.drives.size());
    if (has_wrong_setting) return start_disagreeing_drive(scenario, index);
    if (!scenario.budget.can_fail_drive(index) || !scenario.budget.can_lose_log(index, LogLoss::kUndetectable))
        return std::nullopt;
    return start_duplicate_drive(scenario, index);
}

}  // namespace vdarray
