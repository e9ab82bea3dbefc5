#include "store/pool_space.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace vdarray {
namespace {

// Fractions of the pool's capacity.
constexpr double kMinWideningGainFraction = 0.005;
constexpr double kWideningLiveFraction = 0.6;  // Below it, more capacity hardly lowers write amplification.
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

// A drive group holds 6 bytes of wide segments in the space of 5 bytes of narrow ones. A pair has room for as many wide
// segments as the drive group with less space beside its narrow segments.
void add_wide_capacity(PoolSpace& pool, size_t first_drive_group) {
    constexpr size_t kWideStripsPerDriveGroup = kWideDataStripCount / 2;
    const DriveGroupBytes& stored = pool.usage.drive_group_bytes;
    const std::span pair = std::span(pool.drive_groups).subspan(first_drive_group, 2);
    // These are sizes on one drive, and so also what its drive group gains.
    uint64_t max_size = UINT64_MAX;
    uint64_t available_size = pool.takes_wide_segments(first_drive_group) ? UINT64_MAX : 0;
    for (size_t index = first_drive_group; const DriveGroupCapacity& drive_group : pair) {
        const uint64_t capacity = drive_group.capacity_bytes;
        const uint64_t narrow_bytes = stored.get_narrow_bytes(index);
        max_size = std::min(max_size, capacity / kNarrowDataStripCount);
        available_size =
            std::min(available_size, (capacity - std::min(capacity, narrow_bytes)) / kNarrowDataStripCount);
        ++index;
    }
    const uint64_t size =
        std::clamp(stored.get_wide_bytes(first_drive_group) / kWideStripsPerDriveGroup, available_size, max_size);
    for (DriveGroupCapacity& drive_group : pair) {
        drive_group.capacity_bytes += size;
        if (pool.segment_width == kWideSegmentWidth) drive_group.pending_capacity_bytes = max_size - size;
    }
}

void add_size(std::vector<uint64_t>& sizes, size_t index, int64_t size) {
    if (index >= sizes.size()) sizes.resize(index + 1);
    sizes[index] += size;
}

}  // namespace

uint64_t DriveGroupBytes::get_total() const { return std::reduce(sizes.begin(), sizes.end()); }

void DriveGroupBytes::add_bytes(size_t drive_group, int64_t size) { add_size(sizes, drive_group, size); }

void DriveGroupBytes::add_bytes(const DriveGroupBytes& other) {
    for (size_t index = 0; index < other.sizes.size(); ++index) add_bytes(index, other.sizes[index]);
    for (size_t index = 0; index < other.wide_sizes.size(); ++index)
        add_size(wide_sizes, index, other.wide_sizes[index]);
}

void DriveGroupBytes::add_segment_bytes(std::span<const size_t> drive_groups, int64_t size) {
    for (const size_t drive_group : drive_groups) {
        add_size(sizes, drive_group, size / std::ssize(drive_groups));
        if (drive_groups.size() > 1) add_size(wide_sizes, drive_group, size / std::ssize(drive_groups));
    }
}

void DriveGroupBytes::subtract_bytes(const DriveGroupBytes& other) {
    for (size_t index = 0; index < sizes.size(); ++index)
        sizes[index] -= std::min(sizes[index], other.get_bytes(index));
    for (size_t index = 0; index < wide_sizes.size(); ++index)
        wide_sizes[index] -= std::min(wide_sizes[index], other.get_wide_bytes(index));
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

PoolSpace PoolSpace::make(std::vector<DriveGroupCapacity> drive_groups, SpaceUsage usage, size_t segment_width) {
    PoolSpace pool{.segment_width = segment_width, .usage = std::move(usage), .drive_groups = std::move(drive_groups)};
    for (size_t index = 0; index + 1 < pool.drive_groups.size(); index += 2) add_wide_capacity(pool, index);
    for (const DriveGroupCapacity& drive_group : pool.drive_groups) pool.capacity_bytes += drive_group.capacity_bytes;
    const auto dropped_bytes = std::min<uint64_t>(pool.usage.dropped_bytes, kMaxDroppedFraction * pool.capacity_bytes);
    pool.usage.stored_bytes += std::exchange(pool.usage.dropped_bytes, dropped_bytes) - dropped_bytes;
    return pool;
}

bool PoolSpace::takes_wide_segments(size_t drive_group) const {
    const auto is_in_use = [this](size_t index) {
        return index < drive_groups.size() && drive_groups[index].capacity_bytes > 0;
    };
    if (!is_in_use(drive_group) || !is_in_use(get_paired_drive_group(drive_group))) return false;
    // Rewriting the wide segments of a full pool as narrow ones would overflow the local disks.
    return segment_width == kWideSegmentWidth ||
           (is_pool_full(*this) && usage.drive_group_bytes.get_wide_bytes(drive_group) > 0);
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

bool needs_wide_segments(const PoolSpace& pool, size_t drive_group) {
    if (!pool.takes_wide_segments(drive_group)) return false;
    const DriveGroupCapacity& own = pool.drive_groups[drive_group];
    const DriveGroupCapacity& paired = pool.drive_groups[get_paired_drive_group(drive_group)];
    const DriveGroupBytes& stored = pool.usage.drive_group_bytes;
    // Only narrow segments can use the space by which a drive group exceeds its paired one.
    const bool has_excess_narrow_bytes =
        stored.get_narrow_bytes(drive_group) + paired.capacity_bytes > own.capacity_bytes;
    return own.is_available && paired.is_available && has_excess_narrow_bytes &&
           own.pending_capacity_bytes >= kMinWideningGainFraction * own.capacity_bytes &&
           get_fraction(pool.usage.live_bytes, pool.capacity_bytes) >= kWideningLiveFraction;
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
