#include "controller/pool_status.h"

namespace vdarray {
namespace {

bool has_reported_capacity(const DriveStatus& drive) {
    return drive.report.array_id != 0 && drive.report.local_disk.capacity_bytes > 0;
}

DriveGroupCapacity get_drive_group_capacity(const Config& config, std::span<const DriveStatus> drives,
                                            uint64_t stored_bytes) {
    std::vector<uint64_t> capacities;
    size_t responding_count = 0;
    for (const DriveStatus& drive : drives) {
        if (!has_reported_capacity(drive)) continue;
        capacities.push_back(drive.report.local_disk.capacity_bytes);
        responding_count += drive.is_responding;
    }
    // No drive has answered since this controller started, or the drive group has not been formatted.
    if (capacities.empty())
        return {stored_bytes == 0 ? 0 : std::max(stored_bytes, config.get_drive_group_capacity()), false};
    return {kNarrowDataStripCount * std::ranges::min(capacities), responding_count >= kNarrowDataStripCount};
}

bool has_undersized_drive(std::span<const DriveStatus> drives, const PoolSpace& pool) {
    constexpr double kMaxStoredFraction = 1.1;  // Backpressure stops writes below this.
    for (size_t index = 0; index < drives.size(); ++index) {
        const size_t drive_group = index / kDriveGroupSize;
        const bool exceeds_smallest_drive = std::ranges::any_of(
            drives.subspan(drive_group * kDriveGroupSize, kDriveGroupSize), [&](const DriveStatus& other) {
                return has_reported_capacity(other) &&
                       other.report.local_disk.capacity_bytes < drives[index].report.local_disk.capacity_bytes;
            });
        if (exceeds_smallest_drive && get_stored_fraction(pool, drive_group) > kMaxStoredFraction) return true;
    }
    return false;
}

}  // namespace

PoolSpace make_pool_space(const Config& config, std::span<const DriveStatus> drives, SpaceUsage usage) {
    std::vector<DriveGroupCapacity> drive_groups(drives.size() / kDriveGroupSize);
    for (size_t index = 0; index < drive_groups.size(); ++index) {
        drive_groups[index] = get_drive_group_capacity(config, drives.subspan(index * kDriveGroupSize, kDriveGroupSize),
                                                       usage.drive_group_bytes.get_bytes(index));
    }
    PoolSpace pool = PoolSpace::make(std::move(drive_groups), std::move(usage), config.store.segment_width);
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

DriveCapacity get_drive_capacity(std::span<const DriveStatus> drives) {
    DriveCapacity capacity;
    for (; drives.size() >= kDriveGroupSize; drives = drives.subspan(kDriveGroupSize)) {
        std::optional<uint64_t> lowest_bytes;
        for (const DriveStatus& drive : drives.first(kDriveGroupSize)) {
            if (has_reported_capacity(drive))
                lowest_bytes = std::min(lowest_bytes.value_or(UINT64_MAX), drive.report.local_disk.capacity_bytes);
        }
        capacity.is_complete &= lowest_bytes.has_value();
        capacity.size_bytes += lowest_bytes.value_or(0);
    }
    return capacity;
}

bool is_capacity_lowered(const Catalog& catalog, std::span<const DriveStatus> drives, const PoolSpace& pool) {
    return get_drive_capacity(drives).size_bytes < catalog.drive_capacity_bytes || has_undersized_drive(drives, pool);
}

std::string SegmentDrives::describe_drive_groups() const {
    const size_t first = first_drive / kDriveGroupSize;
    return count == kDriveGroupSize ? fmt::format("drive group {}", first)
                                    : fmt::format("drive groups {} and {}", first, first + 1);
}

SegmentDrives get_segment_drives(const Config& config, const ArrayStatus& status, size_t drive) {
    const size_t drive_group = drive / kDriveGroupSize;
    const auto has_wide_segments = [drive_group](const ShardStatus& shard) {
        return shard.usage.drive_group_bytes.get_wide_bytes(drive_group) > 0;
    };
    const bool is_wide =
        get_paired_drive_group(drive_group) < status.drives.size() / kDriveGroupSize &&
        (config.store.segment_width == kWideSegmentWidth || std::ranges::any_of(status.shards, has_wide_segments));
    const size_t width = is_wide ? kWideSegmentWidth : kNarrowSegmentWidth;
    return {drive / width * width, width};
}

VolumeUsage get_volume_usage(const ArrayStatus& status, const Volume& volume) {
    return volume.shard < status.shards.size() ? find_volume_usage(status.shards[volume.shard].volumes, volume.id)
                                               : VolumeUsage();
}

uint64_t get_used_bytes(const ArrayStatus& status, const Volume& volume) {
    return get_volume_usage(status, volume).used_bytes;
}

}  // namespace vdarray
