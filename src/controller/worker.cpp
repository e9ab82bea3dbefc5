#include "controller/worker.h"

#include "common/checksum.h"
#include "common/mutation.h"

namespace vdarray {
namespace {

bool is_valid_request(const IoRequest& request) {
    const uint64_t max_length = request.operation == IoOperation::kWrite  ? kMaxRecordPayload
                                : request.operation == IoOperation::kRead ? kMiB
                                                                          : UINT64_MAX - request.offset;
    return request.operation <= IoOperation::kDropVolume && request.length <= max_length &&
           request.offset % kSectorSize == 0 && request.length % kSectorSize == 0 &&
           request.data.size() == (request.operation == IoOperation::kWrite ? request.length : 0);
}

}  // namespace

// Each worker has its own boot id, so that no two workers use the same epoch for a shard.
Worker::Worker(const Runtime& runtime, const WorkerContext& context, size_t index)
    : runtime_(runtime),
      context_(context),
      index_(index),
      bulk_pacer_(runtime.executor, [this] { resume_bulk_requests(); }),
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
      topology_timer_(runtime.executor),
      tasks_(runtime.executor) {
    for (size_t shard = 0; shard < homes_.size(); ++shard) homes_[shard] = context.get_initial_home(shard);
}

template <typename Function>
void Worker::run_on_home(ShardId shard, Function function) {
    if (homes_[shard] == index_) return function(*this);
    Worker& home = *context_.workers[homes_[shard]];
    home.get_tasks().get_executor().post(
        [&home, shard, function = std::move(function)]() mutable { home.run_on_home(shard, std::move(function)); });
}

void Worker::submit(IoRequest request, Callback<IoResult> on_complete) {
    if (homes_[request.shard] != index_) return submit_to_home(std::move(request), std::move(on_complete));
    limiter_.submit(std::move(request), std::move(on_complete));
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
            target.routers_[shard]->resume_bulk_requests();
        });
}

ShardRouter& Worker::get_router(ShardId shard) {
    std::unique_ptr<ShardRouter>& router = routers_.at(shard);
    if (!router)
        router = std::make_unique<ShardRouter>(runtime_, context_.controller.index,
                                               static_cast<ShardRouter::Listener&>(*this));
    return *router;
}

void Worker::resume_bulk_requests() {
    for (const std::unique_ptr<ShardRouter>& router : routers_) {
        if (router) router->resume_bulk_requests();
    }
}

void Worker::send_piece(Piece piece) {
    if (piece.id.epoch.get_controller() == context_.controller.index) return deliver_to_owner(std::move(piece));
    if (session_view_ == Epoch{}) return;
    Buffer data = std::move(piece.request.data);
    peer_.send(ForwardedPiece{session_view_, std::move(piece)}, std::move(data));
}

void Worker::deliver_to_owner(Piece piece) {
    ShardOwner* owner = shards_.find_owner(piece.id.shard);
    if (owner != nullptr && owner->get_epoch() == piece.id.epoch) owner->submit(std::move(piece));
}

void Worker::on_piece_result(const PieceId& id, IoResult result) {
    if (id.controller == context_.controller.index) return get_router(id.shard).complete_piece(id, std::move(result));
    if (session_view_ == Epoch{}) return;
    Buffer data = std::move(result.data);
    const uint32_t checksum = compute_crc32c(data);
    peer_.send(ForwardedResult{session_view_, id, checksum, std::move(result)}, std::move(data));
}

bool Worker::is_in_session(Epoch view) const {
    return (session_view_ != Epoch{} && view == session_view_) || !is_rule_enabled(Rule::kRejectEndedSession);
}

// The two controllers can give a shard different homes, so a message may arrive at any worker. Only the home checks its
// session, because this worker may not have started the session yet.
void Worker::on_peer_message(Channel& channel, const Message& message) {
    if (message.type == MessageType::kForwardedPiece) return receive_piece(channel, message);
    if (message.type == MessageType::kForwardedResult) return receive_result(channel, message);
    if (message.type == MessageType::kShardAnnouncement) return receive_announcement(channel, message);
    channel.close(make_error(StatusCode::kInvalidArgument, "unexpected message from the other controller"));
}

