#include "controller/control_plane/catalog_enforcement.h"

#include "controller/control_plane/worker_pool.h"

namespace vdarray {
namespace {

Task<Status> wait_for_confirmation(const WorkerContext& context, Task<> confirmation, std::string_view enforcer) {
    if (co_await await_with_timeout(std::move(confirmation), 10 * context.config.array.failure_timeout))
        co_return Status();
    co_return make_error(
        StatusCode::kUnavailable,
        "the change is stored, but a {} has not confirmed that it is in force; `vdarray status` gives the cause",
        enforcer);
}

}  // namespace

Task<Status> wait_for_catalog_enforcement(const WorkerContext& context, std::set<ShardId> shards,
                                          uint64_t catalog_version) {
    const WorkerPool workers(context);
    co_return co_await wait_for_confirmation(context, workers.enforce_catalog(std::move(shards), catalog_version),
                                             "shard");
}

Task<Status> wait_for_controller_enforcement(const WorkerContext& context, Task<> application) {
    return wait_for_confirmation(context, std::move(application), "controller");
}

}  // namespace vdarray
