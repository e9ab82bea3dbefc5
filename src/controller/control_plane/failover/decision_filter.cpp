#include "controller/control_plane/failover/decision_filter.h"

#include <spdlog/spdlog.h>

#include "bucket/access_monitor.h"
#include "common/mutation.h"

namespace vdarray {
namespace {

// Long enough for the peer to notice that the requests of the shards fail there too.
constexpr Duration kPeerTrialTime = 5s;

}  // namespace

bool DecisionFilter::add_observation(FailoverInput input, const SpeedObservation& speed, bool has_view) {
    has_view_ = has_view;
    peer_link_.add_sample({.has_recovered = true}, interval_);
    if (can_rejoin()) stable_link_time_ += interval_;
    apply_results(input);
    const FailoverDecision decision = decide_failover(input);
    const bool was_recovering = get_failback_delay() > 0s;
    filter_hand_over(input, decision);
    filter_slowness(input, decision, speed);
    if (was_recovering && get_failback_delay() == 0s) spdlog::info("ready to own shards again");
    pins_.resize(input.controllers[controller_].is_leader ? decision.pinned_owners.size() : 0);
    for (size_t group = 0; group < pins_.size(); ++group) filter_pinned_owner(input, decision, group);

    apply_results(input);
    const bool must_stand_by = has_view && decide_failover(input).controllers[controller_].must_stand_by;
    // Drives have been silent for array.failure_timeout before this starts. It only has to last until the peer has
    // noticed a failure of the same drives. Slowness is confirmed already.
    return standby_.add_sample({.has_fault = must_stand_by,
                                .confirmation_time = slowness_.is_active() ? 0s : failure_timeout_ / 2 + interval_,
                                .has_recovered = !must_stand_by},
                               interval_);
}

void DecisionFilter::apply_results(FailoverInput& input) const {
    ControllerCapabilities& own = input.controllers[controller_].capabilities;
    own.is_handing_over = is_handing_over_;
    own.is_slow = slowness_.is_active();
    own.is_recovering = hand_over_.is_active();
    own.has_yielded = standby_.is_active() && (!has_view_ || standby_.get_fault_time() > 0s);
    input.pinned_owners.clear();
    for (const Pin& pin : pins_) input.pinned_owners.push_back(pin.owner);
}

Duration DecisionFilter::get_failback_delay() const {
    return std::max(hand_over_.get_remaining_delay(), slowness_.get_remaining_delay());
}

void DecisionFilter::filter_hand_over(const FailoverInput& input, const FailoverDecision& decision) {
    const BucketAccess access = input.controllers[controller_].capabilities.bucket_access;
    // If the failures follow the shards to the peer, they would probably return with them.
    const bool has_peer_errors =
        classify_fitness(input.controllers[1 - controller_].capabilities) == Fitness::kBucketErrors;
    const Duration trial_time = has_peer_errors ? Hysteresis::kMaxFailbackDelay : kPeerTrialTime;
    // The confirmation rules out a fault of the bucket itself.
    const bool is_confirmed = hand_over_.add_sample(
        {.has_fault =
             decision.controllers[controller_].should_hand_over && is_rule_enabled(Rule::kHandOverWithoutBucket),
         .confirmation_time =
             is_rule_enabled(Rule::kHandOverOnlyIfPeerIsBetter) ? AccessMonitor::kMaxDetectionSkew + interval_ : 0s,
         .has_recovered = access == BucketAccess::kFull,
         .trial_time = is_recovery_unproven_ ? trial_time : 0s},
        interval_);
    if (!std::exchange(is_handing_over_, is_confirmed) && is_confirmed)
        spdlog::warn("handing over all shards, because the other controller has better access to the object store");
    if (is_confirmed) is_recovery_unproven_ = access == BucketAccess::kRequestsFail;
}

void DecisionFilter::filter_slowness(const FailoverInput& input, const FailoverDecision& decision,
                                     const SpeedObservation& speed) {
    const bool is_replaceable = decision.controllers[controller_].is_replaceable;
    irreplaceable_time_ = is_replaceable ? 0s : irreplaceable_time_ + interval_;
    // A saturated link can hide the peer for a moment, so its absence must last.
    const ControllerCapabilities& peer = input.controllers[1 - controller_].capabilities;
    if (irreplaceable_time_ > AccessMonitor::kMaxDetectionSkew ||
        (peer.is_running && !is_eligible(classify_fitness(peer))))
        slowness_.skip_failback_delay();
    Hysteresis::Sample sample = speed_comparison_.add_observation(speed, slowness_.get_fault_time());
    sample.has_fault &= is_replaceable && is_rule_enabled(Rule::kYieldWhenSlow);
    if (slowness_.is_active() || classify_fitness(input.controllers[controller_].capabilities) == Fitness::kUnavailable)
        sample.confirmation_time = Duration::max();
    if (!slowness_.add_sample(sample, interval_)) return;
    spdlog::warn("yielding, because the network or the CPUs delay this controller {}% of the time, and its peer {}%",
                 speed.lateness.late_percentage, speed.peer_lateness.late_percentage);
}

void DecisionFilter::filter_pinned_owner(const FailoverInput& input, const FailoverDecision& decision,
                                         size_t drive_group) {
    Pin& pin = pins_[drive_group];
    const ControllerIndex owner_index = pin.owner.value_or(0);
    const LogCapability& owner = input.controllers[owner_index].capabilities.drive_groups[drive_group];
    const LogCapability& other = input.controllers[1 - owner_index].capabilities.drive_groups[drive_group];
    const std::optional<ControllerIndex> choice = decision.pinned_owners[drive_group];
    // The controllers notice a failure or a return of the same drives at different times. If they reach the same
    // drives, a move is only a trial.
    const bool has_same_drives = owner.usable_slots == other.usable_slots;
    if (std::exchange(pin.had_same_drives, has_same_drives) != has_same_drives) pin.hysteresis.restart_confirmation();
    const Hysteresis::Sample sample{
        .has_fault = choice != pin.owner,
        .confirmation_time = (has_same_drives ? 3 : 1) * failure_timeout_,
        .has_recovered = std::max(owner.progress, other.progress) == LogProgressState::kNormal &&
                         (owner.usable_slots & ~other.usable_slots) == 0};
    if (pin.hysteresis.add_sample(sample, interval_) && choice) {
        spdlog::warn("drive group {} is stalled: moving its shards to controller index {}", drive_group, *choice);
        pin.owner = choice;
        pin.hysteresis.restart_confirmation();
    }
    if (!pin.hysteresis.is_active()) pin.owner.reset();
}

void DecisionFilter::record_session_end() {
    peer_link_.add_sample({.has_fault = std::exchange(stable_link_time_, 0s) < Hysteresis::kMinDecayTime}, 0s);
}

void DecisionFilter::forget_session_ends() {
    peer_link_ = {};
    stable_link_time_ = Hysteresis::kMinDecayTime;
}

}  // namespace vdarray
