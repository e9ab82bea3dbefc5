#include "controller/control_plane/fitness_assessor.h"

#include <spdlog/spdlog.h>

#include "bucket/access_monitor.h"
#include "common/mutation.h"

namespace vdarray {
namespace {

constexpr Duration kMaxFailbackDelay = 5min;
// Long enough for the peer to notice that the requests of the shards fail there too.
constexpr Duration kPeerTrialTime = 5s;
// The backoff halves whenever the controller has been fit for this many times its length.
constexpr int kBackoffDecayFactor = 4;

bool has_better_access(Fitness peer, BucketAccess own_access) {
    if (own_access >= BucketAccess::kUntested) return false;
    if (!is_rule_enabled(Rule::kHandOverOnlyIfPeerIsBetter)) return true;
    if (own_access == BucketAccess::kRequestsFail) return peer == Fitness::kFit;
    return peer >= Fitness::kRecovering || (own_access == BucketAccess::kLost && peer == Fitness::kBucketErrors);
}

}  // namespace

void FitnessAssessor::add_observation(const Observation& observation) {
    const bool is_worse = has_better_access(observation.peer_fitness, observation.bucket_access);
    disadvantage_time_ = is_worse ? disadvantage_time_ + interval_ : 0s;
    const bool should_hand_over =
        is_worse && is_rule_enabled(Rule::kHandOverWithoutBucket) &&
        (disadvantage_time_ > AccessMonitor::kMaxDetectionSkew || !is_rule_enabled(Rule::kHandOverOnlyIfPeerIsBetter));
    if (!std::exchange(is_handing_over_, should_hand_over) && should_hand_over) {
        spdlog::warn("handing over all shards, because the other controller has better access to the object store");
        start_failback_delay();
    }
    if (is_handing_over_) is_recovery_unproven_ = observation.bucket_access == BucketAccess::kRequestsFail;
    count_down_failback_delay(observation);
    fitness_ = classify(observation);

    fit_time_ = fitness_ == Fitness::kFit ? fit_time_ + interval_ : 0s;
    if (fit_time_ > kBackoffDecayFactor * full_failback_delay_) {
        full_failback_delay_ /= 2;
        fit_time_ = {};
    }
}

Fitness FitnessAssessor::classify(const Observation& observation) const {
    if (!observation.is_available) return Fitness::kUnavailable;
    if (observation.bucket_access == BucketAccess::kLost) return Fitness::kBucketLost;
    if (observation.bucket_access < BucketAccess::kUntested) return Fitness::kBucketErrors;
    if (observation.bucket_access == BucketAccess::kUntested) return Fitness::kUntested;
    return failback_delay_ > 0s ? Fitness::kRecovering : Fitness::kFit;
}

// A fault that recurs before the failback has moved no shard, and so does not lengthen the backoff.
void FitnessAssessor::start_failback_delay() {
    if (failback_delay_ == 0s)
        full_failback_delay_ = std::clamp(2 * full_failback_delay_, kMinFailbackDelay, kMaxFailbackDelay);
    if (!is_rule_enabled(Rule::kBackOffFailback)) full_failback_delay_ = kMinFailbackDelay;
    failback_delay_ = full_failback_delay_;
}

void FitnessAssessor::count_down_failback_delay(const Observation& observation) {
    if (failback_delay_ == 0s) return;
    if (observation.bucket_access != BucketAccess::kFull) {
        failback_delay_ = full_failback_delay_;
        recovery_time_ = {};
        return;
    }
    recovery_time_ += interval_;
    // If the failures follow the shards to the peer, they would probably return with them.
    const bool has_peer_errors = observation.peer_fitness == Fitness::kBucketErrors;
    if (is_recovery_unproven_ && recovery_time_ < (has_peer_errors ? kMaxFailbackDelay : kPeerTrialTime)) {
        failback_delay_ = full_failback_delay_;
        return;
    }
    failback_delay_ -= std::min(failback_delay_, interval_);
    if (failback_delay_ == 0s)
        spdlog::info("ready to own shards again after {} s without a fault", recovery_time_ / 1s);
}

}  // namespace vdarray
