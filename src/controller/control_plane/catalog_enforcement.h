// Waits until a change of the catalog is in force. These give kUnavailable if that outlasts a takeover.
#pragma once

#include <set>

#include "controller/data_path/worker_context.h"

namespace vdarray {

// Sends IoOperation::kEnforceCatalog to each shard. Owners enforce grants, deletions and reservations for the requests
// of both controllers, so a controller that only forwards requests need not answer.
Task<Status> wait_for_catalog_enforcement(const WorkerContext& context, std::set<ShardId> shards,
                                          uint64_t catalog_version);
// For the changes that routers and client connections enforce. `application` is that of
// Coordinator::wait_until_catalog_is_applied.
Task<Status> wait_for_controller_enforcement(const WorkerContext& context, Task<> application);

}  // namespace vdarray
