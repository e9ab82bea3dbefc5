// Which drive groups get each new segment, and which segments should move. See journal/capacity-pool.md.
#pragma once

#include <array>
#include <mutex>

#include "store/pool_space.h"

namespace vdarray {

enum class Placement : uint8_t {
    kProportional,  // By capacity, with a bias toward the emptier drive groups.
    kRebalancing,   // Only to the drive groups that are emptier than the pool.
};

// Returns each drive group's share of the new bytes, or an empty vector if `pool` has no capacity. Without `has_bias`,
// Placement::kProportional does not favour the emptier drive groups.
std::vector<double> compute_placement_shares(const PoolSpace& pool, Placement placement, bool has_bias = true);

// Returns the bytes that a shard with `shard_bytes` should move off each drive group: what it holds there beyond the
// drive group's share of the capacity, if that drive group is fuller than the pool. Amounts below `segment_size` are 0.
DriveGroupBytes compute_excess_bytes(const PoolSpace& pool, const DriveGroupBytes& shard_bytes, uint64_t segment_size);

// Allocates the segment ids of one store, by weighted round robin over the drive groups and their pairs. Thread-safe.
class SegmentAllocator {
public:
    // Prefers `log_drive_group`, and uses no other until set_pool_space() is called.
    SegmentAllocator(Epoch epoch, size_t log_drive_group, uint64_t strip_size)
        : epoch_(epoch), log_drive_group_(log_drive_group), strip_size_(strip_size) {}

    void set_pool_space(const PoolSpace& pool);
    // Accounts for a full segment.
    SegmentId allocate_id(Placement placement);
    // Corrects the account of allocate_id() for a segment that was sealed with `unused_fraction` of its size left.
    void refund_space(SegmentId segment, Placement placement, double unused_fraction);
    // No later allocation returns a lower id.
    SegmentId get_next_id() const;

private:
    struct Rotation {
        void charge_target(size_t target, double strip_count);

        // A target is a drive group and a width. See get_target_index().
        std::vector<double> shares;
        std::vector<double> credits;  // In data strips: each target's share so far, minus what it received.
    };

    const Epoch epoch_;
    const size_t log_drive_group_;
    const uint64_t strip_size_;
    mutable std::mutex mutex_;
    uint64_t next_counter_ = 0;
    std::array<Rotation, 2> rotations_;  // By Placement.
    DriveGroupBytes reported_bytes_;
    // After this many data strips, Placement::kProportional uses `unbiased_shares_` until other fills are reported.
    double remaining_biased_count_ = 0;
    std::vector<double> unbiased_shares_;
    // Likewise for the preference for `log_drive_group_`, which ends earlier.
    int64_t remaining_preferred_count_ = 0;
    std::vector<double> shares_without_preference_;
};

}  // namespace vdarray
