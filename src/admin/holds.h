// Holds in the admin API.
#pragma once

#include "admin/json.h"
#include "catalog/catalog.h"
#include "common/status.h"

namespace vdarray {

constexpr size_t kMaxHoldCount = 16;

// Adds a pending hold with the random `id`. It replaces a pending one of that name, which can lack later writes.
Status add_hold(Catalog& catalog, HoldId id, const std::string& name, uint64_t creation_time_ms);
// Marks the holds with this name, for the leader to remove.
Status release_hold(Catalog& catalog, const std::string& name);
Json describe_holds(const Catalog& catalog);

}  // namespace vdarray
