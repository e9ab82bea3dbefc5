#include "controller/control_plane/control_components.h"

namespace vdarray {
namespace {

Task<RestartVerdict> check_catalog_restart(ControlComponents& components, RestartQuery query) {
    const Status status = co_await components.registry.check_fenced_drives(query.array_id, query.drives);
    if (!status.ok()) co_return RestartVerdict{status};
    co_return co_await components.restarts.check_restart(query);
}

}  // namespace

ControlComponents::ControlComponents(const Options& options, PeerLink::Listener& listener,
                                     Callback<const Catalog&> on_catalog)
    : runtime(options.runtime),
      config(options.context.config),
      bucket_guard(options.bucket_guard),
      bucket_access(options.bucket_access),
      keys(options.keys),
      workers(options.context),
      placement(runtime.executor, options.context, workers),
      drives(runtime, config, options.context.controller.index),
      peer(runtime, config, listener),
      catalog_store(runtime, peer),
      catalog_takeover(config, options.context.controller, kCatalogShard,
                       std::bind_front(check_catalog_restart, std::ref(*this))),
      catalog(runtime.replace_object_store(catalog_store), config, drives.get_catalog_drive_group(), catalog_takeover,
              peer, workers, std::move(on_catalog)),
      registry(runtime, config, drives, catalog),
      log_mover(config, options.context.controller, drives, catalog),
      collector(runtime, config, peer, workers, drives, catalog.get_snapshot()),
      fork_detector(runtime.replace_object_store(options.unprotected_store), drives),
      bucket_verifier(runtime.replace_object_store(options.unprotected_store), config, options.context.controller.index,
                      bucket_guard, drives, catalog, fork_detector),
      restarts({runtime.replace_object_store(options.unprotected_store), config, bucket_guard, drives, peer, workers,
                catalog, fork_detector}) {}

}  // namespace vdarray
