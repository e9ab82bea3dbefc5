#pragma once

#include "controller/volume_service.h"

namespace vdarray {

// The part of ControllerNode that the event log needs.
struct CatalogAccess {
    std::function<CatalogSnapshot()> get_cached_catalog;
    std::function<Task<Result<CatalogSnapshot>>(CatalogUpdate)> update_catalog;
};

}  // namespace vdarray
