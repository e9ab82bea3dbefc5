#include "store/pool_space.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace vdarray {
namespace {

// Fractions of the pool's capacity.
constexpr double kWarningLiveFraction = 0.75;
constexpr double kWarningMaxLiveFraction = 0.8;
constexpr double kFullLiveFraction = 0.85;
constexpr double kFlushLimitStoredFraction = 0.98;  // The rest is reserved for relocation.
constexpr double kBackpressureStoredFraction = 1.02;
constexpr double kBackpressureBucketFraction = 1.05;  // With the dropped bytes.
constexpr double kStallStoredFraction = 1.06;
constexpr double kMaxDroppedFraction = 0.03;  // The excess counts as stored, which bounds the size of the bucket.

// The reported free space is up to 2 heartbeat intervals old, so one interval may use half of it.
constexpr double kFlushCreditGain = 0.5;

double get_fraction(uint64_t size, uint64_t capacity) {
    return capacity == 0 ? 0 : static_cast<double>(size) / capacity;
}

}  // namespace

uint64_t DriveGroupBytes::get_total() const { return std::reduce(sizes.begin(), sizes.end()); }

void DriveGroupBytes::add_bytes(size_t drive_group, int64_t size) {
    if (drive_group >= sizes.size()) sizes.resize(drive_group + 1);
    sizes[drive_group] += size;
}

void DriveGroupBytes::add_bytes(const DriveGroupBytes& other) {
    for (size_t index = 0; index < other.sizes.size(); ++index) add_bytes(index, other.sizes[index]);
}

void SpaceUsage::add_usage(const SpaceUsage& other) {
    stored_bytes += other.stored_bytes;
    dropped_bytes += other.dropped_bytes;
    live_bytes += other.live_bytes;
    unflushed_bytes += other.unflushed_bytes;
    outage_bytes += other.outage_bytes;
    released_bytes += other.released_bytes;
    deferred_bytes += other.deferred_bytes;
    unmerged_bytes += other.unmerged_bytes;
    rebalance_remaining_bytes += other.rebalance_remaining_bytes;
    drive_group_bytes.add_bytes(other.drive_group_bytes);
}

PoolSpace PoolSpace::make(std::vector<DriveGroupCapacity> drive_groups, SpaceUsage usage) {
    PoolSpace pool{.usage = std::move(usage), .drive_groups = std::move(drive_groups)};
    for (const DriveGroupCapacity& drive_group : pool.drive_groups) pool.capacity_bytes += drive_group.capacity_bytes;
    const auto dropped_bytes = std::min<uint64_t>(pool.usage.dropped_bytes, kMaxDroppedFraction * pool.capacity_bytes);
    pool.usage.stored_bytes += std::exchange(pool.usage.dropped_bytes, dropped_bytes) - dropped_bytes;
    return pool;
}

double get_stored_fraction(const PoolSpace& pool) { return get_fraction(pool.usage.stored_bytes, pool.capacity_bytes); }

double get_stored_fraction(const PoolSpace& pool, size_t drive_group) {
    return get_fraction(pool.usage.drive_group_bytes.get_bytes(drive_group),
                        pool.drive_groups[drive_group].capacity_bytes);
}

double get_fill_deviation(const PoolSpace& pool, size_t drive_group) {
    return get_stored_fraction(pool, drive_group) -
           get_fraction(pool.usage.drive_group_bytes.get_total(), pool.capacity_bytes);
}

double get_fill_spread(const PoolSpace& pool) {
    std::vector<double> fractions;
    for (size_t index = 0; index < pool.drive_groups.size(); ++index) {
        if (pool.drive_groups[index].capacity_bytes > 0) fractions.push_back(get_stored_fraction(pool, index));
    }
    return fractions.empty() ? 0 : std::ranges::max(fractions) - std::ranges::min(fractions);
}

bool is_pool_full(const PoolSpace& pool) {
    return get_fraction(pool.usage.live_bytes, pool.capacity_bytes) >= kFullLiveFraction;
}

double get_bytes_until_full(const PoolSpace& pool) {
    return std::max(0.0, kFullLiveFraction * pool.capacity_bytes - pool.usage.live_bytes);
}

double get_max_live_fraction(const PoolSpace& pool) {
    const SpaceUsage& usage = pool.usage;
    return get_fraction(usage.live_bytes + usage.unmerged_bytes + usage.unflushed_bytes, pool.capacity_bytes);
}

bool is_pool_nearly_full(const PoolSpace& pool) {
    return get_fraction(pool.usage.live_bytes, pool.capacity_bytes) >= kWarningLiveFraction ||
           get_max_live_fraction(pool) >= kWarningMaxLiveFraction;
}

uint64_t get_flush_credit(const PoolSpace& pool, uint64_t unflushed_bytes, uint64_t segment_size,
                          bool is_log_nearly_full) {
    // Waiting frees nothing in a full pool, and the discards in the write buffer must be flushed.
    if (is_pool_full(pool)) return pool.capacity_bytes;
    const double free_bytes = (kFlushLimitStoredFraction - get_stored_fraction(pool)) * pool.capacity_bytes;
    // A full log would throttle every shard of the pool.
    const double gain = is_log_nearly_full ? 2 * kFlushCreditGain : kFlushCreditGain;
    const uint64_t flushable_bytes = pool.usage.unflushed_bytes - pool.usage.deferred_bytes;
    const double share = (unflushed_bytes + segment_size) /
                         static_cast<double>(std::max(unflushed_bytes, flushable_bytes) + segment_size);
    return std::max(0.0, gain * share * free_bytes);
}

double get_space_backpressure(const PoolSpace& pool) {
    // Waiting frees nothing in a full pool: writes are refused, and discards must get through.
    if (is_pool_full(pool)) return 0;
    const auto get_level = [](double fraction, double start_fraction) {
        return std::clamp((fraction - start_fraction) / (kStallStoredFraction - start_fraction), 0.0, 1.0);
    };
    const double bucket_fraction =
        get_fraction(pool.usage.stored_bytes + pool.usage.dropped_bytes, pool.capacity_bytes);
    return std::max(get_level(get_stored_fraction(pool), kBackpressureStoredFraction),
                    get_level(bucket_fraction, kBackpressureBucketFraction));
}

}  // namespace vdarray
