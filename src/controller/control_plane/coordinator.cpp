#include "controller/control_plane/coordinator.h"

#include <spdlog/spdlog.h>

#include "common/mutation.h"
#include "controller/control_plane/deletion_service.h"
#include "controller/control_plane/encryption_service.h"
#include "controller/control_plane/future_lock_service.h"
#include "controller/control_plane/hold_service.h"
#include "controller/control_plane/snapshot_service.h"
#include "controller/control_plane/source_monitor.h"
#include "controller/control_plane/spare_service.h"
#include "controller/control_plane/topology_discovery.h"
#include "controller/control_plane/upgrade_monitor.h"

namespace vdarray {

Coordinator::Coordinator(const ControlComponents::Options& options, ControlComponents& components, Callbacks callbacks)
    : runtime_(options.runtime),
      config_(options.context.config),
      index_(options.context.controller.index),
      on_fatal_error_(options.on_fatal_error),
      components_(components),
      callbacks_(std::move(callbacks)),
      failover_({runtime_.executor, options.context, components_.workers, components_.drives, components_.collector,
                 options.bucket_access, components_.catalog.get_snapshot(), state_, peer_state_}),
      role_tasks_(runtime_.executor),
      tasks_(runtime_.executor) {
    tasks_.spawn(run_roles());
    tasks_.spawn(run_health_checks());
    tasks_.spawn(announce_catalog_versions());
}

Task<> Coordinator::run_roles() {
    std::vector<Status> statuses =
        co_await components_.workers.run_on_all([](Worker& worker) { return worker.start(); });
    statuses.push_back(components_.peer.start(index_, 0));
    for (const Status& status : statuses) {
        if (!status.ok()) co_return on_fatal_error_(status);
    }
    Instant election_start_time = runtime_.executor.get_time();
    while (true) {
        if (std::exchange(pending_change_, RoleChange::kNone) == RoleChange::kStandBy) enter_standby();
        if (!stale_log_problem_.empty()) co_return co_await stand_by_until_restore();
        const bool is_peer_leading = peer_state_ && peer_state_->is_leader() &&
                                     (peer_state_->array_id == runtime_.directory->get_identity().array_id ||
                                      !is_rule_enabled(Rule::kRefuseOtherArray));
        if (is_peer_leading && view_ != Epoch{} && peer_state_->view > view_) enter_standby();
        if (is_peer_leading && view_ == Epoch{} && components_.collector.are_workers_linked_to_peer() &&
            failover_.can_follow_peer()) {
            role_tasks_.spawn(follow_leader(peer_state_->view));
        } else {
            // With an outdated list of drives, this controller may never become eligible.
            if (is_peer_leading && view_ == Epoch{} && peer_state_->catalog_version > state_.catalog_version) {
                co_await await_with_timeout(components_.catalog.fetch_from_leader(peer_state_->view),
                                            config_.array.failure_timeout);
            }
            co_await run_election_round(election_start_time);
            if (!leadership_) continue;
        }
        co_await keep_role();
        election_start_time = runtime_.executor.get_time();
    }
}

// This process must never serve again, and would keep the restored array's controller out as a duplicate.
Task<> Coordinator::stand_by_until_restore() {
    enter_standby();
    const DriveGroup& drive_group = components_.drives.get_catalog_drive_group();
    const ArrayId array_id = components_.restarts.get_refused_array_id();
    while (check_array_id().ok() &&
           count_slots(drive_group.get_responding_slots() & ~drive_group.get_slots_of_array(array_id)) < kFenceQuorum) {
        co_await sleep_for(config_.array.heartbeat_interval);
    }
    on_fatal_error_(make_error(
        StatusCode::kFailedPrecondition,
        "this process has refused array {:016x}, and its drives now belong to another array; restart it", array_id));
}

Task<> Coordinator::run_election_round(Instant start_time) {
    const DriveSurvey survey = co_await components_.drives.take_survey();
    if (const Status status = check_array_id(); !status.ok()) co_return on_fatal_error_(status);
    apply_survey(survey);
    const Duration elapsed = runtime_.executor.get_time() - start_time;
    const bool has_waited = elapsed > 2 * config_.array.failure_timeout;
    if (!survey.has_catalog_quorum || survey.catalog_epoch == Epoch{}) {
        const DriveGroup& drive_group = components_.drives.get_catalog_drive_group();
        const SlotMask silent_slots = kAllSlots & ~drive_group.get_responding_slots();
        if (silent_slots != 0) {
            catalog_outage_ = {OutageCause::kSilentDrives, silent_slots};
            catalog_problem_ =
                fmt::format("{}; waiting for {}", kTakeoverCondition, drive_group.get_drive_names(silent_slots));
        } else if (survey.is_complete) {
            catalog_outage_ = {OutageCause::kNoArray};
            catalog_problem_ = "the log devices hold no catalog";
        }
    } else if (view_ == Epoch{} && survey.peer && survey.peer->is_active &&
               catalog_outage_.cause == OutageCause::kSilentDrives) {
        catalog_problem_.clear();  // It would hide the peer's more recent one.
    }
    const bool is_chosen = failover_.choose_leader(survey) == index_;
    const bool is_peer_active = survey.peer && survey.peer->is_active;
    const bool has_peer_fenced = survey.catalog_epoch > view_ && survey.catalog_epoch.get_controller() != index_;
    if (view_ != Epoch{} && is_peer_active && (has_peer_fenced || (!is_chosen && has_waited)))
        co_return enter_standby();
    // A controller that has clients goes before one that has none, and must stand by before the other one starts.
    const bool should_lead = view_ == Epoch{} ? is_chosen && !is_peer_active : is_chosen || !is_peer_active;
    if (should_lead && survey.has_catalog_quorum && survey.catalog_epoch != Epoch{}) {
        co_await try_to_lead(survey);
        if (leadership_) co_return;
    }
    // The random part keeps two controllers from fencing each other in step.
    const Duration interval = config_.array.heartbeat_interval / (has_waited ? 1 : 5);
    co_await changed_.wait_for(interval / 2 + Duration(runtime_.random.generate_below(interval.count() / 2 + 1)));
}

// A controller can outlive its array, whose drives a restore has replaced. Its catalog and its clients' requests must
// not reach the new array.
Status Coordinator::check_array_id() const {
    size_t foreign_count = 0;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        foreign_count += components_.drives.find_process(slot) == nullptr &&
                         absl::IsPermissionDenied(components_.drives.get_catalog_drive_group().get_last_error(slot));
    }
    if (!components_.catalog.get_snapshot() || foreign_count < kFenceQuorum) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "this process has served array {:016x}, and its drives now belong to another array; restart it",
                      components_.catalog.get_snapshot()->array_id);
}

