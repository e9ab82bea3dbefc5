// What a restored array observes of the array that it was restored from. See docs/recovery.md.
#pragma once

#include "controller/array_status.h"
#include "controller/control_plane/catalog_service.h"

namespace vdarray {

// Runs on the leader. Records in the catalog when every live strip is under the array's own prefix, and returns.
Task<> release_source_when_copied(CatalogService& catalog, std::function<Task<ArrayStatus>()> get_status);

// Keeps `is_running` true while a source whose host-visible identifiers this array has kept is running.
Task<> watch_source_array(Runtime runtime, CatalogService& catalog, bool& is_running);

}  // namespace vdarray
