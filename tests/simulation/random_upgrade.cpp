#include "simulation/random_upgrade.h"

#include <spdlog/spdlog.h>

#include "admin/upgrade.h"

namespace vdarray {

const Release& get_next_release() {
    const FeatureVersion version = get_program_release().max_feature_version;
    static const Release release{"next", version, static_cast<FeatureVersion>(version + 1)};
    return release;
}

Task<std::optional<Result<FeatureVersion>>> request_finalization(Scenario& scenario, ControllerIndex controller,
                                                                 bool is_forced) {
    return scenario.array.controllers[controller].call(
        [is_forced](ControllerNode& node) { return finalize_upgrade(node, is_forced); }, 5s);
}

RandomUpgrade::RandomUpgrade(Scenario& scenario)
    : scenario_(scenario), context_(scenario.context), finalizations_(context_.client.executor) {
    context_.client.release = &get_next_release();  // For restores, their nodes, and duplicates.
    for (SimulatedNode& node : scenario.array.drive_nodes) nodes_.push_back(&node);
    for (SimulatedNode& node : scenario.array.controllers) nodes_.push_back(&node);
    for (SimulatedNode* node : nodes_) node->installed_release = &get_program_release();
}

void RandomUpgrade::run_steps() {
    SimulationRandom& random = context_.random;
    if (!may_be_finalized_ && finalizations_.get_task_count() == 0 && random.generate_bool(0.6)) {
        install_release(get_next_release(), random.choose_from({0.3, 0.7, 1.0}));
        if (random.generate_bool(0.5)) install_release(get_program_release(), random.choose_from({0.3, 1.0}));
        return;
    }
    install_release(get_next_release(), 1.0);
    finalizations_.spawn(run_finalization());
}

void RandomUpgrade::install_release(const Release& release, double probability) {
    spdlog::info("installing release {} with probability {}", release.version, probability);
    const size_t first_index = context_.random.generate_below(nodes_.size());
    for (size_t count = 0; count < nodes_.size(); ++count) {
        const size_t index = (first_index + count) % nodes_.size();
        if (!context_.random.generate_bool(probability)) continue;
        nodes_[index]->installed_release = &release;
        if (nodes_[index]->is_running() && nodes_[index]->get_process_release() != &release) restart_node(index);
    }
}

// Skips the node if the budget has no room for it.
void RandomUpgrade::restart_node(size_t node_index) {
    const size_t drive_count = scenario_.array.drive_nodes.size();
    const bool is_drive = node_index < drive_count;
    const auto controller = static_cast<ControllerIndex>(node_index - drive_count);
    const std::vector<SimulatedDrive*>& holders = scenario_.array.slot_holders;
    SimulatedNode* node = nodes_[node_index];
    const auto find_slot = [&]() -> size_t { return std::ranges::find(holders, node) - holders.begin(); };
    const auto is_spare = [&] { return is_drive && find_slot() == holders.size(); };
    const auto can_stop = [&] {
        if (is_spare()) return scenario_.injector.list_faults().empty();
        return is_drive ? scenario_.budget.can_fail_drive(find_slot())
                        : scenario_.budget.can_fail_controller(controller);
    };
    if (!context_.wait_until(can_stop, scenario_.injector.list_faults().empty() ? 1s : 0s)) return;
    if (is_spare()) {
        node->crash(CrashMode::kKill);
        return node->start();
    }
    FaultInjector& injector = scenario_.injector;
    const FaultInjector::FaultId restart = is_drive ? injector.crash_drive(find_slot(), CrashMode::kKill)
                                                    : injector.crash_controller(controller, CrashMode::kKill);
    context_.wait_for(context_.random.generate_log_duration(100us, 50ms));
    injector.heal(restart);
    context_.wait_for(context_.random.generate_log_duration(100us, 200ms));
}

bool RandomUpgrade::is_old_release_running() const {
    return std::ranges::any_of(nodes_, [](const SimulatedNode* node) {
        return node->is_running() && node->get_process_release() != &get_next_release();
    });
}

// The delay lets the request coincide with the faults of the round. It waits for the old processes that a fault hides
// from the controllers, or that are not in the array yet, because they would be refused afterwards.
Task<> RandomUpgrade::run_finalization() {
    co_await sleep_for(context_.random.generate_log_duration(100us, 1s));
    while (is_old_release_running()) co_await sleep_for(100ms);
    may_be_finalized_ = true;
    const auto controller = static_cast<ControllerIndex>(context_.random.generate_below(kControllerCount));
    const auto result = co_await request_finalization(scenario_, controller, context_.random.generate_bool(0.7));
    spdlog::info("finalization: {}", result ? result->status().ToString() : "no reply");
}

void RandomUpgrade::expect_completion() {
    finalizations_.cancel_all();
    if (may_be_finalized_) {
        scenario_.expect_progress();
        ControllerIndex controller = 0;
        scenario_.expect_within("finalization", 3 * kProgressTimeout, [&]() -> std::string {
            controller = 1 - controller;
            const auto result = context_.try_run_task(request_finalization(scenario_, controller), kProgressTimeout);
            return result && *result ? std::string(get_message((*result)->status())) : "no reply";
        });
    }
    const FeatureVersion expected =
        (may_be_finalized_ ? get_next_release() : get_program_release()).max_feature_version;
    if (const FeatureVersion version = scenario_.array.get_catalog()->feature_version; version != expected)
        context_.abort_run("finalization", fmt::format("the feature version is {}, expected {}", version, expected));
}

}  // namespace vdarray
