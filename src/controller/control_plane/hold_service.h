// The leader's part of holds. See docs/recovery.md.
#pragma once

#include "controller/array_status.h"
#include "controller/control_plane/catalog_service.h"

namespace vdarray {

// Activates each pending hold that every shard has taken, and removes released holds. Never returns.
//
// Invariant: the bucket has the catalog of a hold only while every shard keeps the hold's segments.
Task<> run_hold_service(Runtime runtime, CatalogService& catalog, std::function<Task<ArrayStatus>()> get_status);

}  // namespace vdarray
