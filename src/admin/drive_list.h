// The JSON form of the drives in a request to expand the array.
#pragma once

#include "admin/json.h"
#include "common/config.h"
#include "common/status.h"

namespace vdarray {

Json format_drive_list(const std::vector<DriveNodeConfig>& drives);
Result<std::vector<DriveNodeConfig>> parse_drive_list(const Json& list);

}  // namespace vdarray