Task<> Coordinator::try_to_lead(const DriveSurvey& survey) {
    if (!components_.catalog.get_snapshot()) {
        const Status status = co_await components_.keys.check_stored_catalog(
            components_.drives.get_catalog_drive_group(), survey.array_id);
        if (!status.ok()) co_return on_fatal_error_(status);
    }
    co_await components_.registry.discover_slot_holders(survey.array_id);
    change_state([](PeerState& state) { state.role = ControllerRole::kCandidate; });
    components_.catalog_takeover.record_promise({.epoch = survey.catalog_epoch});
    Result<RecoveredShard> shard = co_await components_.catalog_takeover.try_to_acquire(
        components_.drives.get_catalog_drive_group(), survey.array_id, std::nullopt);
    Result<Catalog> catalog = shard.ok() ? co_await load_catalog(shard->root) : shard.status();
    if (!catalog.ok()) {
        if (!absl::IsAborted(catalog.status())) {
            catalog_outage_ = shard.ok() ? ShardOutage{} : components_.catalog_takeover.get_outage();
        }
        if (!absl::IsAborted(catalog.status()) && catalog_problem_ != get_message(catalog.status())) {
            catalog_problem_ = get_message(catalog.status());
            spdlog::warn("the catalog is offline: {}", catalog_problem_);
        }
        if (view_ == Epoch{}) change_state([](PeerState& state) { state.role = ControllerRole::kStandby; });
        co_return;
    }
    if (components_.catalog_takeover.get_highest_peer_epoch() > view_) enter_standby();
    enter_view(shard->root.epoch);
    components_.catalog.start_leading(*std::move(shard), *std::move(catalog));

    spdlog::info("leading view {}", view_.get_counter());
    catalog_problem_.clear();
    pending_change_ = RoleChange::kNone;
    leadership_.emplace(Leadership::Options{runtime_.executor, config_, index_, view_, components_.catalog,
                                            components_.peer, components_.placement, components_.log_mover,
                                            callbacks_.get_status});
    change_state([this](PeerState& state) {
        state.role = ControllerRole::kLeader;
        state.view = view_;
    });
    role_tasks_.spawn(forward_result(components_.catalog.get_log()->wait_until_lost(), [this](Unit) { end_role(); }));
    role_tasks_.spawn(open_ports());
    role_tasks_.spawn(admit_follower());
    const Runtime relayed_runtime = runtime_.replace_object_store(components_.catalog_store);
    markers_.emplace(MarkerService::Options{runtime_, config_, components_.catalog, components_.peer,
                                            components_.workers, components_.replica_progress});
    restore_points_.emplace(RestorePointPublisher::Options{relayed_runtime, config_, components_.catalog, *markers_,
                                                           [this] { return components_.drives.get_statuses(); }});
    if (runtime_.replica_object_store != nullptr) start_replica_service();
    role_tasks_.spawn(run_hold_service(relayed_runtime, components_.catalog, *markers_));
    role_tasks_.spawn(release_source_when_copied(components_.catalog, *restore_points_, callbacks_.get_status));
    role_tasks_.spawn(run_spare_service(relayed_runtime, components_.registry.get_spares(), components_.catalog,
                                        callbacks_.get_status));
    role_tasks_.spawn(
        watch_unlisted_drive_strips(relayed_runtime, components_.catalog.get_snapshot(), upgrade_problem_));
    role_tasks_.spawn(run_future_lock_expiry(components_.catalog));
    role_tasks_.spawn(run_snapshot_barriers(components_.catalog, components_.workers, components_.collector));
    role_tasks_.spawn(run_snapshot_schedules(components_.catalog, components_.collector));
    role_tasks_.spawn(
        run_deletion_service(components_.catalog, components_.workers, components_.collector, components_.drives));
    role_tasks_.spawn(run_encryption_service(components_.keys, components_.catalog, callbacks_.get_status));
}

