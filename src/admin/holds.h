// Holds in the admin API.
#pragma once

#include "admin/json.h"
#include "common/status.h"
#include "controller/catalog.h"

namespace vdarray {

constexpr size_t kMaxHoldCount = 16;

// Adds a pending hold. Succeeds without a change if one of that name is pending.
Status add_hold(Catalog& catalog, const std::string& name, uint64_t creation_time_ms);
// Marks the hold, for the leader to remove.
Status release_hold(Catalog& catalog, const std::string& name);
Json describe_holds(const Catalog& catalog);

}  // namespace vdarray
