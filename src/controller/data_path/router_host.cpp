#include "controller/data_path/router_host.h"

#include "controller/data_path/worker.h"

namespace vdarray {

RouterHost::RouterHost(const Runtime& runtime, const WorkerContext& context, size_t worker_index,
                       ShardRouter::Listener& listener)
    : runtime_(runtime),
      context_(context),
      worker_index_(worker_index),
      listener_(listener),
      scheduler_(runtime.executor, {context.delay_reports, worker_index}) {
    for (size_t shard = 0; shard < homes_.size(); ++shard) homes_[shard] = context.get_initial_home(shard);
}

RouterHost& RouterHost::get_host(size_t worker_index) const { return context_.workers[worker_index]->get_routers(); }

// A request or result that crosses a reset is dropped.
void RouterHost::submit(IoRequest request, Callback<IoResult> on_complete) {
    const ShardId shard = request.shard;
    if (request.prover != nullptr && request.submission.number == 0 && is_mutation(request.operation))
        request.submission = {++submission_counts_[shard], static_cast<uint32_t>(worker_index_)};
    if (homes_[shard] == worker_index_) return get_router(shard).submit(std::move(request), std::move(on_complete));
    run_on_home(shard, [reset_count = reset_count_, request = std::move(request),
                        on_complete = make_remote_callback(std::move(on_complete))](Worker& worker) mutable {
        RouterHost& home = worker.get_routers();
        if (home.reset_count_ == reset_count) home.submit(std::move(request), std::move(on_complete));
    });
}

// Deferred, because the caller can be inside a callback of the router, and so that connections share one scan.
void RouterHost::cancel_requests(ShardId shard, ConnectionId connection) {
    closed_connections_[shard].insert(connection);
    if (routers_[shard]) routers_[shard]->block_connection(connection);
    if (cancellation_timer_.is_pending()) return;
    cancellation_timer_.start(0ns, [this] {
        for (auto& [id, connections] : std::exchange(closed_connections_, {})) {
            run_on_home(id, [id, connections = std::move(connections)](Worker& home) {
                if (const auto& router = home.get_routers().routers_[id]) router->cancel_requests(connections);
            });
        }
    });
}

void RouterHost::exempt_waiting_requests(ShardId shard, VolumeId volume) {
    run_on_home(shard, [volume](Worker& home) { home.get_routers().scheduler_.exempt_waiting_requests(volume); });
}

void RouterHost::finish_proof(const ProofRequest& request, bool is_proven) {
    run_on_home(request.shard, [request, is_proven](Worker& home) {
        if (const auto& router = home.get_routers().routers_[request.shard]) router->finish_proof(request, is_proven);
    });
}

void RouterHost::set_volume_limits(const Catalog& catalog) {
    scheduler_.set_volume_limits(catalog);
    AccessCache access;
    for (const std::unique_ptr<ShardRouter>& router : routers_) {
        if (router) router->refuse_revoked_requests(catalog, access);
    }
}

void RouterHost::reset() {
    ++reset_count_;
    submission_counts_ = {};
    for (std::unique_ptr<ShardRouter>& router : routers_) {
        if (router) router->leave_worker();
        router.reset();
    }
    remote_callbacks_.clear();
}

ShardRouter& RouterHost::get_router(ShardId shard) {
    std::unique_ptr<ShardRouter>& router = routers_.at(shard);
    if (!router) router = std::make_unique<ShardRouter>(runtime_, context_.controller.index, scheduler_, listener_);
    return *router;
}

void RouterHost::transfer_router(ShardId shard, RouterHost& target) {
    for (RoutedRequest* request : get_router(shard).leave_worker()) {
        request->on_complete = make_remote_callback(std::move(request->on_complete));
    }
    homes_[shard] = target.worker_index_;
    target.runtime_.executor.post(
        [&target, shard, reset_count = reset_count_, router = std::move(routers_[shard])]() mutable {
            target.homes_[shard] = target.worker_index_;
            if (target.reset_count_ != reset_count) return;
            target.routers_[shard] = std::move(router);
            target.routers_[shard]->join_worker(target.runtime_.executor, target.scheduler_, target.listener_);
        });
}

Callback<IoResult> RouterHost::make_remote_callback(Callback<IoResult> callback) {
    const uint64_t id = next_remote_callback_id_++;
    remote_callbacks_.emplace(id, std::move(callback));
    return [this, id](IoResult result) {
        runtime_.executor.post([this, id, result = std::move(result)]() mutable {
            if (auto entry = remote_callbacks_.extract(id)) entry.mapped()(std::move(result));
        });
    };
}

}  // namespace vdarray
