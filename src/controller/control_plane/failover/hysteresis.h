// Delays the failover policy's reaction to a fault, and the failback after it.
#pragma once

#include "common/types.h"

namespace vdarray {

// Becomes active once a fault has lasted for its confirmation time, and inactive after a failback delay without it.
// That delay doubles with each activation, and halves after each long inactive period.
class Hysteresis {
public:
    static constexpr Duration kMinFailbackDelay = 3s;
    static constexpr Duration kMaxFailbackDelay = 5min;
    static constexpr Duration kMinDecayTime = 30s;

    struct Sample {
        bool has_fault = false;
        Duration confirmation_time{};
        bool has_recovered = false;
        Duration trial_time{};  // Of recovery, before the failback delay starts.
    };

    // `sample` covers `interval`. Returns true if the fault is confirmed.
    bool add_sample(const Sample& sample, Duration interval);
    // A fault that continues must be confirmed again.
    void restart_confirmation() { fault_time_ = {}; }
    // Keeps the length of the next failback delay.
    void skip_failback_delay() { remaining_delay_ = {}; }

    bool is_active() const { return remaining_delay_ > 0s; }
    Duration get_fault_time() const { return fault_time_; }
    Duration get_remaining_delay() const { return remaining_delay_; }

private:
    Duration fault_time_{};
    Duration recovery_time_{};
    Duration inactive_time_{};
    Duration failback_delay_{};
    Duration remaining_delay_{};
};

}  // namespace vdarray
