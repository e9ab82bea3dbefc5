#include "controller/control_plane/catalog_enforcement.h"

#include "controller/control_plane/worker_pool.h"

namespace vdarray {

Task<Status> wait_for_catalog_enforcement(const WorkerContext& context, std::set<ShardId> shards,
                                          uint64_t catalog_version) {
    const WorkerPool workers(context);
    if (co_await await_with_timeout(workers.enforce_catalog(std::move(shards), catalog_version),
                                    10 * context.config.array.failure_timeout))
        co_return Status();
    co_return make_error(
        StatusCode::kUnavailable,
        "the change is stored, but a shard has not confirmed that it is in force; `vdarray status` gives the cause");
}

}  // namespace vdarray
