// Passes each result of decide_failover through a Hysteresis, for one controller. Has no clock and does no I/O.
#pragma once

#include "controller/control_plane/failover/policy.h"
#include "controller/control_plane/failover/speed_comparison.h"

namespace vdarray {

class DecisionFilter {
public:
    DecisionFilter(const Config::Array& timing, ControllerIndex controller)
        : interval_(timing.heartbeat_interval),
          failure_timeout_(timing.failure_timeout),
          controller_(controller),
          speed_comparison_(timing) {}

    // Call once per array.heartbeat_interval. `has_view` is false in standby. Returns true if the controller must enter
    // standby now.
    bool add_observation(FailoverInput input, const SpeedObservation& speed, bool has_view);
    // Sets the members of `input` that are earlier results: the pinned owners, and the flags of this controller.
    void apply_results(FailoverInput& input) const;
    // The time without a fault that must still pass before this controller gets shards again.
    Duration get_failback_delay() const;

    // A session that ends soon after the previous one counts as a fault of the link between the controllers.
    void record_session_end();
    // A fault of a controller explains the end of the last sessions.
    void forget_session_ends();
    bool can_rejoin() const { return !peer_link_.is_active(); }

private:
    struct Pin {
        Hysteresis hysteresis;
        std::optional<ControllerIndex> owner;
        bool had_same_drives = false;
    };

    void filter_hand_over(const FailoverInput& input, const FailoverDecision& decision);
    void filter_slowness(const FailoverInput& input, const FailoverDecision& decision, const SpeedObservation& speed);
    void filter_pinned_owner(const FailoverInput& input, const FailoverDecision& decision, size_t drive_group);

    const Duration interval_;
    const Duration failure_timeout_;
    const ControllerIndex controller_;
    SpeedComparison speed_comparison_;
    Hysteresis hand_over_;
    Hysteresis slowness_;
    Hysteresis standby_;
    Hysteresis peer_link_;
    std::vector<Pin> pins_;  // By drive group.
    bool has_view_ = false;
    bool is_handing_over_ = false;
    // The last hand-over was for failures that probes do not reproduce, so their end cannot be observed.
    bool is_recovery_unproven_ = false;
    Duration irreplaceable_time_{};
    Duration stable_link_time_ = Hysteresis::kMinDecayTime;
};

}  // namespace vdarray
