#pragma once

#include "controller/array_status.h"

namespace vdarray {

// `usage` is the sum over all shards. A drive group has the capacity of its smallest local disk in every slot.
PoolSpace make_pool_space(const Config& config, std::span<const DriveStatus> drives, SpaceUsage usage);
PoolSpace make_pool_space(const Config& config, const ArrayStatus& status);

struct DriveCapacity {
    uint64_t size_bytes = 0;  // The sum of the lowest drive.data_capacity of each drive group.
    bool is_complete = true;  // A drive of each drive group has reported its value.
};
DriveCapacity get_drive_capacity(std::span<const DriveStatus> drives);
// True if the capacity of `pool` may result from a mistaken drive.data_capacity, and must cause no purge. Either that
// was lowered after the deletions, or one drive is smaller than the others and far too small for the stored data.
bool is_capacity_lowered(const Catalog& catalog, std::span<const DriveStatus> drives, const PoolSpace& pool);

// The drives that share segments with one drive, including that drive.
struct SegmentDrives {
    std::span<const DriveStatus> get_statuses(const ArrayStatus& status) const {
        return std::span(status.drives).subspan(first_drive, count);
    }
    std::string describe_drive_groups() const;

    size_t first_drive = 0;
    size_t count = 0;
};
// Returns the drive group of `drive`, and also the paired one if they can have wide segments.
SegmentDrives get_segment_drives(const Config& config, const ArrayStatus& status, size_t drive);

VolumeUsage get_volume_usage(const ArrayStatus& status, const Volume& volume);
uint64_t get_used_bytes(const ArrayStatus& status, const Volume& volume);

}  // namespace vdarray
