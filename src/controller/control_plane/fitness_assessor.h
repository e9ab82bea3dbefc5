// Decides how fit this controller is, and whether its peer should serve in its place. See
// journal/controller-fitness.md.
#pragma once

#include <deque>

#include "common/config.h"
#include "format/log_messages.h"

namespace vdarray {

class FitnessAssessor {
public:
    struct Observation {
        bool is_available = false;  // See Fitness::kUnavailable.
        BucketAccess bucket_access = BucketAccess::kUntested;
        Fitness peer_fitness = Fitness::kUnavailable;
        Lateness lateness;
        Lateness peer_lateness;
        bool has_passed_load_test = false;  // See SpeedMonitor.
        // See ControllerPresence::partial_fitness.
        bool is_partly_available = false;
        Fitness peer_partial_fitness = Fitness::kUnavailable;
        bool was_recently_late = false;   // See SpeedMonitor.
        bool may_be_catching_up = false;  // Likewise.
    };

    explicit FitnessAssessor(const Config::Array& timing)
        : interval_(timing.heartbeat_interval), peer_late_percentages_(timing.failure_timeout / interval_) {}

    // Call once per array.heartbeat_interval.
    void add_observation(const Observation& observation);

    Fitness get_fitness() const { return fitness_; }
    Fitness get_partial_fitness() const { return partial_fitness_; }
    // True while the peer has had better access to the bucket for long enough to rule out a fault of the bucket.
    bool is_handing_over() const { return is_handing_over_; }
    // The time without a fault that must still pass before this controller gets shards again.
    Duration get_failback_delay() const { return failback_delay_; }

private:
    Fitness classify(const Observation& observation) const;
    bool is_slower_than_peer(const Observation& observation) const;
    void assess_speed(const Observation& observation);
    bool is_fault_present(const Observation& observation) const;
    void start_failback_delay();
    void count_down_failback_delay(const Observation& observation);

    const Duration interval_;
    std::deque<uint8_t> peer_late_percentages_;  // During the last array.failure_timeout.
    bool is_slow_ = false;                       // Until the failback delay has passed.
    int slow_observation_count_ = 0;
    Fitness fitness_ = Fitness::kUnavailable;
    Fitness partial_fitness_ = Fitness::kUnavailable;
    Duration disadvantage_time_{};  // For which the peer has had better access.
    Duration peer_disadvantage_time_{};
    bool is_handing_over_ = false;
    // The last hand-over was for failures that probes do not reproduce, so their end cannot be observed.
    bool is_recovery_unproven_ = false;
    Duration failback_delay_{};
    Duration full_failback_delay_{};  // Doubles with each hand-over.
    Duration fit_time_{};
    Duration recovery_time_{};
};

}  // namespace vdarray