void Coordinator::start_replica_service() {
    replica_.emplace(ReplicaService::Options{
        .runtime = runtime_,
        .config = config_,
        .catalog = components_.catalog.get_snapshot(),
        .background_threads = components_.workers.get_background_threads(),
        .progress = components_.replica_progress,
        .get_newest_point = std::bind_front(&RestorePointPublisher::get_published_point, &*restore_points_),
        .set_pinned_id = std::bind_front(&MarkerService::set_pinned_id, &*markers_),
        .is_own_manifest = std::bind_front(&RestorePointPublisher::is_own_manifest, &*restore_points_),
        .is_drive_responding = [this](size_t drive) { return components_.drives.find_process(drive) != nullptr; }});
}

Task<Result<Catalog>> Coordinator::load_catalog(const Root& root) {
    Result<Catalog> catalog = decode_catalog(root.checkpoint.state);
    if (catalog.ok())
        CO_RETURN_IF_ERROR(
            check_feature_version(config_.controllers[index_].name, *runtime_.release, catalog->feature_version));
    if (!catalog.ok()) {
        on_fatal_error_(catalog.status());
    } else if (catalog->topology.drives.empty()) {
        auto topology = co_await discover_topology(config_, components_.drives.get_catalog_drive_group(), root,
                                                   catalog->shard_count);
        CO_RETURN_IF_ERROR(topology.status());
        catalog->topology = *std::move(topology);
    } else if (!is_rule_enabled(Rule::kUseStoredTopology)) {
        catalog->topology = make_initial_topology(config_, catalog->shard_count, config_.get_drive_group_count());
    }
    co_return catalog;
}

