#include "controller/data_path/worker.h"

namespace vdarray {

// Each worker has its own boot id, so that no two workers use the same epoch for a shard.
Worker::Worker(const Runtime& runtime, const WorkerContext& context, size_t index)
    : runtime_(runtime),
      context_(context),
      index_(index),
      routers_(runtime, context, index, *this),
      shards_({runtime,
               [&context](const RestartQuery& query) {
                   return run_task_on(context.control_tasks,
                                      [&context, query] { return context.control_plane->check_restart(query); });
               },
               context.config,
               {context.controller.index, context.controller.boot_id + static_cast<uint32_t>(index)},
               context.background_threads,
               context.bulk_read_threads,
               context.collection_budget,
               context.data_keys,
               catalog_,
               *this,
               context.find_log_stream(index)}),
      transport_(runtime, context, routers_, shards_),
      gate_(runtime, context.config.array, [this] { return confirm_view(); }),
      topology_timer_(runtime.executor),
      tasks_(runtime.executor) {}

void Worker::submit(IoRequest request, Callback<IoResult> on_complete) {
    // These requests have no client, and can arrive before the first view. Their owner confirms the epoch. A wait for
    // the view would also lengthen the pause of admission at a barrier.
    if (request.operation == IoOperation::kEnforceCatalog || is_control_operation(request.operation))
        return routers_.submit(std::move(request), std::move(on_complete));
    // The admin port opens before the first view, and the ports of the hosts after it.
    if (!view_gate_) {
        return runtime_.executor.post(
            [on_complete = std::move(on_complete)]() mutable { on_complete({.status = IoStatus::kCancelled}); });
    }
    routers_.submit(std::move(request), view_gate_->guard_reply(std::move(on_complete)));
}

void Worker::set_view(Epoch view) {
    if (!view_gate_) {
        view_gate_.emplace(runtime_.executor, context_.config.array, shards_.get_batcher(kCatalogDriveGroup),
                           [this] { return confirm_view(); });
    }
    view_ = view;
    view_gate_->set_view(view);
}

void Worker::cancel_requests(ShardId shard, ConnectionId connection) { routers_.cancel_requests(shard, connection); }

void Worker::transfer_shard(ShardId shard, Worker& target) {
    shards_.release_without_flush(shard);
    const ShardEpoch last_owner{shard, routers_.get_router(shard).get_owner()};
    target.runtime_.executor.post([&target, last_owner] { target.shards_.record_epoch(last_owner); });
    routers_.transfer_router(shard, target.routers_);
}

// Each worker has its own link to the peer, so later pieces could overtake open ones.
Task<bool> Worker::transfer_remote_shard(ShardId shard, Worker& target) {
    constexpr Duration kDrainTimeout = 5ms;
    const Instant deadline = runtime_.executor.get_time() + kDrainTimeout;
    while (routers_.get_router(shard).has_open_pieces()) {
        const bool has_timed_out = runtime_.executor.get_time() >= deadline;
        routers_.get_router(shard).set_draining(!has_timed_out);
        if (has_timed_out) co_return false;
        co_await sleep_for(100us);
    }
    transfer_shard(shard, target);
    co_return true;
}

void Worker::on_view_superseded(Epoch view) {
    context_.control_tasks.get_executor().post(
        [&context = context_, view] { context.control_plane->on_view_superseded(view); });
}

void Worker::on_shard_open(ShardEpoch owner) {
    transport_.announce_owner(owner);
    broadcast_locality(owner.shard, true);
}

void Worker::broadcast_locality(ShardId shard, bool is_local) {
    for (Worker* worker : context_.workers) {
        worker->runtime_.executor.post([worker, shard, is_local] {
            worker->local_shards_[shard] = is_local;
            worker->schedule_frontend_notification();
        });
    }
}

// Shards move in bursts, which hosts should see as one change.
void Worker::schedule_frontend_notification() {
    if (!topology_timer_.is_pending()) topology_timer_.start(1ms, [this] { notify_frontends(); });
}

void Worker::flush_frontend_notification() {
    if (topology_timer_.is_pending()) notify_frontends();
}

void Worker::notify_frontends() {
    topology_timer_.cancel();
    for (Frontend* frontend : context_.frontends) frontend->on_topology_change(index_);
}

Status Worker::open_ports() {
    for (Frontend* frontend : context_.frontends) RETURN_IF_ERROR(frontend->open_ports(index_));
    return {};
}

void Worker::reset() {
    for (Frontend* frontend : context_.frontends) frontend->reset_clients(index_);
    shards_.release_all_without_flush();
    transport_.set_session({});
    routers_.reset();
    if (view_gate_) view_gate_->discard_replies();
}

void Worker::set_catalog(CatalogSnapshot catalog) {
    if (catalog_ && catalog->version <= catalog_->version) return;
    catalog_ = std::move(catalog);
    routers_.set_volume_limits(*catalog_);
    shards_.visit_owners([](ShardId, ShardOwner& owner) { owner.apply_catalog(); });
    schedule_frontend_notification();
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

Task<Result<CatalogSnapshot>> Worker::read_committed_catalog() {
    return cache_catalog(run_task_on(
        context_.control_tasks, [&context = context_] { return context.control_plane->read_committed_catalog(); }));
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
    if (attachment) return attachment;
    attachments_[volume] = attachment = std::make_shared<Unit>();
    reported_attachments_.reset();
    return attachment;
}

void Worker::set_pool_space(const PoolSpace& pool) {
    shards_.visit_owners([&](ShardId /*shard*/, ShardOwner& owner) { owner.set_pool_space(pool); });
}

WorkerReport Worker::take_report() {
    WorkerReport report{shards_.get_statuses(), {}, transport_.is_linked_to_peer()};
    report.unreachable_slots = shards_.get_unreachable_slots();
    for (ShardStatus& shard : report.shards) shard.worker = index_;
    for (Frontend* frontend : context_.frontends) {
        if (HostPathList paths = frontend->get_host_paths(index_)) report.host_path_lists.push_back(std::move(paths));
    }
    if (!reported_attachments_) {
        std::erase_if(attachments_, [](const auto& entry) { return entry.second.expired(); });
        reported_attachments_ = std::make_shared<AttachmentMap>(attachments_);
    }
    report.attachments = reported_attachments_;
    return report;
}

}  // namespace vdarray
