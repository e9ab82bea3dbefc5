#include "controller/control_plane/fitness_assessor.h"

#include <spdlog/spdlog.h>

#include "bucket/access_monitor.h"
#include "common/mutation.h"
#include "controller/control_plane/failback_delay.h"

namespace vdarray {
namespace {

// Long enough for the peer to notice that the requests of the shards fail there too.
constexpr Duration kPeerTrialTime = 5s;

// A controller is slow if it is late this often while its peer is hardly ever.
constexpr uint8_t kSlowPercentage = 60;
constexpr uint8_t kPunctualPercentage = 15;
constexpr int kMinCpuWaitRatio = 6;
constexpr int kMinSlowObservationCount = 4;  // The peer's figures take up to three heartbeats to arrive.
constexpr int kMaxSlowObservationCount = 12;
constexpr uint8_t kRecoveredPercentage = 30;  // Load tests can make a controller late.

bool has_better_access(Fitness peer, BucketAccess own_access) {
    if (own_access >= BucketAccess::kUntested) return false;
    if (!is_rule_enabled(Rule::kHandOverOnlyIfPeerIsBetter)) return true;
    if (own_access == BucketAccess::kRequestsFail) return peer == Fitness::kFit;
    return peer >= Fitness::kRecovering || (own_access == BucketAccess::kLost && peer == Fitness::kBucketErrors);
}

}  // namespace

void FitnessAssessor::add_observation(const Observation& observation) {
    // A drive group that is down makes both controllers unavailable, and the others' shards still need the bucket.
    const Fitness peer_fitness = observation.is_available
                                     ? observation.peer_fitness
                                     : std::max(observation.peer_fitness, observation.peer_partial_fitness);
    const bool is_worse = has_better_access(peer_fitness, observation.bucket_access);
    disadvantage_time_ = is_worse ? disadvantage_time_ + interval_ : 0s;
    const bool should_hand_over =
        is_worse && is_rule_enabled(Rule::kHandOverWithoutBucket) &&
        (disadvantage_time_ > AccessMonitor::kMaxDetectionSkew || !is_rule_enabled(Rule::kHandOverOnlyIfPeerIsBetter));
    if (!std::exchange(is_handing_over_, should_hand_over) && should_hand_over) {
        spdlog::warn("handing over all shards, because the other controller has better access to the object store");
        start_failback_delay();
    }
    if (is_handing_over_) is_recovery_unproven_ = observation.bucket_access == BucketAccess::kRequestsFail;
    assess_speed(observation);
    count_down_failback_delay(observation);
    fitness_ = observation.is_available ? classify(observation) : Fitness::kUnavailable;
    partial_fitness_ = observation.is_partly_available ? classify(observation) : fitness_;

    fit_time_ = fitness_ == Fitness::kFit ? fit_time_ + interval_ : 0s;
    if (fit_time_ > kBackoffDecayFactor * full_failback_delay_) {
        full_failback_delay_ /= 2;
        fit_time_ = {};
    }
}

bool FitnessAssessor::is_slower_than_peer(const Observation& observation) const {
    const Lateness& own = observation.lateness;
    if (own.late_percentage < kSlowPercentage) return false;
    if (!is_rule_enabled(Rule::kSlowOnlyRelativeToPeer)) return true;
    // On shared CPUs an idle peer is rarely late, but it too waits for each wake-up.
    const bool is_cpu_shortage_shared =
        own.cpu_wait_percentage > kPunctualPercentage &&
        own.cpu_wait_percentage < kMinCpuWaitRatio * observation.peer_lateness.cpu_wait_percentage;
    return !is_cpu_shortage_shared && std::ranges::max(peer_late_percentages_) <= kPunctualPercentage;
}

void FitnessAssessor::assess_speed(const Observation& observation) {
    peer_late_percentages_.push_back(observation.peer_lateness.late_percentage);
    peer_late_percentages_.pop_front();
    if (failback_delay_ == 0s || !is_eligible(observation.peer_fitness)) is_slow_ = false;
    // Slow service is better than service that cannot flush, free space, or verify restarted drives.
    const bool can_peer_serve =
        is_eligible(observation.peer_fitness) &&
        (observation.peer_fitness != Fitness::kBucketLost || observation.bucket_access == BucketAccess::kLost) &&
        (observation.peer_fitness != Fitness::kBucketErrors || observation.bucket_access != BucketAccess::kFull);
    peer_disadvantage_time_ = can_peer_serve ? 0s : peer_disadvantage_time_ + interval_;
    if (peer_disadvantage_time_ > AccessMonitor::kMaxDetectionSkew) is_slow_ = false;
    slow_observation_count_ = can_peer_serve && is_slower_than_peer(observation) ? slow_observation_count_ + 1 : 0;
    // Over slow links, a peer's small figure can be an outdated one from the start of the same fault.
    // Pauses delay no later report, and their lateness decays too soon for the longer comparison.
    const bool may_have_slow_links = observation.lateness.cpu_wait_percentage < kSlowPercentage;
    const bool may_be_outdated =
        std::ranges::max(peer_late_percentages_) > 0 ||
        (may_have_slow_links && observation.peer_lateness.observed_peer_percentage <= kPunctualPercentage);
    const int required_count =
        may_be_outdated || observation.may_be_catching_up ? kMaxSlowObservationCount : kMinSlowObservationCount;
    if (is_slow_ || slow_observation_count_ < required_count || !observation.is_available) return;
    // The longer comparison can outlast the fault.
    if (slow_observation_count_ > kMinSlowObservationCount && !observation.was_recently_late) return;
    if (!is_rule_enabled(Rule::kYieldWhenSlow)) return;
    spdlog::warn("yielding, because the network or the CPUs delay this controller {}% of the time, and its peer {}%",
                 observation.lateness.late_percentage, observation.peer_lateness.late_percentage);
    // Unlike a hand-over, this interrupts clients even if the shards have not returned yet.
    failback_delay_ = {};
    is_slow_ = true;
    is_recovery_unproven_ = false;
    start_failback_delay();
}

bool FitnessAssessor::is_fault_present(const Observation& observation) const {
    if (!is_slow_) return observation.bucket_access != BucketAccess::kFull;
    return observation.lateness.late_percentage >
               std::max(kRecoveredPercentage, std::ranges::max(peer_late_percentages_)) ||
           (!observation.has_passed_load_test && is_rule_enabled(Rule::kTestSpeedBeforeFailback));
}

Fitness FitnessAssessor::classify(const Observation& observation) const {
    if (is_slow_) return Fitness::kSlow;
    if (observation.bucket_access == BucketAccess::kLost) return Fitness::kBucketLost;
    if (observation.bucket_access < BucketAccess::kUntested) return Fitness::kBucketErrors;
    if (observation.bucket_access == BucketAccess::kUntested) return Fitness::kUntested;
    return failback_delay_ > 0s ? Fitness::kRecovering : Fitness::kFit;
}

// A fault that recurs before the failback has moved no shard, and so does not lengthen the backoff.
void FitnessAssessor::start_failback_delay() {
    if (failback_delay_ == 0s) full_failback_delay_ = double_failback_delay(full_failback_delay_);
    if (!is_rule_enabled(Rule::kBackOffFailback)) full_failback_delay_ = kMinFailbackDelay;
    failback_delay_ = full_failback_delay_;
}

void FitnessAssessor::count_down_failback_delay(const Observation& observation) {
    if (failback_delay_ == 0s) return;
    if (is_fault_present(observation)) {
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
