#include "controller/control_plane/failover/speed_comparison.h"

#include <algorithm>

#include "common/mutation.h"

namespace vdarray {
namespace {

// A controller is slow if it is late this often while its peer is hardly ever.
constexpr uint8_t kSlowPercentage = 60;
constexpr uint8_t kPunctualPercentage = 15;
constexpr int kMinCpuWaitRatio = 6;
constexpr int kMinSlowObservationCount = 4;  // The peer's figures take up to three heartbeats to arrive.
constexpr int kMaxSlowObservationCount = 12;
constexpr uint8_t kRecoveredPercentage = 30;  // Load tests can make a controller late.

bool is_slower_than_peer(const SpeedObservation& observation, uint8_t peer_late_percentage) {
    const Lateness& own = observation.lateness;
    if (own.late_percentage < kSlowPercentage) return false;
    if (!is_rule_enabled(Rule::kSlowOnlyRelativeToPeer)) return true;
    // On shared CPUs an idle peer is rarely late, but it too waits for each wake-up.
    const bool is_cpu_shortage_shared =
        own.cpu_wait_percentage > kPunctualPercentage &&
        own.cpu_wait_percentage < kMinCpuWaitRatio * observation.peer_lateness.cpu_wait_percentage;
    return !is_cpu_shortage_shared && peer_late_percentage <= kPunctualPercentage;
}

}  // namespace

Hysteresis::Sample SpeedComparison::add_observation(const SpeedObservation& observation, Duration fault_time) {
    peer_late_percentages_.push_back(observation.peer_lateness.late_percentage);
    peer_late_percentages_.pop_front();
    const uint8_t peer_late_percentage = std::ranges::max(peer_late_percentages_);
    // Over slow links, a peer's small figure can be an outdated one from the start of the same fault.
    // Pauses delay no later report, and their lateness decays too soon for the longer comparison.
    const bool may_have_slow_links = observation.lateness.cpu_wait_percentage < kSlowPercentage;
    const bool may_be_outdated =
        peer_late_percentage > 0 ||
        (may_have_slow_links && observation.peer_lateness.observed_peer_percentage <= kPunctualPercentage);
    const int required_count =
        may_be_outdated || observation.may_be_catching_up ? kMaxSlowObservationCount : kMinSlowObservationCount;
    // The longer comparison can outlast the fault.
    const bool may_have_ended = fault_time >= kMinSlowObservationCount * interval_ && !observation.was_recently_late;
    return {
        .has_fault = is_slower_than_peer(observation, peer_late_percentage),
        .confirmation_time = may_have_ended ? Duration::max() : required_count * interval_,
        .has_recovered = observation.lateness.late_percentage <= std::max(kRecoveredPercentage, peer_late_percentage) &&
                         (observation.has_passed_load_test || !is_rule_enabled(Rule::kTestSpeedBeforeFailback))};
}

}  // namespace vdarray
