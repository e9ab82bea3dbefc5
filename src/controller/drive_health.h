// Derives from the status which drives count toward the failure budget, and which can stop or be replaced.
#pragma once

#include <bitset>

#include "controller/array_status.h"

namespace vdarray {

struct DriveHealth {
    bool is_member = false;            // Of every shard in its drive group, so it counts toward their quorums.
    bool can_stop = false;             // Its drive group would stay within the failure budget without it.
    std::string replacement_obstacle;  // Why `drive replace` refuses it. Empty if it does not.
};

struct DriveGroupHealth {
    std::array<DriveHealth, kDriveGroupSize> drives;
    std::bitset<kDriveGroupSize> admitted_slots;  // Unlike DriveHealth::is_member, ignores shards without an owner.
    size_t voter_count = 0;                       // Includes lagging members.
    size_t tolerable_failure_count = 0;
};

DriveGroupHealth assess_drive_group(const Config& config, const ArrayStatus& status, size_t drive_group);

// True if every drive is a member, and both its local disk and the bucket have all of its strips.
bool has_every_copy(const ArrayStatus& status);

// The shards whose logs are on the drive group, including the catalog shard.
std::vector<const ShardStatus*> list_drive_group_shards(const ArrayStatus& status, size_t drive_group);

}  // namespace vdarray