void Coordinator::record_catalog(const Catalog& catalog) {
    change_state([&](PeerState& state) {
        state.array_id = catalog.array_id;
        state.drive_group_count = catalog.topology.get_drive_group_count();
    });
}

void Coordinator::apply_survey(const DriveSurvey& survey) {
    if (!components_.catalog.get_snapshot())
        runtime_.directory->set_array_id(survey.has_array_quorum ? survey.array_id : 0);
    if (!survey.peer) return;
    const Channel* channel = components_.peer.get_channel();
    if (channel != nullptr && channel->get_peer().address != format_node_address(survey.peer->node)) {
        // A drive that has just started can briefly admit a duplicate of the connected peer, but an active one has a
        // fence quorum.
        if (!survey.peer->is_active || !peer_state_ || peer_state_->fitness != Fitness::kUnavailable) return;
        components_.peer.close(
            make_error(StatusCode::kUnavailable, "the drives have admitted another process of the peer"));
    }
    runtime_.directory->set_controller(1 - index_, survey.peer->node);
}

Task<> Coordinator::admit_follower() {
    while (!peer_state_ || peer_state_->view != view_) co_await changed_.wait();
    session_view_ = view_;
    session_state_ = SessionState::kStarting;
    components_.workers.post_to_all([view = view_](Worker& worker) { worker.set_session(view); });
    co_await components_.workers.synchronize();
    session_state_ = SessionState::kFollowerAdmitted;
    update_leadership();
}

// The leader starts its side of the session only after this side's workers are ready for its announcements.
Task<> Coordinator::follow_leader(Epoch view) {
    session_view_ = view;
    session_state_ = SessionState::kStarting;
    components_.catalog.start_following(view);
    components_.workers.post_to_all([view](Worker& worker) { worker.set_session(view); });
    if (!(co_await components_.catalog.read()).ok()) co_return end_role();
    co_await components_.workers.synchronize();

    spdlog::info("following view {}", view.get_counter());
    catalog_problem_.clear();
    enter_view(view);
    session_state_ = SessionState::kFollowerAdmitted;
    change_state([view](PeerState& state) {
        state.role = ControllerRole::kFollower;
        state.view = view;
    });
    co_await open_ports();
    while (true) {
        while (peer_state_ && peer_state_->catalog_version > components_.catalog.get_snapshot()->version) {
            (co_await components_.catalog.read()).IgnoreError();
        }
        co_await changed_.wait();
    }
}

// The shards and clients of this controller continue after its role, until the election decides.
Task<> Coordinator::keep_role() {
    while (pending_change_ == RoleChange::kNone) co_await changed_.wait();
    if (has_session()) failover_.record_session_end();
    role_tasks_.cancel_all();
    replica_.reset();
    restore_points_.reset();
    markers_.reset();
    leadership_.reset();
    components_.restarts.record_catalog_progress();
    components_.catalog.stop();
    session_view_ = {};
    session_state_ = SessionState::kNone;
    components_.workers.post_to_all([](Worker& worker) { worker.set_session({}); });
    peer_state_.reset();
    components_.peer.close(make_error(StatusCode::kUnavailable, "the session has ended"));
    callbacks_.cancel_peer_requests();
    change_state([](PeerState& state) {
        if (state.is_active()) state.role = ControllerRole::kCandidate;
        state.view = {};
    });
}

void Coordinator::end_role() {
    pending_change_ = std::max(pending_change_, RoleChange::kEndRole);
    changed_.notify_all();
}

void Coordinator::enter_view(Epoch view) {
    view_ = view;
    components_.workers.post_to_all([view](Worker& worker) { worker.set_view(view); });
}

