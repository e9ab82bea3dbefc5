// The routes of snapshots and their schedules.
#pragma once

#include "admin/blocking_controller.h"
#include "admin/http_server.h"

namespace vdarray {

// `controller` outlives the server.
void add_snapshot_routes(HttpServer& server, BlockingController& controller);

// Describes the active snapshots of `volume`, oldest first. Asks the owner of its shard for their sizes.
Json describe_snapshots(BlockingController& controller, const Catalog& catalog, VolumeId volume);
// Returns a catalog in which the snapshot is active. It is pending or active in `catalog`.
Result<CatalogSnapshot> wait_for_snapshot(BlockingController& controller, CatalogSnapshot catalog, VolumeId volume,
                                          const std::string& name);

}  // namespace vdarray
