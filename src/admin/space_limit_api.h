// The part of the admin API that sets and lists quotas and reservations.
#pragma once

#include "admin/blocking_controller.h"
#include "admin/http_server.h"
#include "catalog/space_limits.h"

namespace vdarray {

// Reads the fields quota_bytes and reserved_bytes.
Result<SpaceLimitChanges> read_space_limits(const Json& body);
// Makes `update`, which applies `changes`, fail if it reserves more than the pool has.
CatalogUpdate add_reservation_check(BlockingController& controller, const SpaceLimitChanges& changes,
                                    CatalogUpdate update);
void add_volume_group_routes(HttpServer& server, BlockingController& controller);

}  // namespace vdarray
