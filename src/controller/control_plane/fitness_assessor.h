// Decides how fit this controller is, and whether its peer should serve in its place. See
// journal/controller-fitness.md.
#pragma once

#include "common/config.h"
#include "format/log_messages.h"

namespace vdarray {

class FitnessAssessor {
public:
    struct Observation {
        bool is_available = false;  // See Fitness::kUnavailable.
        BucketAccess bucket_access = BucketAccess::kUntested;
        Fitness peer_fitness = Fitness::kUnavailable;
    };

    explicit FitnessAssessor(const Config::Array& timing) : interval_(timing.heartbeat_interval) {}

    // Call once per array.heartbeat_interval.
    void add_observation(const Observation& observation);

    Fitness get_fitness() const { return fitness_; }
    // True while the peer has had better access to the bucket for long enough to rule out a fault of the bucket.
    bool is_handing_over() const { return is_handing_over_; }
    // The time without a fault that must still pass before this controller gets shards again.
    Duration get_failback_delay() const { return failback_delay_; }

private:
    static constexpr Duration kMinFailbackDelay = 3s;

    Fitness classify(const Observation& observation) const;
    void start_failback_delay();
    void count_down_failback_delay(const Observation& observation);

    const Duration interval_;
    Fitness fitness_ = Fitness::kUnavailable;
    Duration disadvantage_time_{};  // For which the peer has had better access.
    bool is_handing_over_ = false;
    // The last hand-over was for failures that probes do not reproduce, so their end cannot be observed.
    bool is_recovery_unproven_ = false;
    Duration failback_delay_{};
    Duration full_failback_delay_{};  // Doubles with each hand-over.
    Duration fit_time_{};
    Duration recovery_time_{};
};

}  // namespace vdarray
