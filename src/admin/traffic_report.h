// The API's representation of traffic. A latency without samples is null.
#pragma once

#include "admin/json.h"
#include "controller/array_status.h"

namespace vdarray {

Json describe_traffic(const Traffic& traffic);
// Of both controllers, with the busiest and the slowest volumes.
Json describe_array_traffic(const ArrayStatus& status, const Catalog& catalog);

}  // namespace vdarray
