// The member `replica` of the status.
#pragma once

#include "admin/health.h"
#include "admin/json.h"

namespace vdarray {

// Gives null without [replica].
Json describe_replica(const Config& config, const ArrayStatus& status, const HealthReport& report);

}  // namespace vdarray
