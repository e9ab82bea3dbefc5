// What a restored array observes of the array that it was restored from. See docs/recovery.md.
#pragma once

#include "controller/array_status.h"
#include "controller/control_plane/restore_point_publisher.h"

namespace vdarray {

// Runs on the leader. Records in the catalog when every live strip is under the array's own prefix, and returns.
Task<> release_source_when_copied(CatalogService& catalog, RestorePointPublisher& restore_points,
                                  std::function<Task<ArrayStatus>()> get_status);

// Keeps in `running_ids` the running ancestors whose host-visible identifiers this array has kept.
Task<> watch_source_array(Runtime runtime, CatalogService& catalog, std::vector<ArrayId>& running_ids);

}  // namespace vdarray
