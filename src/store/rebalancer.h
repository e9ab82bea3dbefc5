#pragma once

#include "io/random.h"
#include "store/pool_space.h"

namespace vdarray {

// Decides when a shard moves segments from the fuller drive groups to the emptier ones, and how many.
class Rebalancer {
public:
    Rebalancer(Random& random, uint64_t segment_size) : random_(random), segment_size_(segment_size) {}

    // Called about every heartbeat interval. `shard_bytes` are the segments of the shard's runs.
    void update_conditions(const PoolSpace& pool, const DriveGroupBytes& shard_bytes, Instant now);
    uint64_t get_remaining_bytes() const { return excess_bytes_.get_total(); }
    // Returns CollectionPlan::bytes_to_move for a pass that starts at `now`.
    DriveGroupBytes get_bytes_to_move(Instant now) const;
    void record_pass_start(Instant now);

private:
    uint64_t get_pass_size() const;
    Duration get_pass_interval() const;

    Random& random_;
    const uint64_t segment_size_;
    std::vector<double> mean_fill_deviations_;  // Of each drive group from the pool, over the last seconds.
    bool is_active_ = false;
    DriveGroupBytes excess_bytes_;
    uint64_t shard_size_ = 0;
    uint64_t pool_remaining_bytes_ = 0;
    bool are_drive_groups_available_ = false;
    Instant interval_start_time_;
    double interval_fraction_ = 1;
};

}  // namespace vdarray
