// Decides which spare replaces which drive.
#pragma once

#include "controller/drive_health.h"

namespace vdarray {

using SparePlan = std::map<uint16_t, DriveNodeConfig>;  // The spare for each drive index.

// Returns why no spare may replace the failed `drive` now, or an empty string.
std::string find_spare_obstacle(const ArrayStatus& status, size_t drive);

// Matches the available spares to `overdue_drives`, starting with the drive groups that have lost the most. A drive
// with an obstacle is included only if it is already evicted.
SparePlan plan_replacements(const ArrayStatus& status, std::vector<uint16_t> overdue_drives);

size_t count_available_spares(const ArrayStatus& status);

}  // namespace vdarray
