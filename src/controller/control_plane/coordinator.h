// Moves a controller between standby, leading and following, as the failover policy decides.
//
// Invariant: the clients that are connected were accepted under view_, or under earlier views that this controller led
// or followed without a gap. If the other controller started a view without this one, it may have served those clients'
// retries, so their connections and requests are discarded before this controller serves in any later view.
#pragma once

#include "controller/control_plane/control_components.h"
#include "controller/control_plane/failover/failover_monitor.h"
#include "controller/control_plane/leadership.h"
#include "controller/control_plane/restore_point_publisher.h"
#include "replica/replica_service.h"

namespace vdarray {

class Coordinator {
public:
    struct Callbacks {
        std::function<Task<ArrayStatus>()> get_status;
        std::function<void()> cancel_peer_requests;
    };

    Coordinator(const ControlComponents::Options& options, ControlComponents& components, Callbacks callbacks);

    // See ControlPlane.
    void on_session_failure(Epoch view);
    void on_view_superseded(Epoch view);
    void on_peer_disconnect();
    void set_peer_state(std::optional<PeerState> state);
    void record_catalog(const Catalog& catalog);
    Status set_draining(bool is_draining);
    // Returns once every client connection that can still get a reply, on either controller, has applied `version`.
    Task<> wait_until_catalog_is_applied(uint64_t version);

    const PeerState& get_state() const { return state_; }
    const Epoch& get_view() const { return view_; }
    bool has_session() const { return session_state_ == SessionState::kFollowerAdmitted; }
    bool is_balanced() const { return leadership_ && leadership_->is_balanced() && (has_session() || !peer_state_); }
    const FailoverMonitor& get_failover_monitor() const { return failover_; }
    // Null unless this controller leads.
    bool is_publishing_restore_point() const { return restore_points_ && restore_points_->is_publishing(); }
    Leadership* get_leadership() { return leadership_ ? &*leadership_ : nullptr; }
    // Absent unless this controller owns the catalog, or has failed to acquire it.
    std::optional<ShardStatus> find_catalog_status() const;

private:
    enum class RoleChange { kNone, kEndRole, kStandBy };  // Each implies the previous one.
    enum class SessionState { kNone, kStarting, kFollowerAdmitted };

    Task<> run_roles();
    Task<> stand_by_until_restore();
    Task<> run_election_round(Instant start_time);
    Status check_array_id() const;
    Task<> try_to_lead(const DriveSurvey& survey);
    void start_replica_service();
    Task<Result<Catalog>> load_catalog(const Root& root);
    void apply_survey(const DriveSurvey& survey);
    Task<> admit_follower();
    Task<> follow_leader(Epoch view);
    Task<> keep_role();
    void end_role();
    void enter_view(Epoch view);
    void enter_standby();
    Task<> open_ports();
    Task<> announce_catalog_versions();
    bool is_catalog_applied(uint64_t version) const;

    Task<> run_health_checks();
    void stop_if_logs_are_stale();
    ShardStatus get_catalog_progress() const;
    void change_state(const std::function<void(PeerState&)>& edit);
    void update_leadership();

    Runtime runtime_;
    const Config& config_;
    ControllerIndex index_;
    std::function<void(Status)> on_fatal_error_;
    ControlComponents& components_;
    Callbacks callbacks_;

    PeerState state_;
    std::optional<PeerState> peer_state_;  // Absent without a connection.
    Epoch view_;                           // Zero in standby. Unlike state_.view, it outlasts the role.
    Epoch session_view_;                   // Zero unless a session has begun on this side.
    SessionState session_state_ = SessionState::kNone;
    RoleChange pending_change_ = RoleChange::kNone;
    bool are_ports_open_ = false;
    std::string catalog_problem_;
    ShardOutage catalog_outage_;
    std::string stale_log_problem_;  // Once it is set, this process stays in standby.
    Condition changed_;
    Condition states_changed_;  // Of `state_` or `peer_state_`.

    FailoverMonitor failover_;
    std::optional<Leadership> leadership_;
    std::optional<MarkerService> markers_;
    std::optional<RestorePointPublisher> restore_points_;
    std::optional<ReplicaService> replica_;
    std::string upgrade_problem_;  // See watch_unlisted_drive_strips.
    TaskScope role_tasks_;         // Cancelled when the role ends.
    TaskScope tasks_;
};

}  // namespace vdarray
