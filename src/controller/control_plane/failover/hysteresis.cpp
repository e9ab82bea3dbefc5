#include "controller/control_plane/failover/hysteresis.h"

#include <algorithm>

#include "common/mutation.h"

namespace vdarray {
namespace {

constexpr int kDecayFactor = 4;  // The inactive time that halves a failback delay, as a multiple of that delay.

}  // namespace

bool Hysteresis::add_sample(const Sample& sample, Duration interval) {
    fault_time_ = sample.has_fault ? fault_time_ + interval : 0s;
    const bool is_confirmed = sample.has_fault && fault_time_ >= sample.confirmation_time;
    recovery_time_ = sample.has_recovered && !is_confirmed ? recovery_time_ + interval : 0s;
    inactive_time_ = is_active() || is_confirmed ? 0s : inactive_time_ + interval;
    if (is_active()) {
        // A fault that recurs before the failback has moved no shard, and so does not lengthen the delay.
        remaining_delay_ = recovery_time_ > sample.trial_time ? remaining_delay_ - std::min(remaining_delay_, interval)
                                                              : failback_delay_;
    } else if (is_confirmed) {
        const int factor = is_rule_enabled(Rule::kBackOffFailback) ? 2 : 1;
        remaining_delay_ = failback_delay_ = std::clamp(factor * failback_delay_, kMinFailbackDelay, kMaxFailbackDelay);
    } else if (inactive_time_ > std::max(kMinDecayTime, kDecayFactor * failback_delay_)) {
        failback_delay_ /= 2;
        inactive_time_ = {};
    }
    return is_confirmed;
}

}  // namespace vdarray
