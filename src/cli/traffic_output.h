// Text forms of the API's Traffic objects.
#pragma once

#include "cli/output.h"

namespace vdarray {

// Appends a row each for writes, reads and waiting requests.
void add_traffic_rows(const Json& traffic, Table& table);
// Describes the highest of the p99 latencies and the age of the oldest waiting request.
std::string format_worst_latency(const Json& traffic);

}  // namespace vdarray
