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
// Narrow segments cost capacity, so they correct no smaller difference between the shares of a pair than this fraction
// of the larger one. That is a difference in fill of about 0.6 percentage points.
constexpr double kMinNarrowShareFraction = 0.15;

constexpr size_t kTargetsPerDriveGroup = 2;

size_t get_target_index(size_t first_drive_group, bool is_wide) {
    return kTargetsPerDriveGroup * first_drive_group + is_wide;
}

size_t get_target_width(size_t target) {
    return target % kTargetsPerDriveGroup == 0 ? kNarrowSegmentWidth : kWideSegmentWidth;
}

// Wide segments take what the `shares` of a pair have in common, and narrow ones the rest.
std::vector<double> compute_target_shares(const PoolSpace& pool, std::vector<double> shares) {
    std::vector<double> target_shares(kTargetsPerDriveGroup * shares.size());
    for (size_t index = 0; index < shares.size(); ++index) {
        if (index % 2 == 0 && pool.takes_wide_segments(index)) {
            const auto [smaller, larger] = std::minmax({shares[index], shares[index + 1]});
            const bool is_balanced = larger - smaller < kMinNarrowShareFraction * larger;
            target_shares[get_target_index(index, /*is_wide=*/true)] = is_balanced ? smaller + larger : 2 * smaller;
            for (double& share : std::span(shares).subspan(index, 2)) share = is_balanced ? 0 : share - smaller;
        }
        target_shares[get_target_index(index, /*is_wide=*/false)] = shares[index];
    }
    return target_shares;
}

void normalize_shares(std::vector<double>& shares) {
    const double total = std::reduce(shares.begin(), shares.end());
    for (double& share : shares) share /= total;
}

void prefer_drive_group(const PoolSpace& pool, size_t drive_group, std::vector<double>& shares) {
    if (drive_group >= shares.size() || !pool.drive_groups[drive_group].is_available ||
        get_stored_fraction(pool) > 1 - kLowFreeFraction) {
        return;
    }
    const double strength = std::clamp(1 - get_fill_deviation(pool, drive_group) / kMaxPreferredDeviation, 0.0, 1.0);
    const double factor = 1 + kLogDriveGroupPreference * strength * strength;
    shares[drive_group] *= factor;
    if (pool.takes_wide_segments(drive_group)) shares[get_paired_drive_group(drive_group)] *= factor;
    normalize_shares(shares);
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
    normalize_shares(shares);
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

void SegmentAllocator::Rotation::charge_target(size_t target, double strip_count) {
    if (target >= credits.size()) return;
    for (size_t index = 0; index < credits.size(); ++index) credits[index] += shares[index] * strip_count;
    credits[target] -= strip_count;
}

void SegmentAllocator::set_pool_space(const PoolSpace& pool) {
    const std::lock_guard lock(mutex_);
    for (const Placement placement : {Placement::kProportional, Placement::kRebalancing}) {
        std::vector<double> shares = compute_placement_shares(pool, placement);
        if (placement == Placement::kProportional) {
            shares_without_preference_ = compute_target_shares(pool, shares);
            prefer_drive_group(pool, log_drive_group_, shares);
        }
        Rotation& rotation = rotations_[static_cast<size_t>(placement)];
        rotation.shares = compute_target_shares(pool, std::move(shares));
        rotation.credits.resize(rotation.shares.size());
    }
    unbiased_shares_ =
        compute_target_shares(pool, compute_placement_shares(pool, Placement::kProportional, /*has_bias=*/false));
    if (reported_bytes_.sizes == pool.usage.drive_group_bytes.sizes) return;
    reported_bytes_ = pool.usage.drive_group_bytes;
    remaining_biased_count_ = kMaxBiasedFraction * pool.capacity_bytes / strip_size_;
    // One report must not let the preference overshoot, so a drive group of few segments gets none.
    const uint64_t capacity =
        log_drive_group_ < pool.drive_groups.size() ? pool.drive_groups[log_drive_group_].capacity_bytes : 0;
    remaining_preferred_count_ = kMaxPreferredDeviation * capacity / strip_size_;
}

SegmentId SegmentAllocator::allocate_id(Placement placement) {
    const std::lock_guard lock(mutex_);
    Rotation& rotation = rotations_[static_cast<size_t>(placement)];
    if (placement == Placement::kProportional) {
        if (remaining_preferred_count_ < int64_t{kNarrowDataStripCount}) rotation.shares = shares_without_preference_;
        if (remaining_biased_count_ <= 0) rotation.shares = unbiased_shares_;
    }
    // Selects the target whose credit would first reach one segment. Shards break ties differently.
    const size_t first_target = get_target_index(log_drive_group_, /*is_wide=*/false);
    size_t selected = first_target;
    double min_delay = std::numeric_limits<double>::infinity();
    for (size_t offset = 0; offset < rotation.shares.size(); ++offset) {
        const size_t target = (first_target + offset) % rotation.shares.size();
        if (rotation.shares[target] == 0) continue;
        const double strip_count = get_target_width(target) - kParityStripCount;
        const double delay =
            std::max(kMinCreditDeficit * strip_count, strip_count - rotation.credits[target]) / rotation.shares[target];
        if (delay >= min_delay) continue;
        min_delay = delay;
        selected = target;
    }
    const SegmentId id =
        SegmentId::make(epoch_, next_counter_++, selected / kTargetsPerDriveGroup, get_target_width(selected));
    rotation.charge_target(selected, id.get_data_strip_count());
    if (placement == Placement::kProportional) {
        remaining_preferred_count_ -= id.get_data_strip_count();
        remaining_biased_count_ -= id.get_data_strip_count();
    }
    return id;
}

void SegmentAllocator::refund_space(SegmentId segment, Placement placement, double unused_fraction) {
    const std::lock_guard lock(mutex_);
    const size_t target = get_target_index(segment.number % SegmentId::kWideFlag, segment.is_wide());
    rotations_[static_cast<size_t>(placement)].charge_target(target, -unused_fraction * segment.get_data_strip_count());
}

SegmentId SegmentAllocator::get_next_id() const {
    const std::lock_guard lock(mutex_);
    return SegmentId::make(epoch_, next_counter_, 0);
}

}  // namespace vdarray
