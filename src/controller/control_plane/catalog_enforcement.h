// Waits until a revocation or deletion is in force. Shard owners enforce grants, so a controller that only forwards
// requests need not answer.
#pragma once

#include <set>

#include "controller/data_path/worker_context.h"

namespace vdarray {

// Sends IoOperation::kEnforceCatalog to each shard. Gives kUnavailable if one does not answer in time for a takeover.
Task<Status> wait_for_catalog_enforcement(const WorkerContext& context, std::set<ShardId> shards,
                                          uint64_t catalog_version);

}  // namespace vdarray
