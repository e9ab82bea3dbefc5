#include "store/segment_placement.h"

#include <algorithm>
#include <numeric>

namespace vdarray {
namespace {

// A drive group that is 1 percentage point emptier than the pool gets 25% more than its share. The limit keeps a new
// drive group from receiving the writes of the whole array.
constexpr double kBiasGain = 25;
constexpr double kMaxBias = 1.0 / 3;
// One report of the fills biases at most this fraction of the capacity, and so corrects a quarter of their difference.
// Otherwise the bias would overcorrect without limit when the next report is late.
constexpr double kMaxBiasedFraction = 0.25 / kBiasGain;
// Below this free fraction, a drive group's weight falls with its free space.
constexpr double kLowFreeFraction = 0.05;
constexpr double kMaxFreeOffset = 0.02;  // Bounds the gain of that weight when every drive group is nearly full.
// A segment on an unavailable drive group is read from the bucket until the drives return, and one that does not fit on
// the local disks until space is freed.
constexpr double kUnavailableWeight = 1e-3;
constexpr double kOverflowWeight = 1e-6;
// Keeps the credit that a drive group earned earlier from outweighing a share that has fallen to nearly 0.
constexpr double kMinCreditDeficit = 0.1;
// Reads from the drive group of a shard's log share the packets of its appends. The preference for that drive group
// falls to nothing as its fill exceeds the pool's by kMaxPreferredDeviation.
constexpr double kLogDriveGroupPreference = 30;
constexpr double kMaxPreferredDeviation = 0.002;  // Too little to keep the Rebalancer active.

void prefer_drive_group(const PoolSpace& pool, size_t drive_group, std::vector<double>& shares) {
    if (drive_group >= shares.size() || !pool.drive_groups[drive_group].is_available ||
        get_stored_fraction(pool) > 1 - kLowFreeFraction) {
        return;
    }
    const double strength = std::clamp(1 - get_fill_deviation(pool, drive_group) / kMaxPreferredDeviation, 0.0, 1.0);
    const double added_share = shares[drive_group] * kLogDriveGroupPreference * strength * strength;
    shares[drive_group] += added_share;
    for (double& share : shares) share /= 1 + added_share;
}

}  // namespace

std::vector<double> compute_placement_shares(const PoolSpace& pool, Placement placement, bool has_bias) {
    if (pool.capacity_bytes == 0) return {};
    // The unflushed bytes may all be placed before the fills are next updated, and must not overcorrect them.
    // The weight for low free space is a feedback too, so it replaces the bias.
    const bool is_space_low = get_stored_fraction(pool) > 1 - kLowFreeFraction;
    const double gain = is_space_low || !has_bias
                            ? 0
                            : std::min(kBiasGain, 0.25 * pool.capacity_bytes / (pool.usage.unflushed_bytes + 1));
    const double free_offset =
        is_space_low ? std::min(kMaxFreeOffset, 2.0 * pool.usage.unflushed_bytes / pool.capacity_bytes) : 0;
    std::vector<double> shares;
    for (const DriveGroupCapacity& drive_group : pool.drive_groups) {
        const double fill = get_stored_fraction(pool, shares.size());
        const double deficit = -get_fill_deviation(pool, shares.size());
        const double bias = placement == Placement::kRebalancing ? std::max(deficit, kOverflowWeight)
                                                                 : 1 + std::clamp(gain * deficit, -kMaxBias, kMaxBias);
        shares.push_back(drive_group.capacity_bytes * bias *
                         std::clamp((1 - fill + free_offset) / kLowFreeFraction, kOverflowWeight, 1.0) *
                         (drive_group.is_available ? 1 : kUnavailableWeight));
    }
    const double total = std::reduce(shares.begin(), shares.end());
    for (double& share : shares) share /= total;
    return shares;
}

DriveGroupBytes compute_excess_bytes(const PoolSpace& pool, const DriveGroupBytes& shard_bytes, uint64_t segment_size) {
    DriveGroupBytes excess;
    if (pool.capacity_bytes == 0) return excess;
    const double shard_fill = static_cast<double>(shard_bytes.get_total()) / pool.capacity_bytes;
    for (size_t index = 0; index < pool.drive_groups.size(); ++index) {
        const double size = shard_bytes.get_bytes(index) - shard_fill * pool.drive_groups[index].capacity_bytes;
        if (size >= segment_size && get_fill_deviation(pool, index) > 0) {
            excess.add_bytes(index, size);
        }
    }
    return excess;
}

void SegmentAllocator::Rotation::charge_drive_group(size_t drive_group, double segment_count) {
    if (drive_group >= credits.size()) return;
    for (size_t index = 0; index < credits.size(); ++index) credits[index] += shares[index] * segment_count;
    credits[drive_group] -= segment_count;
}

void SegmentAllocator::set_pool_space(const PoolSpace& pool) {
    const std::lock_guard lock(mutex_);
    for (const Placement placement : {Placement::kProportional, Placement::kRebalancing}) {
        Rotation& rotation = rotations_[static_cast<size_t>(placement)];
        rotation.shares = compute_placement_shares(pool, placement);
        rotation.credits.resize(rotation.shares.size());
    }
    unbiased_shares_ = compute_placement_shares(pool, Placement::kProportional, /*has_bias=*/false);
    std::vector<double>& shares = rotations_[static_cast<size_t>(Placement::kProportional)].shares;
    shares_without_preference_ = shares;
    prefer_drive_group(pool, log_drive_group_, shares);
    if (reported_bytes_.sizes == pool.usage.drive_group_bytes.sizes) return;
    reported_bytes_ = pool.usage.drive_group_bytes;
    remaining_biased_count_ = kMaxBiasedFraction * pool.capacity_bytes / segment_size_;
    // One report must not let the preference overshoot, so a drive group of few segments gets none.
    const uint64_t capacity =
        log_drive_group_ < pool.drive_groups.size() ? pool.drive_groups[log_drive_group_].capacity_bytes : 0;
    remaining_preferred_count_ = kMaxPreferredDeviation * capacity / segment_size_;
}

SegmentId SegmentAllocator::allocate_id(Placement placement) {
    const std::lock_guard lock(mutex_);
    Rotation& rotation = rotations_[static_cast<size_t>(placement)];
    if (placement == Placement::kProportional) {
        if (remaining_preferred_count_-- <= 0) rotation.shares = shares_without_preference_;
        if (remaining_biased_count_-- <= 0) rotation.shares = unbiased_shares_;
    }
    // Selects the drive group whose credit would first reach one segment. Shards break ties differently.
    size_t selected = log_drive_group_;
    double min_delay = std::numeric_limits<double>::infinity();
    for (size_t offset = 0; offset < rotation.shares.size(); ++offset) {
        const size_t index = (log_drive_group_ + offset) % rotation.shares.size();
        if (rotation.shares[index] == 0) continue;
        const double delay = std::max(kMinCreditDeficit, 1 - rotation.credits[index]) / rotation.shares[index];
        if (delay >= min_delay) continue;
        min_delay = delay;
        selected = index;
    }
    rotation.charge_drive_group(selected, 1);
    return SegmentId::make(epoch_, next_counter_++, selected);
}

void SegmentAllocator::refund_space(size_t drive_group, Placement placement, double unused_fraction) {
    const std::lock_guard lock(mutex_);
    rotations_[static_cast<size_t>(placement)].charge_drive_group(drive_group, -unused_fraction);
}

SegmentId SegmentAllocator::get_next_id() const {
    const std::lock_guard lock(mutex_);
    return SegmentId::make(epoch_, next_counter_, 0);
}

}  // namespace vdarray
