#include "controller/pool_status.h"

namespace vdarray {
namespace {

DriveGroupCapacity get_drive_group_capacity(const Config& config, std::span<const DriveStatus> drives,
                                            uint64_t stored_bytes) {
    std::vector<uint64_t> capacities;
    size_t responding_count = 0;
    for (const DriveStatus& drive : drives) {
        if (drive.report.array_id == 0 || drive.report.local_disk.capacity_bytes == 0) continue;
        capacities.push_back(drive.report.local_disk.capacity_bytes);
        responding_count += drive.is_responding;
    }
    // No drive has answered since this controller started, or the drive group has not been formatted.
    if (capacities.empty())
        return {stored_bytes == 0 ? 0 : std::max(stored_bytes, config.get_drive_group_capacity()), false};
    return {kNarrowDataStripCount * std::ranges::min(capacities), responding_count >= kNarrowDataStripCount};
}

}  // namespace

PoolSpace make_pool_space(const Config& config, std::span<const DriveStatus> drives, SpaceUsage usage) {
    std::vector<DriveGroupCapacity> drive_groups(drives.size() / kDriveGroupSize);
    for (size_t index = 0; index < drive_groups.size(); ++index) {
        drive_groups[index] = get_drive_group_capacity(config, drives.subspan(index * kDriveGroupSize, kDriveGroupSize),
                                                       usage.drive_group_bytes.get_bytes(index));
    }
    PoolSpace pool = PoolSpace::make(std::move(drive_groups), std::move(usage));
    const auto has_lost_bucket = [](const DriveStatus& drive) {
        return drive.is_responding && drive.report.object_store.access == BucketAccess::kLost;
    };
    pool.is_bucket_lost =
        2 * std::ranges::count_if(drives, has_lost_bucket) > std::ranges::count_if(drives, &DriveStatus::is_responding);
    return pool;
}

PoolSpace make_pool_space(const Config& config, const ArrayStatus& status) {
    SpaceUsage usage;
    for (const ShardStatus& shard : status.shards) usage.add_usage(shard.usage);
    return make_pool_space(config, status.drives, std::move(usage));
}

bool has_undersized_drive(std::span<const DriveStatus> drives, const PoolSpace& pool) {
    constexpr double kMaxStoredFraction = 1.1;  // Backpressure stops writes below this.
    for (size_t index = 0; index < drives.size(); ++index) {
        const size_t drive_group = index / kDriveGroupSize;
        const bool exceeds_smallest_drive = kNarrowDataStripCount * drives[index].report.local_disk.capacity_bytes >
                                            pool.drive_groups[drive_group].capacity_bytes;
        if (exceeds_smallest_drive && get_stored_fraction(pool, drive_group) > kMaxStoredFraction) return true;
    }
    return false;
}

VolumeUsage get_volume_usage(const ArrayStatus& status, const Volume& volume) {
    return volume.shard < status.shards.size() ? find_volume_usage(status.shards[volume.shard].volumes, volume.id)
                                               : VolumeUsage();
}

uint64_t get_used_bytes(const ArrayStatus& status, const Volume& volume) {
    return get_volume_usage(status, volume).used_bytes;
}

}  // namespace vdarray
