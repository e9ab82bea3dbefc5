// The coordinator's answers to the other controller and to the administrator.
#include <spdlog/spdlog.h>

#include "controller/control_plane/coordinator.h"

namespace vdarray {
namespace {

void set_host_names(const Catalog& catalog, ArrayStatus& status) {
    std::map<std::string_view, std::string_view> names_by_nqn;
    for (const auto& [name, host] : catalog.hosts) names_by_nqn[host.nqn] = name;
    for (ControllerStatus& controller : status.controllers) {
        for (HostPath& path : controller.host_paths) path.host_name = names_by_nqn[path.nqn];
    }
}

}  // namespace

void Coordinator::on_peer_message(Channel& channel, const Message& message) {
    // A peer in this session has received the command or its report, and must keep its later commits.
    if (session_state_ == SessionState::kFollowerAdmitted &&
        runtime_.executor.get_time() > restarts_.get_force_deadline())
        reported_force_deadline_ = restarts_.get_force_deadline();
    switch (message.type) {
        case MessageType::kPeerState:
            return receive_peer_state(channel, message);
        case MessageType::kGetReport:
            return serve_request<GetReport>(channel, message);
        case MessageType::kReadCatalog:
            return serve_request<ReadCatalog>(channel, message);
        case MessageType::kReplaceCatalog:
            return serve_request<ReplaceCatalog>(channel, message);
        case MessageType::kAcquireShard:
            return serve_request<AcquireShard>(channel, message);
        case MessageType::kReleaseShard:
            return serve_request<ReleaseShard>(channel, message);
        case MessageType::kMarkerRequest:
            return serve_request<MarkerRequest>(channel, message);
        case MessageType::kRelayObjectRequest:
            return serve_request<RelayObjectRequest>(channel, message);
        case MessageType::kGetLogProgress:
            return serve_request<GetLogProgress>(channel, message);
        case MessageType::kGetPendingEvents:
            return serve_request<GetPendingEvents>(channel, message);
        case MessageType::kGetVolumeReport:
            return serve_request<GetVolumeReport>(channel, message);
        case MessageType::kGetTrafficHistory:
            return serve_request<GetTrafficHistory>(channel, message);
        case MessageType::kForceTakeover:
            return receive_force_takeover(channel, message);
        default:
            channel.close(make_error(StatusCode::kInvalidArgument, "unexpected message from the other controller"));
    }
}

void Coordinator::on_drive_message(Channel& channel, const Message& message) {
    if (message.type != AnnounceDrive::kType || channel.get_peer().role != ProcessRole::kDrive) {
        return channel.close(make_error(StatusCode::kInvalidArgument, "unexpected message on the peer port"));
    }
    const std::optional<AnnounceDrive> announcement = channel.parse_body<AnnounceDrive>(message);
    if (!announcement) return;
    const Result<AnnounceDrive::Reply> reply = registry_.handle_announcement(channel.get_peer(), *announcement);
    if (!reply.ok()) return channel.send_error(message.request_id, reply.status());
    channel.send_reply(message.request_id, *reply);
}

void Coordinator::receive_force_takeover(Channel& channel, const Message& message) {
    const std::optional<ForceTakeover> command = channel.parse_body<ForceTakeover>(message);
    if (!command) return;
    if (command->mode != ForceMode::kReportEarlierLoss) return force_local_takeovers(*command);
    // Any new deadline makes each takeover forget its last commit. This one forces nothing further.
    const Instant deadline = std::max(runtime_.executor.get_time(), restarts_.get_force_deadline() + 1ns);
    workers_.post_to_all([deadline](Worker& worker) { worker.get_shards().force_takeovers({deadline}); });
}

void Coordinator::receive_peer_state(Channel& channel, const Message& message) {
    peer_state_ = channel.parse_body<PeerState>(message);
    if (peer_state_) {
        NodeDirectory& directory = *runtime_.directory;
        NodeIdentity peer = channel.get_peer();
        peer.array_id = peer_state_->array_id;
        if (const Status status = directory.check_peer(peer); !status.ok()) {
            peer_state_.reset();
            return channel.close(status);
        }
        directory.renew_claim(peer, peer_state_->view, runtime_.executor.get_time());
        // A follower has closed the shards of its earlier views, and gets this message before any new one.
        if (peer_state_->role == ControllerRole::kFollower &&
            restarts_.get_force_deadline() != reported_force_deadline_)
            peer_.send(ForceTakeover{ForceMode::kReportEarlierLoss});
    }
    update_leadership();
    changed_.notify_all();
}

template <typename Request>
void Coordinator::serve_request(Channel& channel, const Message& message) {
    std::optional<Request> request = channel.parse_body<Request>(message);
    if (!request) return;
    peer_requests_.spawn(forward_result(serve(*std::move(request)),
                                        [channel = channel.shared_from_this(), id = message.request_id](auto reply) {
                                            if (!reply.ok()) return channel->send_error(id, reply.status());
                                            channel->send_reply(id, *reply);
                                        }));
}

Status Coordinator::check_shard_command(Epoch view, ShardId shard) const {
    const bool is_following = !state_.is_leader() && view == state_.view && view != Epoch{};
    if (is_following && shard < catalog_.get_snapshot()->shard_count) return {};
    return make_error(StatusCode::kUnavailable, "the session has ended");
}

Task<Result<EmptyReply>> Coordinator::serve(AcquireShard request) {
    CO_RETURN_IF_ERROR(check_shard_command(request.view, request.shard));
    while (catalog_.get_snapshot()->version < request.catalog_version) (co_await catalog_.read()).IgnoreError();
    placement_.acquire_shard(request.shard, request.view, catalog_.get_snapshot()->topology);
    co_return EmptyReply{};
}

Task<Result<EmptyReply>> Coordinator::serve(ReleaseShard request) {
    CO_RETURN_IF_ERROR(check_shard_command(request.view, request.shard));
    co_await placement_.release_shard(request.shard, request.mode);
    co_return EmptyReply{};
}

Task<Result<MarkerRequest::Reply>> Coordinator::serve(MarkerRequest request) {
    CO_RETURN_IF_ERROR(check_shard_command(request.id.view, /*shard=*/0));
    co_return co_await serve_marker_request(workers_, request);
}

Task<Result<ControllerReport>> Coordinator::serve(GetReport /*request*/) {
    ControllerReport report = co_await collector_.collect_local_report();
    ControllerStatus& controller = report.controller;
    controller.state = view_ == Epoch{}        ? ControllerState::kStandby
                       : !state_.is_draining   ? ControllerState::kUp
                       : report.shards.empty() ? ControllerState::kDrained
                                               : ControllerState::kDraining;
    controller.bucket_identity = bucket_guard_.get_identity();
    controller.key_file = keys_.get_file_status();
    controller.is_leader = state_.is_leader();
    controller.traffic = traffic_.get_status();
    controller.fitness = state_.fitness;
    controller.reachable_slots = collector_.get_reachable_slots();
    controller.late_percentage = failover_.get_lateness().late_percentage;
    controller.failback_delay = failover_.get_failback_delay();
    controller.object_store = bucket_access_.get_status();
    report.is_balanced = leadership_ && leadership_->is_balanced() &&
                         (session_state_ == SessionState::kFollowerAdmitted || !peer_state_);
    if (!stale_log_problem_.empty()) {
        report.shards.push_back(
            {.shard = kCatalogShard, .problem = stale_log_problem_, .outage = {OutageCause::kStaleLogs}});
    } else if (const ShardLog* log = catalog_.get_log()) {
        report.shards.push_back({kCatalogShard, index_, view_, log->get_live_members(), log->describe_stall()});
        report.shards.back().restore_point_age = log->get_restore_point_age();
        report.shards.back().redundancy.is_root_copy_absent =
            log->is_root_copy_absent() || !restore_points_ || restore_points_->is_manifest_absent();
        if (restore_points_) report.shards.back().foreign_restore_points = restore_points_->get_foreign_keys();
        report.shards.back().redundancy.is_root_copy_superseded = log->is_root_copy_superseded();
        if (restore_points_ && !restore_points_->is_verification_pending())
            report.shards.back().redundancy.checked_verification_ids = log->list_checked_verifications();
        report.shards.back().outage = log->get_outage();
        report.shards.back().vacated_slot_mask = log->get_vacated_slots();
        report.shards.back().origin_id = log->get_root().lineage.origin_id;
    } else if (!catalog_problem_.empty()) {
        report.shards.push_back({.shard = kCatalogShard, .problem = catalog_problem_, .outage = catalog_outage_});
    } else if (const auto failure = catalog_takeover_.find_repeated_failure()) {
        // Controllers that alternate as candidates clear catalog_problem_ during each other's attempts.
        report.shards.push_back({.shard = kCatalogShard, .problem = failure->problem, .outage = failure->outage});
    }
    co_return report;
}

Task<> Coordinator::run_fill_measurement() {
    while (true) {
        co_await sleep_for(2 * config_.array.heartbeat_interval);
        fill_rates_.record_drives(drives_.get_statuses());
    }
}

Task<CatalogSnapshot> Coordinator::wait_for_newer_catalog(uint64_t version) {
    if (catalog_.get_snapshot()->version <= version) {
        co_await catalog_.get_changed().wait_for(config_.array.heartbeat_interval);
    }
    co_return catalog_.get_snapshot();
}

Task<uint64_t> Coordinator::start_verification(bool is_quick) {
    const VerifyStrips request{runtime_.random.generate_id(), is_quick};
    for (size_t drive = 0; drive < drives_.get_drive_group_count() * kDriveGroupSize; ++drive) {
        Channel* channel = drives_.get_drive_group(drive / kDriveGroupSize).get_channel(drive % kDriveGroupSize);
        if (channel != nullptr) channel->send(request);
    }
    const auto is_starting = [&](const DriveStatus& drive) {
        return drive.is_responding && drive.report.local_disk.verification.id != request.id;
    };
    const Instant deadline = runtime_.executor.get_time() + 3 * config_.array.failure_timeout;
    while (std::ranges::any_of(drives_.get_statuses(), is_starting) && runtime_.executor.get_time() < deadline) {
        co_await sleep_for(config_.array.heartbeat_interval);
    }
    co_return request.id;
}

Task<Status> Coordinator::rotate_key(bool is_forced) {
    co_return co_await keys_.adopt_newest_key(catalog_, co_await get_status(), is_forced);
}

Task<ArrayStatus> Coordinator::get_status() {
    std::array<std::optional<ControllerReport>, kControllerCount> reports;
    reports[1 - index_] = co_await collector_.collect_peer_report();
    reports[index_] = *co_await serve(GetReport{});

    ArrayStatus status{.drives = drives_.get_statuses(), .catalog_shard = {kCatalogShard}};
    status.config = runtime_.directory->get_config();
    status.refusals = runtime_.directory->list_refusals(runtime_.executor.get_time());
    // Whichever controller refuses the connection, the one that does not serve is kept out.
    if (const Status refusal = peer_.get_refusal(); !refusal.ok() && view_ != Epoch{}) {
        const NodeConfig& peer = status.config->controllers[1 - index_];
        status.refusals.push_back({peer.name, format_node_address(peer), std::string(get_message(refusal))});
    }
    for (const DriveStatus& drive : status.drives) {
        if (drive.is_responding) std::ranges::copy(drive.report.refusals, std::back_inserter(status.refusals));
    }
    if (const auto peer = drives_.get_last_survey().peer) {
        status.controllers[1 - index_].fitness = peer->fitness;
        status.controllers[1 - index_].late_percentage = peer->lateness.late_percentage;
        status.controllers[1 - index_].state =
            peer->is_active && view_ == Epoch{} ? ControllerState::kUp : ControllerState::kStandby;
    }
    status.catalog = catalog_.get_snapshot();
    status.running_source_ids = running_source_ids_;
    status.spares = registry_.get_spares().list_spares();
    status.remaining_maintenance_duration = registry_.get_spares().get_remaining_maintenance_duration();
    status.shards.resize(catalog_.get_snapshot() ? catalog_.get_snapshot()->shard_count : 0);
    for (size_t shard = 0; shard < status.shards.size(); ++shard) status.shards[shard].shard = shard;
    for (size_t index = 0; index < kControllerCount; ++index) {
        if (!reports[index]) continue;
        status.controllers[index] = reports[index]->controller;
        status.is_balanced |= reports[index]->is_balanced;
        for (const ShardStatus& shard : reports[index]->shards) {
            if (shard.shard != kCatalogShard && shard.shard >= status.shards.size()) continue;
            ShardStatus& merged = shard.shard == kCatalogShard ? status.catalog_shard : status.shards[shard.shard];
            if (shard.epoch > merged.epoch || (!merged.owner && merged.problem.empty())) merged = shard;
        }
    }
    for (ShardStatus& shard : status.shards) {
        const Topology& topology = catalog_.get_snapshot()->topology;
        shard.log_drive_group = topology.get_log_drive_group(shard.shard);
        shard.must_move_log = shard.log_drive_group != topology.get_target_drive_group(shard.shard);
        if (shard.owner) continue;
        shard.restore_point_age = collector_.estimate_restore_point_age(shard.shard);
        shard.live_member_mask = collector_.find_last_members(shard.shard, shard.log_drive_group);
    }
    const std::optional<ControllerPresence> presence = drives_.get_last_survey().peer;
    status.has_unknown_attachments = collector_.is_peer_silent() && (!presence || presence->is_active);
    fill_rates_.set_rates(status);
    if (catalog_.get_snapshot()) set_host_names(*catalog_.get_snapshot(), status);
    co_return status;
}

}  // namespace vdarray
