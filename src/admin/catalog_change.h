// How the handlers of the admin API change the catalog.
#pragma once

#include "admin/api_request.h"
#include "admin/blocking_controller.h"
#include "catalog/catalog_edits.h"

namespace vdarray {

// Returns `update`, which then fails if the request's token is revoked or its base version is outdated at that moment.
CatalogUpdate add_request_checks(const ApiRequest& request, CatalogUpdate update, ChangeScope scope);
// Applies `update` unless the request is outdated: see record_name_changes. The default scope is `request.name`.
Result<CatalogSnapshot> change_catalog(BlockingController& controller, const ApiRequest& request, CatalogUpdate update,
                                       std::optional<ChangeScope> scope = std::nullopt);
// As change_catalog, for a change that affects I/O. Success, and an error that is_already_applied, mean that both
// controllers enforce it. What only removes access needs confirm_revocations instead.
Result<CatalogSnapshot> change_and_enforce_catalog(BlockingController& controller, const ApiRequest& request,
                                                   CatalogUpdate update,
                                                   std::optional<ChangeScope> scope = std::nullopt);
// Returns once both controllers enforce the last catalog that `controller` has read or written.
Status enforce_on_controllers(BlockingController& controller);
// For a change that makes its own update of the catalog. Gives kAborted if `request.base_version` has expired.
Status check_base_version(BlockingController& controller, const ApiRequest& request);
// Returns once `shards` refuse the requests that `catalog` forbids.
Status confirm_revocations(BlockingController& controller, const CatalogSnapshot& catalog,
                           const std::set<ShardId>& shards);

}  // namespace vdarray
