// How the handlers of the admin API change the catalog.
#pragma once

#include "admin/api_request.h"
#include "admin/blocking_controller.h"
#include "catalog/catalog_edits.h"

namespace vdarray {

// Applies `update` unless the request is outdated: see record_name_changes. The default scope is `request.name`.
Result<CatalogSnapshot> change_catalog(BlockingController& controller, const ApiRequest& request, CatalogUpdate update,
                                       std::optional<ChangeScope> scope = std::nullopt);
// For a change that makes its own update of the catalog. Gives kAborted if `request.base_version` has expired.
Status check_base_version(BlockingController& controller, const ApiRequest& request);
// Returns once `shards` refuse the requests that `catalog` forbids.
Status confirm_revocations(BlockingController& controller, const CatalogSnapshot& catalog,
                           const std::set<ShardId>& shards);

}  // namespace vdarray
