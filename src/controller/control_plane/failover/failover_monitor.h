// Gathers the input of the failover policy from this controller's components and from its peer.
#pragma once

#include "bucket/access_monitor.h"
#include "controller/control_plane/failover/decision_filter.h"
#include "controller/control_plane/failover/log_assessor.h"
#include "controller/control_plane/speed_monitor.h"

namespace vdarray {

class FailoverMonitor {
public:
    // The references outlive the monitor.
    struct Options {
        Executor& executor;
        const WorkerContext& context;
        const WorkerPool& workers;
        DriveWatcher& drives;
        const StatusCollector& collector;
        AccessMonitor& bucket_access;
        const CatalogSnapshot& catalog;
        const PeerState& state;                      // As last published.
        const std::optional<PeerState>& peer_state;  // Absent without a connection.
    };
    // What only the Coordinator knows.
    struct RoleStatus {
        bool has_view = false;
        bool has_session = false;
        bool has_refused_logs = false;
        ShardStatus catalog_shard;
    };
    struct Assessment {
        ControllerCapabilities capabilities;  // To be published.
        bool must_stand_by = false;
        bool has_peer_yielded = false;  // Since the previous assessment, because it is slow.
    };

    explicit FailoverMonitor(const Options& options);

    // Call once per array.heartbeat_interval.
    Assessment assess_controller(const RoleStatus& role);
    // From the published states, and the peer's connection if there is one. Lists no shards.
    FailoverInput make_input(bool has_session) const;
    // For an election. Uses only `survey`, because the last message on the peer's connection can be old.
    ControllerIndex choose_leader(const DriveSurvey& survey) const;
    bool can_follow_peer() const;
    void record_session_end() { filter_.record_session_end(); }

    Lateness get_lateness() const { return speed_.get_lateness(); }
    Duration get_failback_delay() const { return filter_.get_failback_delay(); }

private:
    FailoverInput make_input_from_survey(const DriveSurvey& survey) const;
    ControllerCapabilities measure_capabilities(const RoleStatus& role, const DriveSurvey& survey);
    void assess_host_paths(const RoleStatus& role, const DriveSurvey& survey, ControllerCapabilities& capabilities);

    Options options_;
    const ControllerIndex index_;
    SpeedMonitor speed_;
    LogAssessor logs_;
    DecisionFilter filter_;
    std::string verified_peer_host_;  // That of the configuration file, until clients reach the peer at another one.
    Instant assessment_time_;
    bool was_peer_yielding_ = false;  // The drives still say so just after a recovered peer has joined.
};

}  // namespace vdarray
