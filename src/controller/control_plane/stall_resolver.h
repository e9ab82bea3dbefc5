// Decides which controller owns the shards of a drive group whose requests make no progress. It affects only
// availability: fencing provides safety.
#pragma once

#include "controller/array_status.h"
#include "log/drive_group.h"

namespace vdarray {

// Returns 0 for a drive group that `reachable_slots` does not cover.
inline size_t count_reachable_drives(const std::vector<SlotMask>& reachable_slots, size_t drive_group) {
    return drive_group < reachable_slots.size() ? count_slots(reachable_slots[drive_group]) : 0;
}

// One instance per drive group.
class StallResolver {
public:
    // Of one controller.
    struct Observation {
        SlotMask reachable_slots = 0;
        bool is_stalled = false;
        bool is_cause_unknown = false;    // Neither failed drives nor a lack of space explain the stall.
        bool needs_other_drives = false;  // A shard waits for drives that this controller does not reach.
        bool reaches_members = true;      // No shard is being acquired, or has too few members among `reachable_slots`.
    };
    using Observations = std::array<Observation, kControllerCount>;

    explicit StallResolver(Duration failure_timeout) : failure_timeout_(failure_timeout) {}

    void add_observations(const Observations& observations, Duration interval);
    // Absent while the usual placement applies.
    std::optional<ControllerIndex> get_owner() const { return owner_; }
    // True if the drives that the other controller reaches have proved insufficient.
    bool is_owner_irreplaceable() const { return is_owner_irreplaceable_; }

private:
    bool is_sufficient(SlotMask reachable_slots) const;
    std::optional<ControllerIndex> choose_owner(const Observations& observations) const;

    Duration failure_timeout_;
    std::optional<ControllerIndex> owner_;
    bool is_owner_irreplaceable_ = false;
    // By controller, the last `reachable_slots` that were not enough, as some of those drives are not members.
    std::array<SlotMask, kControllerCount> insufficient_slots_{};
    Duration stall_time_{};
    Duration choice_time_{};     // For which choose_owner() has differed from `owner_`.
    Duration recovery_time_{};   // Without a stall, and without a drive that only `owner_` reaches.
    Duration failback_delay_{};  // Doubles with each hand-over.
};

}  // namespace vdarray
