#include "controller/control_plane/failover/failover_monitor.h"

#include <set>

#include "common/mutation.h"

namespace vdarray {

FailoverMonitor::FailoverMonitor(const Options& options)
    : options_(options),
      index_(options.context.controller.index),
      speed_({options.executor, options.context, options.workers, options.drives, options.collector}),
      logs_(options.context.config.array, options.drives, options.catalog),
      filter_(options.context.config.array, index_),
      verified_peer_host_(options.context.config.controllers[1 - index_].host),
      assessment_time_(options.executor.get_time()) {}

FailoverMonitor::Assessment FailoverMonitor::assess_controller(const RoleStatus& role) {
    const DriveSurvey survey = options_.drives.get_last_survey();
    const ControllerPresence peer = survey.peer.value_or(ControllerPresence{});
    FailoverInput input = make_input(role.has_session);
    ControllerCapabilities& capabilities = input.controllers[index_].capabilities;
    capabilities = measure_capabilities(role, survey);
    Lateness lateness = speed_.get_lateness();
    const bool must_stand_by = filter_.add_observation(input,
                                                       {.lateness = lateness,
                                                        .peer_lateness = peer.lateness,
                                                        .has_passed_load_test = speed_.has_passed_load_test(),
                                                        .was_recently_late = speed_.was_recently_late(),
                                                        .may_be_catching_up = speed_.may_be_catching_up()},
                                                       role.has_view);
    filter_.apply_results(input);
    const Fitness fitness = classify_fitness(capabilities);

    lateness.observed_peer_percentage = peer.lateness.late_percentage;
    options_.drives.set_lateness(lateness);
    if (is_eligible(classify_fitness(input.controllers[1 - index_].capabilities)))
        speed_.record_peer_lateness(peer.lateness);
    speed_.set_load_test_enabled(fitness == Fitness::kSlow && is_rule_enabled(Rule::kTestSpeedBeforeFailback));

    const Instant now = options_.executor.get_time();
    const bool was_paused =
        now - std::exchange(assessment_time_, now) > options_.context.config.array.failure_timeout / 2;
    if (was_paused || !is_eligible(fitness) || !is_eligible(peer.fitness) || peer.capabilities.is_handing_over)
        filter_.forget_session_ends();
    // A slow controller's own close of the connection can take long to arrive. Seven drives relay its fitness.
    const bool is_peer_yielding = peer.fitness == Fitness::kSlow && !peer.capabilities.has_only_path();
    return {capabilities, must_stand_by, !std::exchange(was_peer_yielding_, is_peer_yielding) && is_peer_yielding};
}

ControllerCapabilities FailoverMonitor::measure_capabilities(const RoleStatus& role, const DriveSurvey& survey) {
    std::vector<const ShardStatus*> shards;
    for (const ShardStatus& shard : options_.collector.get_local_shards()) shards.push_back(&shard);
    // Otherwise the catalog's problem is that of an earlier election.
    if (options_.state.is_active() || !survey.peer || !survey.peer->is_active) shards.push_back(&role.catalog_shard);
    ControllerCapabilities capabilities = logs_.assess_logs(options_.collector.get_reachable_slots(), shards);
    capabilities.is_running = !role.has_refused_logs && options_.collector.are_workers_running();
    options_.bucket_access.set_array_id(options_.catalog ? options_.catalog->array_id : survey.array_id);
    capabilities.bucket_access = options_.bucket_access.get_status().access;
    if (role.has_view) assess_host_paths(role, survey, capabilities);
    return capabilities;
}

// An NVMe host keeps all its paths connected. An NBD client can connect to the peer only after its connection closes,
// so it is assumed to know the peer's address unless that has changed.
void FailoverMonitor::assess_host_paths(const RoleStatus& role, const DriveSurvey& survey,
                                        ControllerCapabilities& capabilities) {
    if (!survey.peer) return;
    const ControllerStatus& own = options_.collector.get_local_controller();
    if (const auto& report = options_.collector.get_peer_report(); report && role.has_session) {
        const ControllerStatus& peer = report->controller;
        std::set<std::string_view> single_path_nqns;
        for (const HostPath& path : own.host_paths) single_path_nqns.insert(path.nqn);
        for (const HostPath& path : peer.host_paths) single_path_nqns.erase(path.nqn);
        capabilities.has_single_path_host = !single_path_nqns.empty();
        if (!peer.attached_volumes.empty() && std::ranges::includes(peer.attached_volumes, own.attached_volumes))
            verified_peer_host_ = survey.peer->node.host;
    }
    capabilities.is_peer_address_unverified =
        !own.attached_volumes.empty() && survey.peer->node.host != verified_peer_host_;
}

FailoverInput FailoverMonitor::make_input_from_survey(const DriveSurvey& survey) const {
    FailoverInput input{.connectivity = options_.peer_state ? PeerConnectivity::kLink : PeerConnectivity::kNone};
    input.controllers[index_] = {
        .capabilities = options_.state.capabilities,
        .is_leader = options_.state.is_leader(),
        .is_draining = options_.state.is_draining,
        .has_recent_fault = options_.drives.has_recent_fault(),
        .is_isolated = count_slots(options_.drives.get_catalog_drive_group().get_responding_slots()) < kWriteQuorum};
    if (survey.peer) {
        input.controllers[1 - index_] = {.capabilities = survey.peer->capabilities,
                                         .has_recent_fault = survey.peer->has_recent_fault};
    }
    return input;
}

FailoverInput FailoverMonitor::make_input(bool has_session) const {
    FailoverInput input = make_input_from_survey(options_.drives.get_last_survey());
    if (const std::optional<PeerState>& state = options_.peer_state) {
        FailoverInput::Controller& peer = input.controllers[1 - index_];
        peer.capabilities = state->capabilities;
        peer.is_leader = state->is_leader();
        peer.is_draining = state->is_draining;
        if (has_session) input.connectivity = PeerConnectivity::kSession;
    }
    filter_.apply_results(input);
    return input;
}

ControllerIndex FailoverMonitor::choose_leader(const DriveSurvey& survey) const {
    return survey.peer ? decide_failover(make_input_from_survey(survey)).leader : index_;
}

bool FailoverMonitor::can_follow_peer() const {
    return filter_.can_rejoin() &&
           !decide_failover(make_input(/*has_session=*/false)).controllers[index_].must_stand_by;
}

}  // namespace vdarray