void Worker::receive_announcement(Channel& channel, const Message& message) {
    const std::optional<ShardAnnouncement> announcement = channel.parse_body<ShardAnnouncement>(message);
    if (!announcement || announcement->owner.shard >= kMaxShardCount) return;
    run_on_home(announcement->owner.shard, [view = announcement->view, owner = announcement->owner](Worker& home) {
        if (home.is_in_session(view)) home.get_router(owner.shard).set_owner(owner.epoch);
    });
}

void Worker::receive_piece(Channel& channel, const Message& message) {
    std::optional<ForwardedPiece> forwarded = channel.parse_body<ForwardedPiece>(message);
    if (!forwarded) return;
    Piece& piece = forwarded->piece;
    const ShardId shard = piece.id.shard;
    piece.request.data = Buffer::copy_from(message.attachment);
    if (compute_crc32c(piece.request.data) != piece.data_checksum || !is_valid_request(piece.request) ||
        shard >= kMaxShardCount || piece.id.controller != 1 - context_.controller.index ||
        piece.id.is_mutation != is_mutation(piece.request.operation)) {
        return channel.close(make_error(StatusCode::kDataLoss, "a forwarded request is corrupt"));
    }
    run_on_home(shard, [forwarded = *std::move(forwarded)](Worker& home) mutable {
        if (home.is_in_session(forwarded.view)) home.deliver_to_owner(std::move(forwarded.piece));
    });
}

void Worker::receive_result(Channel& channel, const Message& message) {
    std::optional<ForwardedResult> forwarded = channel.parse_body<ForwardedResult>(message);
    if (!forwarded) return;
    const ShardId shard = forwarded->id.shard;
    forwarded->result.data = message.retain_attachment();
    if (compute_crc32c(forwarded->result.data) != forwarded->data_checksum || shard >= kMaxShardCount) {
        return channel.close(make_error(StatusCode::kDataLoss, "a forwarded result is corrupt"));
    }
    run_on_home(shard, [forwarded = *std::move(forwarded)](Worker& home) mutable {
        if (!home.is_in_session(forwarded.view)) return;
        home.get_router(forwarded.id.shard).complete_piece(forwarded.id, std::move(forwarded.result));
    });
}

void Worker::set_session(Epoch view) {
    session_view_ = view;
    if (view != Epoch{} && peer_.get_channel() == nullptr) return on_peer_disconnect();
    shards_.visit_owners([&](ShardId shard, ShardOwner& owner) {
        owner.discard_waiting_pieces(1 - context_.controller.index);
        if (view != Epoch{}) peer_.send(ShardAnnouncement{view, {shard, owner.get_epoch()}});
    });
}

void Worker::on_peer_disconnect() {
    const Epoch view = session_view_;
    if (view == Epoch{}) return;
    set_session({});
    context_.control_tasks.get_executor().post(
        [&context = context_, view] { context.control_plane->on_session_failure(view); });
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

Attachment Worker::attach_volume(VolumeId volume) {
    Attachment attachment = attachments_[volume].lock();
    if (!attachment) attachments_[volume] = attachment = std::make_shared<Unit>();
    return attachment;
}

void Worker::set_group_spaces(const std::vector<GroupSpace>& spaces) {
    shards_.visit_owners([&](ShardId shard, ShardOwner& owner) {
        owner.set_group_space(spaces[get_shard_group(shard, spaces.size())]);
    });
}

WorkerReport Worker::take_report() {
    WorkerReport report{shards_.get_statuses(), {}, std::exchange(traffic_, {}), peer_.get_channel() != nullptr};
    for (ShardStatus& shard : report.shards) shard.worker = index_;
    std::erase_if(attachments_, [](const auto& entry) { return entry.second.expired(); });
    for (const auto& [volume, attachment] : attachments_) report.attached_volumes.push_back(volume);
    return report;
}

}  // namespace vdarray
