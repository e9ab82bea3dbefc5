// The leader's replacement of failed drives by spares. See docs/spares.md.
#pragma once

#include "controller/control_plane/spare_pool.h"

namespace vdarray {

// Evicts each overdue drive for which there is a spare, and assigns its slot once every shard has vacated it. The task
// must end with the leadership.
Task<> run_spare_service(Runtime runtime, SparePool& spares, CatalogService& catalog,
                         std::function<Task<ArrayStatus>()> get_status);

}  // namespace vdarray
