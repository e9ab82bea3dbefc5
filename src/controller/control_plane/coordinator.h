// The control thread of a controller: moves between standby, leading and following.
//
// Invariant: the clients that are connected were accepted under view_, or under earlier views that this controller led
// or followed without a gap. If the other controller started a view without this one, it may have served those clients'
// retries, so their connections and requests are discarded before this controller serves in any later view.
#pragma once

#include "bucket/access_monitor.h"
#include "controller/control_plane/bucket_verifier.h"
#include "controller/control_plane/controller_node.h"
#include "controller/control_plane/drive_registry.h"
#include "controller/control_plane/event_exchange.h"
#include "controller/control_plane/failover/failover_monitor.h"
#include "controller/control_plane/fill_rate_meter.h"
#include "controller/control_plane/key_manager.h"
#include "controller/control_plane/leadership.h"
#include "controller/control_plane/object_store_relay.h"
#include "controller/control_plane/restart_verifier.h"
#include "controller/control_plane/restore_point_publisher.h"
#include "controller/control_plane/speed_monitor.h"
#include "controller/control_plane/status_collector.h"
#include "controller/control_plane/traffic_collector.h"

namespace vdarray {

class Coordinator final : public ControlPlane, PeerLink::Listener {
public:
    Coordinator(const Runtime& runtime, const WorkerContext& context, AccessMonitor& bucket_access,
                BucketGuard& bucket_guard, ObjectStore& unprotected_store, KeyManager& keys,
                std::function<void(Status)> on_fatal_error);

    Task<Result<CatalogSnapshot>> read_catalog() override { return catalog_.read(); }
    Task<Result<CatalogSnapshot>> update_catalog(CatalogUpdate update) override {
        return catalog_.update(std::move(update));
    }
    uint64_t get_allocated_size(ShardId shard, VolumeId volume) const override {
        return collector_.get_volume_usage(shard, volume).block_count * kBlockSize;
    }
    Task<RestartVerdict> check_restart(RestartQuery query) override { return restarts_.check_restart(query); }
    void on_session_failure(Epoch view) override;
    void on_view_superseded(Epoch view) override;

    // See ControllerNode.
    const Runtime& get_runtime() const { return runtime_; }
    EventExchange& get_event_exchange() { return event_exchange_; }
    TrafficCollector& get_traffic() { return traffic_; }
    Task<ArrayStatus> get_status();
    const CatalogSnapshot& get_cached_catalog() const { return catalog_.get_snapshot(); }
    Task<CatalogSnapshot> wait_for_newer_catalog(uint64_t version);
    auto get_snapshot_usage(ShardId shard) const { return workers_.get_snapshot_usage(shard); }
    Task<Result<size_t>> expand_array(std::vector<DriveNodeConfig> drives) {
        return registry_.expand_array(std::move(drives));
    }
    Status set_draining(bool is_draining);
    void force_takeover(const ForceTakeover& command);
    Task<uint64_t> start_verification(bool is_quick);
    Task<Status> rotate_key(bool is_forced);

private:
    enum class RoleChange { kNone, kEndRole, kStandBy };  // Each implies the previous one.
    enum class SessionState { kNone, kStarting, kFollowerAdmitted };

    void on_peer_connect() override { peer_.send(state_); }
    void on_peer_disconnect() override;
    void on_peer_message(Channel& channel, const Message& message) override;
    void on_drive_message(Channel& channel, const Message& message) override;
    void receive_force_takeover(Channel& channel, const Message& message);
    void receive_peer_state(Channel& channel, const Message& message);
    template <typename Request>
    void serve_request(Channel& channel, const Message& message);
    Task<Result<ControllerReport>> serve(GetReport request);
    Task<Result<EmptyReply>> serve(AcquireShard request);
    Task<Result<EmptyReply>> serve(ReleaseShard request);
    Task<Result<MarkerRequest::Reply>> serve(MarkerRequest request);
    auto serve(RelayObjectRequest request) { return catalog_store_.serve(std::move(request)); }
    auto serve(GetLogProgress request) { return restarts_.serve(request); }
    auto serve(GetPendingEvents request) { return event_exchange_.serve(request); }
    auto serve(GetVolumeReport request) { return traffic_.serve(request); }
    auto serve(GetTrafficHistory request) { return traffic_.serve(request); }
    auto serve(auto catalog_request) { return catalog_.serve(std::move(catalog_request)); }
    Status check_shard_command(Epoch view, ShardId shard) const;

    Task<> run_roles();
    Task<> stand_by_until_restore();
    Task<> run_election_round(Instant start_time);
    Status check_array_id() const;
    Task<> try_to_lead(const DriveSurvey& survey);
    Task<Result<Catalog>> load_catalog(const Root& root);
    void apply_catalog(const Catalog& catalog);
    void apply_survey(const DriveSurvey& survey);
    Task<> admit_follower();
    Task<> follow_leader(Epoch view);
    Task<> keep_role();
    void end_role();
    void enter_view(Epoch view);
    void enter_standby();
    Task<> open_ports();
    Task<> announce_catalog_versions();
    void force_local_takeovers(const ForceTakeover& command);

    Task<> run_fill_measurement();
    Task<> run_balancing();
    Task<> run_health_checks();
    void stop_if_logs_are_stale();
    ShardStatus get_catalog_progress() const;
    bool has_session() const { return session_state_ == SessionState::kFollowerAdmitted; }
    void change_state(const std::function<void(PeerState&)>& edit);
    void update_leadership();

    BucketGuard& bucket_guard_;
    Runtime runtime_;  // Protected by `bucket_guard_`.
    const Config& config_;
    ControllerIndex index_;
    std::function<void(Status)> on_fatal_error_;
    AccessMonitor& bucket_access_;
    KeyManager& keys_;
    WorkerPool workers_;
    ShardPlacement placement_;
    DriveWatcher drives_;
    PeerLink peer_;
    ObjectStoreRelay catalog_store_;
    Takeover catalog_takeover_;
    CatalogService catalog_;
    DriveRegistry registry_;
    LogMover log_mover_;
    StatusCollector collector_;
    FillRateMeter fill_rates_{runtime_.executor};
    ForkDetector fork_detector_;
    BucketVerifier bucket_verifier_;
    RestartVerifier restarts_;

    PeerState state_;
    std::optional<PeerState> peer_state_;  // Absent without a connection.
    Epoch view_;                           // Zero in standby. Unlike state_.view, it outlasts the role.
    Epoch session_view_;                   // Zero unless a session has begun on this side.
    SessionState session_state_ = SessionState::kNone;
    RoleChange pending_change_ = RoleChange::kNone;
    Instant reported_force_deadline_;  // Of the last forced takeover that the peer knows of.
    bool are_ports_open_ = false;
    std::vector<ArrayId> running_source_ids_;
    std::string catalog_problem_;
    ShardOutage catalog_outage_;
    std::string stale_log_problem_;  // Once it is set, this process stays in standby.
    Condition changed_;

    FailoverMonitor failover_;
    TrafficCollector traffic_;
    EventExchange event_exchange_{peer_};
    std::optional<Leadership> leadership_;
    std::optional<MarkerService> markers_;
    std::optional<RestorePointPublisher> restore_points_;
    TaskScope role_tasks_;  // Cancelled when the role ends.
    TaskScope peer_requests_;
    TaskScope tasks_;
};

}  // namespace vdarray