void Coordinator::enter_standby() {
    if (view_ == Epoch{}) return;
    spdlog::warn("leaving view {}: closing all client connections", view_.get_counter());
    view_ = {};
    change_state([](PeerState& state) { state.role = ControllerRole::kStandby; });
    components_.placement.clear_assignments();
    if (is_rule_enabled(Rule::kResetClientsWhenDeposed)) {
        are_ports_open_ = false;
        components_.workers.post_to_all([](Worker& worker) { worker.reset(); });
    } else {
        components_.workers.post_to_all([](Worker& worker) { worker.get_shards().release_all_without_flush(); });
    }
}

Task<> Coordinator::open_ports() {
    co_await components_.workers.synchronize();
    if (std::exchange(are_ports_open_, true)) co_return;
    components_.workers.post_to_all([this](Worker& worker) {
        if (const Status status = worker.open_ports(); !status.ok()) on_fatal_error_(status);
    });
}

Task<> Coordinator::announce_catalog_versions() {
    while (true) {
        while (!components_.catalog.get_snapshot() ||
               components_.catalog.get_snapshot()->version == state_.catalog_version) {
            co_await components_.catalog.get_changed().wait();
        }
        const uint64_t version = components_.catalog.get_snapshot()->version;
        co_await components_.workers.run_on_all([](Worker& worker) {
            worker.flush_frontend_notification();
            return Unit{};
        });
        change_state([version](PeerState& state) { state.catalog_version = version; });
    }
}

// A peer outside the leader's view sends no reply (data_path/view_gate.h), and closes its clients before it joins. A
// peer announces that it has joined before it accepts a client.
bool Coordinator::is_catalog_applied(uint64_t version) const {
    if (state_.view == Epoch{} || pending_change_ != RoleChange::kNone || state_.catalog_version < version)
        return false;
    const bool is_peer_in_view = peer_state_ && peer_state_->view == state_.view;
    return is_peer_in_view ? peer_state_->catalog_version >= version : state_.is_leader();
}

Task<> Coordinator::wait_until_catalog_is_applied(uint64_t version) {
    while (!is_catalog_applied(version)) co_await states_changed_.wait();
}

Task<> Coordinator::run_health_checks() {
    while (true) {
        co_await sleep_for(config_.array.heartbeat_interval);
        const DriveSurvey survey = components_.drives.get_last_survey();
        apply_survey(survey);
        stop_if_logs_are_stale();
        const FailoverMonitor::Assessment assessment =
            failover_.assess_controller({.has_view = view_ != Epoch{},
                                         .has_session = has_session(),
                                         .has_refused_logs = !stale_log_problem_.empty(),
                                         .catalog_shard = get_catalog_progress()});
        change_state([&](PeerState& state) {
            state.capabilities = assessment.capabilities;
            state.fitness = classify_fitness(assessment.capabilities);
        });
        update_leadership();
        const bool should_relay =
            peer_state_ && (state_.capabilities.is_handing_over ||
                            (state_.fitness == Fitness::kRecovering && peer_state_->fitness == Fitness::kFit));
        components_.catalog_store.set_relaying(should_relay && is_rule_enabled(Rule::kRelayCatalogCopy));
        if (state_.view != Epoch{} && survey.catalog_epoch > state_.view) end_role();
        if (assessment.has_peer_yielded && has_session()) end_role();
        if (assessment.must_stand_by) on_view_superseded(view_);
    }
}

ShardStatus Coordinator::get_catalog_progress() const {
    const ShardLog* log = components_.catalog.get_log();
    if (log == nullptr) return {.shard = kCatalogShard, .problem = catalog_problem_, .outage = catalog_outage_};
    return {.shard = kCatalogShard, .owner = index_, .problem = log->describe_stall(), .outage = log->get_outage()};
}

// The other drive groups can have been reverted too, and have lost unflushed writes, which the bucket cannot show.
void Coordinator::stop_if_logs_are_stale() {
    if (stale_log_problem_.empty()) {
        stale_log_problem_ = components_.restarts.get_refusal();
        if (stale_log_problem_.empty()) return;
        spdlog::error("serving nothing until this controller is restarted: {}", stale_log_problem_);
        components_.bucket_verifier.stop_rounds();
    }
    on_view_superseded(view_);
}

