// The leader's part of the holds in the catalog. See docs/restore-points.md.
#pragma once

#include "controller/control_plane/marker_service.h"

namespace vdarray {

// Takes the pending holds, and removes the releasing ones. Must be cancelled when the leadership ends.
Task<> run_hold_service(Runtime runtime, CatalogService& catalog, MarkerService& markers);

}  // namespace vdarray
