// Ends the snapshot locks that were stored while a clock was ahead, once the array has run for their duration.
#pragma once

#include "controller/control_plane/catalog_service.h"

namespace vdarray {

// Never returns, and must end with the leadership.
Task<> run_future_lock_expiry(CatalogService& catalog);

}  // namespace vdarray
