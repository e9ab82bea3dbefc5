// Compares the lateness of this controller with that of its peer. See journal/controller-fitness.md.
#pragma once

#include <deque>

#include "common/config.h"
#include "controller/control_plane/failover/hysteresis.h"
#include "format/controller_fitness.h"

namespace vdarray {

// See SpeedMonitor.
struct SpeedObservation {
    Lateness lateness;
    Lateness peer_lateness;
    bool has_passed_load_test = false;
    bool was_recently_late = false;
    bool may_be_catching_up = false;
};

class SpeedComparison {
public:
    explicit SpeedComparison(const Config::Array& timing)
        : interval_(timing.heartbeat_interval), peer_late_percentages_(timing.failure_timeout / interval_) {}

    // Call once per array.heartbeat_interval. The result has a fault if this controller is much slower than its peer.
    // `fault_time` is how long that has been so.
    Hysteresis::Sample add_observation(const SpeedObservation& observation, Duration fault_time);

private:
    const Duration interval_;
    std::deque<uint8_t> peer_late_percentages_;  // During the last array.failure_timeout.
};

}  // namespace vdarray
