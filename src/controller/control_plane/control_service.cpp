#include "controller/control_plane/control_service.h"

#include <spdlog/spdlog.h>

#include "controller/control_plane/source_monitor.h"

namespace vdarray {
namespace {

void set_host_names(const Catalog& catalog, ArrayStatus& status) {
    std::map<std::string_view, std::string_view> names_by_nqn;
    for (const auto& [name, host] : catalog.hosts) names_by_nqn[host.nqn] = name;
    for (ControllerStatus& controller : status.controllers) {
        for (HostPath& path : controller.host_paths) {
            path.host_name = names_by_nqn[path.nqn];
            const HostAccess access = catalog.resolve_host_access({.address = path.address, .nqn = path.nqn});
            path.may_have_volumes = access.is_unrestricted || access.host != nullptr;
        }
    }
}

}  // namespace

ControlService::ControlService(const ControlComponents::Options& options)
    : runtime_(options.runtime),
      config_(options.context.config),
      index_(options.context.controller.index),
      on_fatal_error_(options.on_fatal_error),
      components_(options, *this, std::bind_front(&ControlService::apply_catalog, this)),
      coordinator_(options, components_, {[this] { return get_status(); }, [this] { peer_requests_.cancel_all(); }}),
      traffic_({runtime_, options.context, components_.peer, components_.collector, components_.catalog.get_snapshot(),
                coordinator_.get_view()}),
      peer_requests_(runtime_.executor),
      tasks_(runtime_.executor) {
    tasks_.spawn(run_balancing());
    tasks_.spawn(run_fill_measurement());
    tasks_.spawn(watch_source_array(runtime_, components_.catalog, running_source_ids_));
}

Task<> ControlService::run_balancing() {
    const Duration interval = 2 * config_.array.heartbeat_interval;
    while (true) {
        co_await sleep_for(interval);
        if (coordinator_.get_state().view == Epoch{}) continue;
        components_.placement.balance_workers(components_.collector.get_local_shards(),
                                              *components_.catalog.get_snapshot());
        const std::optional<ControllerReport>& peer_report = components_.collector.get_peer_report();
        if (peer_report) components_.placement.follow_peer_homes(peer_report->shards);
        Leadership* leadership = coordinator_.get_leadership();
        // A move would abandon the marker of that restore point.
        if (leadership == nullptr || !peer_report || coordinator_.is_publishing_restore_point()) continue;
        std::vector<ShardStatus> shards = components_.collector.get_local_shards();
        shards.insert(shards.end(), peer_report->shards.begin(), peer_report->shards.end());
        leadership->balance_controllers(shards);
    }
}

void ControlService::force_takeover(const ForceTakeover& command) {
    components_.peer.send(command);
    force_local_takeovers(command);
}

void ControlService::force_local_takeovers(const ForceTakeover& command) {
    // It lasts a while, because the shards of a cold array are assigned only after the catalog is acquired.
    const Instant deadline = runtime_.executor.get_time() + 10 * config_.array.failure_timeout;
    if (command.mode != ForceMode::kAcceptDataLoss) return components_.restarts.skip_bucket_until(deadline);
    components_.catalog.start_timeline();
    may_drop_later_writes_ = command.may_drop_later_writes;
    const ForcedTakeover force{deadline, may_drop_later_writes_};
    components_.catalog_takeover.force_attempts(force);
    components_.restarts.force_until(deadline);
    if (command.accepts_copied_logs) components_.restarts.accept_copies_until(deadline);
    components_.workers.post_to_all([force](Worker& worker) { worker.get_shards().force_takeovers(force); });
}

void ControlService::apply_catalog(const Catalog& catalog) {
    if (const Status status = components_.keys.load_data_keys(catalog); !status.ok()) on_fatal_error_(status);
    components_.drives.set_erasure_required(catalog.encryption.plaintext_stage == PlaintextStage::kInFreeSpace);
    components_.registry.apply_catalog(catalog);
    coordinator_.record_catalog(catalog);
}

void ControlService::on_peer_message(Channel& channel, const Message& message) {
    // A peer in this session has received the command or its report, and must keep its later commits.
    if (coordinator_.has_session() && runtime_.executor.get_time() > components_.restarts.get_force_deadline())
        reported_force_deadline_ = components_.restarts.get_force_deadline();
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

void ControlService::on_drive_message(Channel& channel, const Message& message) {
    if (message.type != AnnounceDrive::kType || channel.get_peer().role != ProcessRole::kDrive) {
        return channel.close(make_error(StatusCode::kInvalidArgument, "unexpected message on the peer port"));
    }
    const std::optional<AnnounceDrive> announcement = channel.parse_body<AnnounceDrive>(message);
    if (!announcement) return;
    const Result<AnnounceDrive::Reply> reply =
        components_.registry.handle_announcement(channel.get_peer(), *announcement);
    if (!reply.ok()) return channel.send_error(message.request_id, reply.status());
    channel.send_reply(message.request_id, *reply);
}

void ControlService::receive_force_takeover(Channel& channel, const Message& message) {
    const std::optional<ForceTakeover> command = channel.parse_body<ForceTakeover>(message);
    if (!command) return;
    if (command->mode != ForceMode::kReportEarlierLoss) return force_local_takeovers(*command);
    // Any new deadline makes each takeover forget its last commit. This one forces nothing further, and keeps the
    // option of a command that is still in force.
    const Instant now = runtime_.executor.get_time();
    const Instant deadline = std::max(now, components_.restarts.get_force_deadline() + 1ns);
    const ForcedTakeover force{deadline, may_drop_later_writes_ && deadline > now};
    components_.workers.post_to_all([force](Worker& worker) { worker.get_shards().force_takeovers(force); });
}

void ControlService::receive_peer_state(Channel& channel, const Message& message) {
    std::optional<PeerState> state = channel.parse_body<PeerState>(message);
    if (state) {
        NodeDirectory& directory = *runtime_.directory;
        NodeIdentity peer = channel.get_peer();
        peer.array_id = state->array_id;
        if (const Status status = directory.check_peer(peer); !status.ok()) {
            coordinator_.set_peer_state(std::nullopt);
            return channel.close(status);
        }
        directory.renew_claim(peer, state->view, runtime_.executor.get_time());
        // A follower has closed the shards of its earlier views, and gets this message before any new one.
        if (state->role == ControllerRole::kFollower &&
            components_.restarts.get_force_deadline() != reported_force_deadline_)
            components_.peer.send(ForceTakeover{ForceMode::kReportEarlierLoss});
    }
    coordinator_.set_peer_state(std::move(state));
}

template <typename Request>
void ControlService::serve_request(Channel& channel, const Message& message) {
    std::optional<Request> request = channel.parse_body<Request>(message);
    if (!request) return;
    peer_requests_.spawn(forward_result(serve(*std::move(request)),
                                        [channel = channel.shared_from_this(), id = message.request_id](auto reply) {
                                            if (!reply.ok()) return channel->send_error(id, reply.status());
                                            channel->send_reply(id, *reply);
                                        }));
}

Status ControlService::check_shard_command(Epoch view, ShardId shard) const {
    const bool is_following =
        !coordinator_.get_state().is_leader() && view == coordinator_.get_state().view && view != Epoch{};
    if (is_following && shard < components_.catalog.get_snapshot()->shard_count) return {};
    return make_error(StatusCode::kUnavailable, "the session has ended");
}

Task<Result<EmptyReply>> ControlService::serve(AcquireShard request) {
    CO_RETURN_IF_ERROR(check_shard_command(request.view, request.shard));
    while (components_.catalog.get_snapshot()->version < request.catalog_version)
        (co_await components_.catalog.read()).IgnoreError();
    components_.placement.acquire_shard(request.shard, request.view, components_.catalog.get_snapshot()->topology);
    co_return EmptyReply{};
}

Task<Result<EmptyReply>> ControlService::serve(ReleaseShard request) {
    CO_RETURN_IF_ERROR(check_shard_command(request.view, request.shard));
    co_await components_.placement.release_shard(request.shard, request.mode);
    co_return EmptyReply{};
}

Task<Result<MarkerRequest::Reply>> ControlService::serve(MarkerRequest request) {
    CO_RETURN_IF_ERROR(check_shard_command(request.id.view, /*shard=*/0));
    const bool is_of_other_replica = request.replica_progress.is_of_other_replica(*runtime_.directory->get_config());
    components_.replica_progress = is_of_other_replica ? ReplicaProgress() : request.replica_progress;
    co_return co_await serve_marker_request(components_.workers, request);
}

Task<Result<ControllerReport>> ControlService::serve(GetReport /*request*/) {
    ControllerReport report = co_await components_.collector.collect_local_report();
    ControllerStatus& controller = report.controller;
    controller.state = coordinator_.get_view() == Epoch{}      ? ControllerState::kStandby
                       : !coordinator_.get_state().is_draining ? ControllerState::kUp
                       : report.shards.empty()                 ? ControllerState::kDrained
                                                               : ControllerState::kDraining;
    controller.bucket_identity = components_.bucket_guard.get_identity();
    controller.key_file = components_.keys.get_file_status();
    controller.is_leader = coordinator_.get_state().is_leader();
    controller.traffic = traffic_.get_status();
    controller.fitness = coordinator_.get_state().fitness;
    controller.reachable_slots = components_.collector.get_reachable_slots();
    controller.late_percentage = coordinator_.get_failover_monitor().get_lateness().late_percentage;
    controller.failback_delay = coordinator_.get_failover_monitor().get_failback_delay();
    controller.object_store = components_.bucket_access.get_status();
    report.is_balanced = coordinator_.is_balanced();
    if (std::optional<ShardStatus> status = coordinator_.find_catalog_status())
        report.shards.push_back(*std::move(status));
    co_return report;
}

Task<> ControlService::run_fill_measurement() {
    while (true) {
        co_await sleep_for(2 * config_.array.heartbeat_interval);
        fill_rates_.record_drives(components_.drives.get_statuses());
    }
}

Task<CatalogSnapshot> ControlService::wait_for_newer_catalog(uint64_t version) {
    if (components_.catalog.get_snapshot()->version <= version) {
        co_await components_.catalog.get_changed().wait_for(config_.array.heartbeat_interval);
    }
    co_return components_.catalog.get_snapshot();
}

Task<uint64_t> ControlService::start_verification(bool is_quick) {
    const VerifyStrips request{runtime_.random.generate_id(), is_quick};
    for (size_t drive = 0; drive < components_.drives.get_drive_group_count() * kDriveGroupSize; ++drive) {
        Channel* channel =
            components_.drives.get_drive_group(drive / kDriveGroupSize).get_channel(drive % kDriveGroupSize);
        if (channel != nullptr) channel->send(request);
    }
    const auto is_starting = [&](const DriveStatus& drive) {
        return drive.is_responding && drive.report.local_disk.verification.id != request.id;
    };
    const Instant deadline = runtime_.executor.get_time() + 3 * config_.array.failure_timeout;
    while (std::ranges::any_of(components_.drives.get_statuses(), is_starting) &&
           runtime_.executor.get_time() < deadline) {
        co_await sleep_for(config_.array.heartbeat_interval);
    }
    co_return request.id;
}

Task<Status> ControlService::rotate_key(bool is_forced) {
    co_return co_await components_.keys.adopt_newest_key(components_.catalog, co_await get_status(), is_forced);
}

Task<ArrayStatus> ControlService::get_status() {
    std::array<std::optional<ControllerReport>, kControllerCount> reports;
    reports[1 - index_] = co_await components_.collector.collect_peer_report();
    reports[index_] = *co_await serve(GetReport{});

    ArrayStatus status{.drives = components_.drives.get_statuses(), .catalog_shard = {kCatalogShard}};
    status.config = runtime_.directory->get_config();
    status.refusals = runtime_.directory->list_refusals(runtime_.executor.get_time());
    // Whichever controller refuses the connection, the one that does not serve is kept out.
    if (const Status refusal = components_.peer.get_refusal(); !refusal.ok() && coordinator_.get_view() != Epoch{}) {
        const NodeConfig& peer = status.config->controllers[1 - index_];
        status.refusals.push_back({peer.name, format_node_address(peer), std::string(get_message(refusal))});
    }
    for (const DriveStatus& drive : status.drives) {
        if (drive.is_responding) std::ranges::copy(drive.report.refusals, std::back_inserter(status.refusals));
    }
    if (const auto peer = components_.drives.get_last_survey().peer) {
        status.controllers[1 - index_].fitness = peer->fitness;
        status.controllers[1 - index_].late_percentage = peer->lateness.late_percentage;
        status.controllers[1 - index_].state =
            peer->is_active && coordinator_.get_view() == Epoch{} ? ControllerState::kUp : ControllerState::kStandby;
    }
    status.catalog = components_.catalog.get_snapshot();
    status.unix_time_ms = runtime_.executor.get_unix_time_ms();
    status.running_source_ids = running_source_ids_;
    status.spares = components_.registry.get_spares().list_spares();
    status.remaining_maintenance_duration = components_.registry.get_spares().get_remaining_maintenance_duration();
    status.shards.resize(components_.catalog.get_snapshot() ? components_.catalog.get_snapshot()->shard_count : 0);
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
    std::optional<ReplicaStatus>& replica = status.catalog_shard.replica;
    // The lag in the last report of a silent leader has grown since.
    const bool is_lag_outdated =
        replica && status.catalog_shard.owner != index_ && components_.collector.is_peer_silent();
    status.controllers[1 - index_].has_replica = components_.collector.does_peer_have_replica();
    const bool is_replica_expected = std::ranges::count(status.controllers, true, &ControllerStatus::has_replica) > 0;
    if (status.catalog && (is_lag_outdated || (!replica && is_replica_expected))) {
        if (!replica) {
            replica.emplace().copy_error =
                status.catalog_shard.owner ? "the leader was started without [replica] in its configuration file" : "";
        }
        const ReplicaProgress& progress = components_.replica_progress;
        replica->point_time_ms = progress.point_time_ms;
        replica->lag = progress.get_lag(runtime_.executor.get_unix_time_ms(), status.catalog->creation_time_ms);
        replica->is_current = false;
    }
    for (ShardStatus& shard : status.shards) {
        const Topology& topology = components_.catalog.get_snapshot()->topology;
        shard.log_drive_group = topology.get_log_drive_group(shard.shard);
        shard.must_move_log = shard.log_drive_group != topology.get_target_drive_group(shard.shard);
        if (shard.owner) continue;
        shard.restore_point_age = components_.collector.estimate_restore_point_age(shard.shard);
        shard.live_member_mask = components_.collector.find_last_members(shard.shard, shard.log_drive_group);
    }
    const std::optional<ControllerPresence> presence = components_.drives.get_last_survey().peer;
    status.has_unknown_attachments = components_.collector.is_peer_silent() && (!presence || presence->is_active);
    fill_rates_.set_rates(status);
    if (components_.catalog.get_snapshot()) set_host_names(*components_.catalog.get_snapshot(), status);
    co_return status;
}

}  // namespace vdarray
