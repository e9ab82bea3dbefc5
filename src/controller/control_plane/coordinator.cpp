#include "controller/control_plane/coordinator.h"

#include <spdlog/spdlog.h>

#include "common/mutation.h"
#include "controller/control_plane/deletion_service.h"
#include "controller/control_plane/encryption_service.h"
#include "controller/control_plane/hold_service.h"
#include "controller/control_plane/snapshot_service.h"
#include "controller/control_plane/source_monitor.h"
#include "controller/control_plane/spare_service.h"
#include "controller/control_plane/topology_discovery.h"

namespace vdarray {

Coordinator::Coordinator(const Runtime& runtime, const WorkerContext& context, AccessMonitor& bucket_access,
                         BucketGuard& bucket_guard, ObjectStore& unprotected_store, KeyManager& keys,
                         std::function<void(Status)> on_fatal_error)
    : bucket_guard_(bucket_guard),
      runtime_(runtime),
      config_(context.config),
      index_(context.controller.index),
      on_fatal_error_(std::move(on_fatal_error)),
      bucket_access_(bucket_access),
      keys_(keys),
      workers_(context),
      placement_(runtime.executor, context, workers_),
      drives_(runtime, config_, index_),
      peer_(runtime, config_, *this),
      catalog_store_(runtime, peer_),
      catalog_takeover_(config_, context.controller, kCatalogShard, std::bind_front(&Coordinator::check_restart, this)),
      catalog_(runtime.replace_object_store(catalog_store_), config_, drives_.get_catalog_drive_group(),
               catalog_takeover_, peer_, workers_, std::bind_front(&Coordinator::apply_catalog, this)),
      registry_(runtime, config_, drives_, catalog_),
      log_mover_(config_, context.controller, drives_, catalog_),
      collector_(runtime, config_, peer_, workers_, drives_, catalog_.get_snapshot()),
      fork_detector_(runtime.replace_object_store(unprotected_store), drives_),
      bucket_verifier_(runtime.replace_object_store(unprotected_store), config_, index_, bucket_guard, drives_,
                       catalog_, fork_detector_),
      restarts_({runtime.replace_object_store(unprotected_store), config_, bucket_guard, drives_, peer_, workers_,
                 catalog_, fork_detector_}),
      failover_({runtime.executor, context, workers_, drives_, collector_, bucket_access, catalog_.get_snapshot(),
                 state_, peer_state_}),
      traffic_({runtime, context, peer_, collector_, catalog_.get_snapshot(), view_}),
      role_tasks_(runtime.executor),
      peer_requests_(runtime.executor),
      tasks_(runtime.executor) {
    tasks_.spawn(run_roles());
    tasks_.spawn(run_health_checks());
    tasks_.spawn(run_balancing());
    tasks_.spawn(run_fill_measurement());
    tasks_.spawn(announce_catalog_versions());
    tasks_.spawn(watch_source_array(runtime_, catalog_, running_source_ids_));
}

Task<> Coordinator::run_roles() {
    std::vector<Status> statuses = co_await workers_.run_on_all([](Worker& worker) { return worker.start(); });
    statuses.push_back(peer_.start(index_, 0));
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
        if (is_peer_leading && view_ == Epoch{} && collector_.are_workers_linked_to_peer() &&
            failover_.can_follow_peer()) {
            role_tasks_.spawn(follow_leader(peer_state_->view));
        } else {
            // With an outdated list of drives, this controller may never become eligible.
            if (is_peer_leading && view_ == Epoch{} && peer_state_->catalog_version > state_.catalog_version) {
                co_await await_with_timeout(catalog_.fetch_from_leader(peer_state_->view),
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
    const DriveGroup& drive_group = drives_.get_catalog_drive_group();
    const ArrayId array_id = restarts_.get_refused_array_id();
    while (check_array_id().ok() &&
           count_slots(drive_group.get_responding_slots() & ~drive_group.get_slots_of_array(array_id)) < kFenceQuorum) {
        co_await sleep_for(config_.array.heartbeat_interval);
    }
    on_fatal_error_(make_error(
        StatusCode::kFailedPrecondition,
        "this process has refused array {:016x}, and its drives now belong to another array; restart it", array_id));
}

Task<> Coordinator::run_election_round(Instant start_time) {
    const DriveSurvey survey = co_await drives_.take_survey();
    if (const Status status = check_array_id(); !status.ok()) co_return on_fatal_error_(status);
    apply_survey(survey);
    const Duration elapsed = runtime_.executor.get_time() - start_time;
    const bool has_waited = elapsed > 2 * config_.array.failure_timeout;
    if (!survey.has_catalog_quorum || survey.catalog_epoch == Epoch{}) {
        const DriveGroup& drive_group = drives_.get_catalog_drive_group();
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
        foreign_count += drives_.find_process(slot) == nullptr &&
                         absl::IsPermissionDenied(drives_.get_catalog_drive_group().get_last_error(slot));
    }
    if (!catalog_.get_snapshot() || foreign_count < kFenceQuorum) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "this process has served array {:016x}, and its drives now belong to another array; restart it",
                      catalog_.get_snapshot()->array_id);
}

Task<> Coordinator::try_to_lead(const DriveSurvey& survey) {
    if (!catalog_.get_snapshot()) {
        const Status status = co_await keys_.check_stored_catalog(drives_.get_catalog_drive_group(), survey.array_id);
        if (!status.ok()) co_return on_fatal_error_(status);
    }
    co_await registry_.discover_slot_holders(survey.array_id);
    change_state([](PeerState& state) { state.role = ControllerRole::kCandidate; });
    catalog_takeover_.record_promise({.epoch = survey.catalog_epoch});
    Result<RecoveredShard> shard =
        co_await catalog_takeover_.try_to_acquire(drives_.get_catalog_drive_group(), survey.array_id, std::nullopt);
    Result<Catalog> catalog = shard.ok() ? co_await load_catalog(shard->root) : shard.status();
    if (!catalog.ok()) {
        if (!absl::IsAborted(catalog.status())) {
            catalog_outage_ = shard.ok() ? ShardOutage{} : catalog_takeover_.get_outage();
        }
        if (!absl::IsAborted(catalog.status()) && catalog_problem_ != get_message(catalog.status())) {
            catalog_problem_ = get_message(catalog.status());
            spdlog::warn("the catalog is offline: {}", catalog_problem_);
        }
        if (view_ == Epoch{}) change_state([](PeerState& state) { state.role = ControllerRole::kStandby; });
        co_return;
    }
    if (catalog_takeover_.get_highest_peer_epoch() > view_) enter_standby();
    enter_view(shard->root.epoch);
    catalog_.start_leading(*std::move(shard), *std::move(catalog));

    spdlog::info("leading view {}", view_.get_counter());
    catalog_problem_.clear();
    pending_change_ = RoleChange::kNone;
    leadership_.emplace(Leadership::Options{runtime_.executor, config_, index_, view_, catalog_, peer_, placement_,
                                            log_mover_, [this] { return get_status(); }});
    change_state([this](PeerState& state) {
        state.role = ControllerRole::kLeader;
        state.view = view_;
    });
    role_tasks_.spawn(forward_result(catalog_.get_log()->wait_until_lost(), [this](Unit) { end_role(); }));
    role_tasks_.spawn(open_ports());
    role_tasks_.spawn(admit_follower());
    const Runtime relayed_runtime = runtime_.replace_object_store(catalog_store_);
    markers_.emplace(MarkerService::Options{runtime_, config_, catalog_, peer_, workers_});
    restore_points_.emplace(RestorePointPublisher::Options{relayed_runtime, config_, catalog_, *markers_,
                                                           [this] { return drives_.get_statuses(); }});
    role_tasks_.spawn(run_hold_service(relayed_runtime, catalog_, *markers_));
    role_tasks_.spawn(release_source_when_copied(catalog_, *restore_points_, [this] { return get_status(); }));
    role_tasks_.spawn(
        run_spare_service(relayed_runtime, registry_.get_spares(), catalog_, [this] { return get_status(); }));
    role_tasks_.spawn(run_snapshot_barriers(catalog_, workers_, collector_));
    role_tasks_.spawn(run_snapshot_schedules(catalog_, collector_));
    role_tasks_.spawn(run_deletion_service(catalog_, workers_, collector_, drives_));
    role_tasks_.spawn(run_encryption_service(keys_, catalog_, [this] { return get_status(); }));
}

Task<Result<Catalog>> Coordinator::load_catalog(const Root& root) {
    Result<Catalog> catalog = decode_catalog(root.checkpoint.state);
    if (catalog.ok())
        CO_RETURN_IF_ERROR(
            check_feature_version(config_.controllers[index_].name, *runtime_.release, catalog->feature_version));
    if (!catalog.ok()) {
        on_fatal_error_(catalog.status());
    } else if (catalog->topology.drives.empty()) {
        auto topology =
            co_await discover_topology(config_, drives_.get_catalog_drive_group(), root, catalog->shard_count);
        CO_RETURN_IF_ERROR(topology.status());
        catalog->topology = *std::move(topology);
    } else if (!is_rule_enabled(Rule::kUseStoredTopology)) {
        catalog->topology = make_initial_topology(config_, catalog->shard_count, config_.get_drive_group_count());
    }
    co_return catalog;
}

void Coordinator::apply_catalog(const Catalog& catalog) {
    if (const Status status = keys_.load_data_keys(catalog); !status.ok()) on_fatal_error_(status);
    drives_.set_erasure_required(catalog.encryption.plaintext_stage == PlaintextStage::kInFreeSpace);
    registry_.apply_catalog(catalog);
    change_state([&](PeerState& state) {
        state.array_id = catalog.array_id;
        state.drive_group_count = catalog.topology.get_drive_group_count();
    });
}

void Coordinator::apply_survey(const DriveSurvey& survey) {
    if (!catalog_.get_snapshot()) runtime_.directory->set_array_id(survey.has_array_quorum ? survey.array_id : 0);
    if (!survey.peer) return;
    const Channel* channel = peer_.get_channel();
    if (channel != nullptr && channel->get_peer().address != format_node_address(survey.peer->node)) {
        // A drive that has just started can briefly admit a duplicate of the connected peer, but an active one has a
        // fence quorum.
        if (!survey.peer->is_active || !peer_state_ || peer_state_->fitness != Fitness::kUnavailable) return;
        peer_.close(make_error(StatusCode::kUnavailable, "the drives have admitted another process of the peer"));
    }
    runtime_.directory->set_controller(1 - index_, survey.peer->node);
}

Task<> Coordinator::admit_follower() {
    while (!peer_state_ || peer_state_->view != view_) co_await changed_.wait();
    session_view_ = view_;
    session_state_ = SessionState::kStarting;
    workers_.post_to_all([view = view_](Worker& worker) { worker.set_session(view); });
    co_await workers_.synchronize();
    session_state_ = SessionState::kFollowerAdmitted;
    update_leadership();
}

// The leader starts its side of the session only after this side's workers are ready for its announcements.
Task<> Coordinator::follow_leader(Epoch view) {
    session_view_ = view;
    session_state_ = SessionState::kStarting;
    catalog_.start_following(view);
    workers_.post_to_all([view](Worker& worker) { worker.set_session(view); });
    if (!(co_await catalog_.read()).ok()) co_return end_role();
    co_await workers_.synchronize();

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
        while (peer_state_ && peer_state_->catalog_version > catalog_.get_snapshot()->version) {
            (co_await catalog_.read()).IgnoreError();
        }
        co_await changed_.wait();
    }
}

// The shards and clients of this controller continue after its role, until the election decides.
Task<> Coordinator::keep_role() {
    while (pending_change_ == RoleChange::kNone) co_await changed_.wait();
    if (has_session()) failover_.record_session_end();
    role_tasks_.cancel_all();
    restore_points_.reset();
    markers_.reset();
    leadership_.reset();
    restarts_.record_catalog_progress();
    catalog_.stop();
    session_view_ = {};
    session_state_ = SessionState::kNone;
    workers_.post_to_all([](Worker& worker) { worker.set_session({}); });
    peer_state_.reset();
    peer_.close(make_error(StatusCode::kUnavailable, "the session has ended"));
    peer_requests_.cancel_all();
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
    workers_.post_to_all([view](Worker& worker) { worker.set_view(view); });
}

void Coordinator::enter_standby() {
    if (view_ == Epoch{}) return;
    spdlog::warn("leaving view {}: closing all client connections", view_.get_counter());
    view_ = {};
    change_state([](PeerState& state) { state.role = ControllerRole::kStandby; });
    placement_.clear_assignments();
    if (is_rule_enabled(Rule::kResetClientsWhenDeposed)) {
        are_ports_open_ = false;
        workers_.post_to_all([](Worker& worker) { worker.reset(); });
    } else {
        workers_.post_to_all([](Worker& worker) { worker.get_shards().release_all_without_flush(); });
    }
}

Task<> Coordinator::open_ports() {
    co_await workers_.synchronize();
    if (std::exchange(are_ports_open_, true)) co_return;
    workers_.post_to_all([this](Worker& worker) {
        if (const Status status = worker.open_ports(); !status.ok()) on_fatal_error_(status);
    });
}

Task<> Coordinator::announce_catalog_versions() {
    while (true) {
        while (!catalog_.get_snapshot() || catalog_.get_snapshot()->version == state_.catalog_version) {
            co_await catalog_.get_changed().wait();
        }
        const uint64_t version = catalog_.get_snapshot()->version;
        co_await workers_.synchronize();
        change_state([version](PeerState& state) { state.catalog_version = version; });
    }
}

Task<> Coordinator::run_balancing() {
    const Duration interval = 2 * config_.array.heartbeat_interval;
    while (true) {
        co_await sleep_for(interval);
        if (state_.view == Epoch{}) continue;
        placement_.balance_workers(collector_.get_local_shards(), *catalog_.get_snapshot());
        const std::optional<ControllerReport>& peer_report = collector_.get_peer_report();
        if (peer_report) placement_.follow_peer_homes(peer_report->shards);
        if (!leadership_ || !peer_report) continue;
        std::vector<ShardStatus> shards = collector_.get_local_shards();
        shards.insert(shards.end(), peer_report->shards.begin(), peer_report->shards.end());
        leadership_->balance_controllers(shards);
    }
}

Task<> Coordinator::run_health_checks() {
    while (true) {
        co_await sleep_for(config_.array.heartbeat_interval);
        const DriveSurvey survey = drives_.get_last_survey();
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
        catalog_store_.set_relaying(should_relay && is_rule_enabled(Rule::kRelayCatalogCopy));
        if (state_.view != Epoch{} && survey.catalog_epoch > state_.view) end_role();
        if (assessment.has_peer_yielded && has_session()) end_role();
        if (assessment.must_stand_by) on_view_superseded(view_);
    }
}

ShardStatus Coordinator::get_catalog_progress() const {
    const ShardLog* log = catalog_.get_log();
    if (log == nullptr) return {.shard = kCatalogShard, .problem = catalog_problem_, .outage = catalog_outage_};
    return {.shard = kCatalogShard, .owner = index_, .problem = log->describe_stall(), .outage = log->get_outage()};
}

// The other drive groups can have been reverted too, and have lost unflushed writes, which the bucket cannot show.
void Coordinator::stop_if_logs_are_stale() {
    if (stale_log_problem_.empty()) {
        stale_log_problem_ = restarts_.get_refusal();
        if (stale_log_problem_.empty()) return;
        spdlog::error("serving nothing until this controller is restarted: {}", stale_log_problem_);
        bucket_verifier_.stop_rounds();
    }
    on_view_superseded(view_);
}

void Coordinator::change_state(const std::function<void(PeerState&)>& edit) {
    const PeerState previous = state_;
    edit(state_);
    if (state_ == previous) return;
    if (state_.view != Epoch{}) runtime_.directory->set_last_view(state_.view);
    peer_.send(state_);
    drives_.set_presence(state_.fitness, state_.capabilities, state_.is_active());
    update_leadership();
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
    peer_requests_.cancel_all();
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

void Coordinator::force_takeover(const ForceTakeover& command) {
    peer_.send(command);
    force_local_takeovers(command);
}

void Coordinator::force_local_takeovers(const ForceTakeover& command) {
    // It lasts a while, because the shards of a cold array are assigned only after the catalog is acquired.
    const Instant deadline = runtime_.executor.get_time() + 10 * config_.array.failure_timeout;
    if (command.mode != ForceMode::kAcceptDataLoss) return restarts_.skip_bucket_until(deadline);
    catalog_.start_timeline();
    const ForcedTakeover force{deadline, command.may_drop_later_writes};
    catalog_takeover_.force_attempts(force);
    restarts_.force_until(deadline);
    if (command.accepts_copied_logs) restarts_.accept_copies_until(deadline);
    workers_.post_to_all([force](Worker& worker) { worker.get_shards().force_takeovers(force); });
}

}  // namespace vdarray
