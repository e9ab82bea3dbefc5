// Where writes spent their time in the controllers, from the metrics of io/write_tracer.h.
#pragma once

#include <map>
#include <string>

#include "admin/json.h"

namespace vdarray {

struct StageTotals {
    double write_count = 0;
    std::map<std::string, double> seconds;  // By stage.
};

// The totals of the writes that took at least the key, in seconds.
using StageSample = std::map<double, StageTotals>;

// Returns the mean microseconds per stage of the slowest `share` of the writes between the samples, or null.
Json describe_write_stages(const StageSample& before, const StageSample& after, double share);

}  // namespace vdarray
