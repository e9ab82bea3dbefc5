#include "controller/control_plane/stall_resolver.h"

#include "controller/control_plane/failback_delay.h"

namespace vdarray {

void StallResolver::add_observations(const Observations& observations, Duration interval) {
    const bool is_stalled = std::ranges::any_of(observations, &Observation::is_stalled);
    const bool has_recovered =
        !is_stalled &&
        (!owner_ || (observations[*owner_].reachable_slots & ~observations[1 - *owner_].reachable_slots) == 0);
    stall_time_ = is_stalled ? stall_time_ + interval : 0s;
    recovery_time_ = has_recovered ? recovery_time_ + interval : 0s;
    if (recovery_time_ > failback_delay_) owner_.reset();
    for (size_t index = 0; index < kControllerCount; ++index) {
        if (observations[index].needs_other_drives) {
            insufficient_slots_[index] = observations[index].reachable_slots;
        } else if (!is_stalled && (owner_ != 1 - index || observations[index].reaches_members)) {
            insufficient_slots_[index] = 0;
        }
    }
    if (recovery_time_ > kBackoffDecayFactor * failback_delay_) failback_delay_ = {};

    // The controllers notice a failure or a return of the same drives at different times.
    const std::optional<ControllerIndex> choice = is_stalled ? choose_owner(observations) : owner_;
    choice_time_ = choice == owner_ ? 0s : choice_time_ + interval;
    if (choice_time_ >= failure_timeout_) {
        owner_ = choice;
        choice_time_ = {};
        failback_delay_ = double_failback_delay(failback_delay_);
    }
    is_owner_irreplaceable_ = owner_ && !is_sufficient(observations[1 - *owner_].reachable_slots);
}

bool StallResolver::is_sufficient(SlotMask reachable_slots) const {
    const auto has_other_slot = [&](SlotMask slots) { return (reachable_slots & ~slots) != 0; };
    return count_slots(reachable_slots) >= kFenceQuorum && std::ranges::all_of(insufficient_slots_, has_other_slot);
}

// Once chosen, an owner gives way only to one that reaches more drives, or drives that have not proved insufficient, so
// a shared fault moves the shards at most twice.
std::optional<ControllerIndex> StallResolver::choose_owner(const Observations& observations) const {
    const auto count_drives = [&](size_t index) { return count_slots(observations[index].reachable_slots); };
    if (std::max(count_drives(0), count_drives(1)) < kFenceQuorum) return owner_;
    const bool is_first_sufficient = is_sufficient(observations[0].reachable_slots);
    if (is_first_sufficient != is_sufficient(observations[1].reachable_slots)) return is_first_sufficient ? 0 : 1;
    if (count_drives(0) != count_drives(1)) return count_drives(0) > count_drives(1) ? 0 : 1;
    if (owner_) return owner_;
    const ControllerIndex target = observations[1].is_stalled ? 0 : 1;
    // Only a shard's owner trims its records, so each controller pins the logs that only the other one reaches.
    if (observations[0].reachable_slots != observations[1].reachable_slots) return target;
    const bool is_trial_due = observations[1 - target].is_cause_unknown && !observations[target].is_stalled &&
                              stall_time_ > 2 * failure_timeout_;
    return is_trial_due ? std::optional(target) : std::nullopt;
}

}  // namespace vdarray
