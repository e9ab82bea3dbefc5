#include "store/rebalancer.h"

#include <algorithm>
#include <utility>

#include "store/segment_placement.h"

namespace vdarray {
namespace {

// Placement corrects smaller or shorter differences in fill at no cost.
constexpr double kStartFillSpread = 0.015;
constexpr double kStopFillSpread = 0.005;
constexpr double kFillSmoothing = 1.0 / 16;  // The weight of one heartbeat.
// By then every shard has reported its remaining bytes, from which the pass interval follows.
constexpr Duration kStartDelay = 500ms;

constexpr double kPoolBytesPerSecond = 400 * kMiB;
constexpr double kMaxPassFraction = 1.0 / 64;  // Of the shard.
constexpr size_t kMinPassSegmentCount = 16;

}  // namespace

void Rebalancer::update_conditions(const PoolSpace& pool, const DriveGroupBytes& shard_bytes, Instant now) {
    mean_fill_deviations_.resize(pool.drive_groups.size());
    double lowest_deviation = 0;
    double highest_deviation = 0;
    for (size_t index = 0; index < pool.drive_groups.size(); ++index) {
        if (pool.drive_groups[index].capacity_bytes == 0) continue;
        double& deviation = mean_fill_deviations_[index];
        deviation += kFillSmoothing * (get_fill_deviation(pool, index) - deviation);
        lowest_deviation = std::min(lowest_deviation, deviation);
        highest_deviation = std::max(highest_deviation, deviation);
    }
    const bool was_active = is_active_;
    is_active_ = std::min(highest_deviation - lowest_deviation, get_fill_spread(pool)) >
                 (was_active ? kStopFillSpread : kStartFillSpread);
    if (!is_active_) {
        excess_bytes_ = {};
        return;
    }
    if (!was_active) {
        interval_start_time_ = now + kStartDelay;
        interval_fraction_ = random_.generate_fraction();  // Keeps the shards from making their passes together.
    }
    excess_bytes_ = compute_excess_bytes(pool, shard_bytes, segment_size_);
    shard_size_ = shard_bytes.get_total();
    pool_remaining_bytes_ = std::max(pool.usage.rebalance_remaining_bytes, get_remaining_bytes());
    are_drive_groups_available_ = std::ranges::all_of(pool.drive_groups, [](const DriveGroupCapacity& drive_group) {
        return drive_group.is_available || drive_group.capacity_bytes == 0;
    });
}

void Rebalancer::record_pass_start(Instant now) {
    interval_start_time_ = now;
    interval_fraction_ = 1;
}

uint64_t Rebalancer::get_pass_size() const {
    return std::min(get_remaining_bytes(),
                    std::max<uint64_t>(kMaxPassFraction * shard_size_, kMinPassSegmentCount * segment_size_));
}

// The shards divide kPoolBytesPerSecond by their remaining bytes, and so finish together.
Duration Rebalancer::get_pass_interval() const {
    if (get_remaining_bytes() == 0) return 0ns;
    const double rate = kPoolBytesPerSecond * get_remaining_bytes() / pool_remaining_bytes_;
    return std::chrono::duration_cast<Duration>(get_pass_size() / rate * 1s);
}

DriveGroupBytes Rebalancer::get_bytes_to_move(Instant now) const {
    if (get_remaining_bytes() == 0 || !are_drive_groups_available_ ||
        now < interval_start_time_ + interval_fraction_ * get_pass_interval()) {
        return {};
    }
    // Starts with the largest excess, so that each amount is worth at least a segment.
    DriveGroupBytes bytes;
    std::vector<uint64_t> sizes = excess_bytes_.sizes;
    for (uint64_t budget = get_pass_size(); budget > 0;) {
        const auto largest = std::ranges::max_element(sizes);
        const uint64_t size = std::min(budget, std::exchange(*largest, 0));
        bytes.add_bytes(largest - sizes.begin(), size);
        budget -= size;
    }
    return bytes;
}

}  // namespace vdarray
