#pragma once

#include "admin/json.h"
#include "common/metrics.h"

namespace vdarray {

// Exports the result of describe_status as gauges.
void export_status_metrics(const Json& status, bool may_name_volumes, Metrics& metrics);

}  // namespace vdarray