std::optional<ShardStatus> Coordinator::find_catalog_status() const {
    std::optional<ShardStatus> status;
    if (!stale_log_problem_.empty()) {
        status =
            ShardStatus{.shard = kCatalogShard, .problem = stale_log_problem_, .outage = {OutageCause::kStaleLogs}};
    } else if (const ShardLog* log = components_.catalog.get_log()) {
        status = ShardStatus{kCatalogShard, index_, view_, log->get_live_members(), log->describe_stall()};
        status->restore_point_age = log->get_restore_point_age();
        status->redundancy.is_root_copy_absent =
            log->is_root_copy_absent() || !restore_points_ || restore_points_->is_manifest_absent();
        if (restore_points_) status->foreign_restore_points = restore_points_->get_foreign_keys();
        status->redundancy.is_root_copy_superseded = log->is_root_copy_superseded();
        if (restore_points_ && !restore_points_->is_verification_pending())
            status->redundancy.checked_verification_ids = log->list_checked_verifications();
        if (replica_) status->replica = replica_->get_status();
        status->outage = log->get_outage();
        status->vacated_slot_mask = log->get_vacated_slots();
        status->upgrade_problem = upgrade_problem_;
        status->origin_id = log->get_root().lineage.origin_id;
    } else if (!catalog_problem_.empty()) {
        status = ShardStatus{.shard = kCatalogShard, .problem = catalog_problem_, .outage = catalog_outage_};
    } else if (const auto failure = components_.catalog_takeover.find_repeated_failure()) {
        // Controllers that alternate as candidates clear catalog_problem_ during each other's attempts.
        status = ShardStatus{.shard = kCatalogShard, .problem = failure->problem, .outage = failure->outage};
    }
    return status;
}

void Coordinator::set_peer_state(std::optional<PeerState> state) {
    peer_state_ = std::move(state);
    update_leadership();
    changed_.notify_all();
    states_changed_.notify_all();
}

void Coordinator::change_state(const std::function<void(PeerState&)>& edit) {
    const PeerState previous = state_;
    edit(state_);
    if (state_ == previous) return;
    if (state_.view != Epoch{}) runtime_.directory->set_last_view(state_.view);
    components_.peer.send(state_);
    components_.drives.set_presence(state_.fitness, state_.capabilities, state_.is_active());
    update_leadership();
    states_changed_.notify_all();
}

void Coordinator::update_leadership() {
    if (leadership_)
        leadership_->set_failover_input(failover_.make_input(has_session()),
                                        peer_state_ ? peer_state_->drive_group_count : 0);
}

void Coordinator::on_session_failure(Epoch view) {
    if (view == session_view_) end_role();
}

void Coordinator::on_view_superseded(Epoch view) {
    if (view != view_) return;
    pending_change_ = RoleChange::kStandBy;
    end_role();
}

void Coordinator::on_peer_disconnect() {
    peer_state_.reset();
    callbacks_.cancel_peer_requests();
    if (session_state_ != SessionState::kNone) end_role();
}

Status Coordinator::set_draining(bool is_draining) {
    const bool is_peer_up = session_state_ != SessionState::kNone && peer_state_ && is_eligible(peer_state_->fitness) &&
                            !peer_state_->is_draining;
    if (is_draining && !is_peer_up) {
        return make_error(StatusCode::kFailedPrecondition, "{} cannot be drained, because {} is not up",
                          config_.controllers[index_].name, config_.controllers[1 - index_].name);
    }
    if (is_draining && peer_state_->fitness < std::min(state_.fitness, Fitness::kUntested)) {
        return make_error(StatusCode::kFailedPrecondition,
                          "{} cannot be drained, because object store requests fail on {}",
                          config_.controllers[index_].name, config_.controllers[1 - index_].name);
    }
    change_state([is_draining](PeerState& state) { state.is_draining = is_draining; });
    return {};
}

}  // namespace vdarray
