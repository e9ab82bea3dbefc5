#include "controller/data_path/worker.h"

namespace vdarray {

// Each worker has its own boot id, so that no two workers use the same epoch for a shard.
Worker::Worker(const Runtime& runtime, const WorkerContext& context, size_t index)
    : runtime_(runtime),
      context_(context),
      index_(index),
      bulk_pacer_(runtime.executor, [this] { resume_requests(); }),
      limiter_(runtime.executor,
               [this](IoRequest request, Callback<IoResult> on_complete) {
                   const ShardId shard = request.shard;
                   if (homes_[shard] != index_) return submit_to_home(std::move(request), std::move(on_complete));
                   get_router(shard).submit(std::move(request), std::move(on_complete));
               }),
      shards_({runtime,
               context.config,
               {context.controller.index, context.controller.boot_id + static_cast<uint32_t>(index)},
               context.background_threads,
               catalog_,
               *this}),
      peer_(runtime, context.config, *this),
      gate_(runtime, context.config.array, [this] { return confirm_view(); }),
      read_timer_(runtime.executor),
      topology_timer_(runtime.executor),
      tasks_(runtime.executor) {
    for (size_t shard = 0; shard < homes_.size(); ++shard) homes_[shard] = context.get_initial_home(shard);
}

void Worker::submit(IoRequest request, Callback<IoResult> on_complete) {
    if (homes_[request.shard] != index_) return submit_to_home(std::move(request), std::move(on_complete));
    limiter_.submit(std::move(request), std::move(on_complete));
}

// Deferred, because the caller can be inside a callback of the router.
void Worker::cancel_requests(ShardId shard, ConnectionId connection) {
    runtime_.executor.defer([this, shard, connection] {
        limiter_.cancel_requests(connection);  // It keeps its requests when their shard moves.
        run_on_home(shard, [shard, connection](Worker& home) {
            home.limiter_.cancel_requests(connection);
            if (home.routers_[shard]) home.routers_[shard]->cancel_requests(connection);
        });
    });
}

// A request or result that crosses a reset is dropped.
void Worker::submit_to_home(IoRequest request, Callback<IoResult> on_complete) {
    const ShardId shard = request.shard;
    run_on_home(shard, [reset_count = reset_count_, request = std::move(request),
                        on_complete = make_remote_callback(std::move(on_complete))](Worker& home) mutable {
        if (home.reset_count_ == reset_count) home.limiter_.submit(std::move(request), std::move(on_complete));
    });
}

Callback<IoResult> Worker::make_remote_callback(Callback<IoResult> callback) {
    const uint64_t id = next_remote_callback_id_++;
    remote_callbacks_.emplace(id, std::move(callback));
    return [this, id](IoResult result) {
        runtime_.executor.post([this, id, result = std::move(result)]() mutable {
            if (auto entry = remote_callbacks_.extract(id)) entry.mapped()(std::move(result));
        });
    };
}

void Worker::transfer_shard(ShardId shard, Worker& target) {
    shards_.release_without_flush(shard);
    get_router(shard).prepare_transfer(target.runtime_.executor, target, [this](Callback<IoResult> callback) {
        return make_remote_callback(std::move(callback));
    });
    homes_[shard] = target.index_;
    target.runtime_.executor.post(
        [&target, shard, reset_count = reset_count_, router = std::move(routers_[shard])]() mutable {
            target.homes_[shard] = target.index_;
            target.shards_.record_epoch({shard, router->get_owner()});
            if (target.reset_count_ != reset_count) return;
            target.routers_[shard] = std::move(router);
            target.routers_[shard]->resume_requests();
        });
}

ShardRouter& Worker::get_router(ShardId shard) {
    std::unique_ptr<ShardRouter>& router = routers_.at(shard);
    if (!router)
        router = std::make_unique<ShardRouter>(runtime_, context_.controller.index,
                                               static_cast<ShardRouter::Listener&>(*this));
    return *router;
}

void Worker::count_started_read() {
    ++started_read_count_;
    if (can_start_read() || read_timer_.is_pending()) return;
    read_timer_.start(0ns, [this] {
        started_read_count_ = 0;
        resume_requests();
    });
}

// The router after the one that reaches the limit on reads comes first next time.
void Worker::resume_requests() {
    const ShardId first_shard = next_resumed_shard_;
    for (size_t step = 0; step < routers_.size(); ++step) {
        const ShardId shard = (first_shard + step) % routers_.size();
        if (!routers_[shard]) continue;
        if (can_start_read()) next_resumed_shard_ = shard + 1;
        routers_[shard]->resume_requests();
    }
}

void Worker::on_view_superseded(Epoch view) {
    context_.control_tasks.get_executor().post(
        [&context = context_, view] { context.control_plane->on_view_superseded(view); });
}

void Worker::on_shard_open(ShardEpoch owner) {
    if (session_view_ != Epoch{}) peer_.send(ShardAnnouncement{session_view_, owner});
    get_router(owner.shard).set_owner(owner.epoch);
    broadcast_locality(owner.shard, true);
}

void Worker::broadcast_locality(ShardId shard, bool is_local) {
    for (Worker* worker : context_.workers) {
        worker->runtime_.executor.post([worker, shard, is_local] {
            worker->local_shards_[shard] = is_local;
            worker->notify_frontends();
        });
    }
}

// Shards move in bursts, which hosts should see as one change.
void Worker::notify_frontends() {
    if (topology_timer_.is_pending()) return;
    topology_timer_.start(1ms, [this] {
        for (Frontend* frontend : context_.frontends) frontend->on_topology_change(index_);
    });
}

Status Worker::open_ports() {
    for (Frontend* frontend : context_.frontends) RETURN_IF_ERROR(frontend->open_ports(index_));
    return {};
}

void Worker::reset() {
    ++reset_count_;
    for (Frontend* frontend : context_.frontends) frontend->reset_clients(index_);
    session_view_ = {};
    shards_.release_all_without_flush();
    limiter_.discard_requests();
    routers_ = {};
    remote_callbacks_.clear();
}

void Worker::set_catalog(CatalogSnapshot catalog) {
    if (catalog_ && catalog->version <= catalog_->version) return;
    catalog_ = std::move(catalog);
    limiter_.set_limits(*catalog_);
    shards_.visit_owners([](ShardId, ShardOwner& owner) { owner.apply_catalog(); });
    for (const std::unique_ptr<ShardRouter>& router : routers_) {
        if (router) router->remove_idle_volumes();
    }
    notify_frontends();
}

Task<Result<CatalogSnapshot>> Worker::cache_catalog(Task<Result<CatalogSnapshot>> source) {
    Result<CatalogSnapshot> catalog = co_await std::move(source);
    if (catalog.ok()) set_catalog(*catalog);
    co_return catalog;
}

Task<Result<CatalogSnapshot>> Worker::read_catalog() {
    return cache_catalog(
        run_task_on(context_.control_tasks, [&context = context_] { return context.control_plane->read_catalog(); }));
}

Task<Result<CatalogSnapshot>> Worker::update_catalog(CatalogUpdate update) {
    return cache_catalog(run_task_on(context_.control_tasks, [&context = context_, update = std::move(update)] {
        return context.control_plane->update_catalog(update);
    }));
}

// A reset is posted to this worker before its controller joins another view, so it arrives before that view's catalog.
Task<bool> Worker::confirm_view() { co_return (co_await read_catalog()).ok(); }

Task<uint64_t> Worker::get_allocated_size(ShardId shard, VolumeId volume) {
    co_return co_await run_on(context_.control_tasks.get_executor(), [&context = context_, shard, volume] {
        return context.control_plane->get_allocated_size(shard, volume);
    });
}

Attachment Worker::attach_volume(VolumeId volume) {
    Attachment attachment = attachments_[volume].lock();
    if (!attachment) attachments_[volume] = attachment = std::make_shared<Unit>();
    return attachment;
}

void Worker::set_pool_space(const PoolSpace& pool) {
    shards_.visit_owners([&](ShardId /*shard*/, ShardOwner& owner) { owner.set_pool_space(pool); });
}

WorkerReport Worker::take_report() {
    WorkerReport report{shards_.get_statuses(), {}, std::exchange(traffic_, {}), peer_.get_channel() != nullptr};
    for (ShardStatus& shard : report.shards) shard.worker = index_;
    for (Frontend* frontend : context_.frontends) {
        if (HostPathList paths = frontend->get_host_paths(index_)) report.host_path_lists.push_back(std::move(paths));
    }
    std::erase_if(attachments_, [](const auto& entry) { return entry.second.expired(); });
    for (const auto& [volume, attachment] : attachments_) report.attached_volumes.push_back(volume);
    return report;
}

}  // namespace vdarray
