#pragma once

#include "admin/json.h"
#include "common/metrics.h"

namespace vdarray {

// Exports the result of describe_status as gauges.
void export_status_metrics(const Json& status, Metrics& metrics);

}  // namespace vdarray
