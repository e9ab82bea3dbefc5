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

Worker::Worker(const Runtime& runtime, const WorkerContext& context, size_t index)
    : runtime_(runtime),
      context_(context),
      index_(index),
      limiter_(runtime.executor,
               [this](IoRequest request, Callback<IoResult> on_complete) {
                   ShardRouter& router = get_router(request.shard);
                   router.submit(std::move(request), std::move(on_complete));
               }),
      shards_({runtime, context.config, context.controller, context.background_threads, catalog_, *this}),
      peer_(runtime, context.config, *this),
      gate_(runtime, context.config.array, [this] { return confirm_view(); }),
      topology_timer_(runtime.executor),
      tasks_(runtime.executor) {}

void Worker::submit(IoRequest request, Callback<IoResult> on_complete) {
    Worker& home = *context_.workers[get_home_worker(request.shard)];
    if (&home == this) return limiter_.submit(std::move(request), std::move(on_complete));
    submit_to_other_worker(home, std::move(request), std::move(on_complete));
}

// `on_complete` stays on this thread. A request or result that crosses a reset is dropped.
void Worker::submit_to_other_worker(Worker& home, IoRequest request, Callback<IoResult> on_complete) {
    const uint64_t id = next_remote_callback_id_++;
    remote_callbacks_.emplace(id, std::move(on_complete));
    home.runtime_.executor.post([this, &home, id, reset_count = reset_count_, request = std::move(request)]() mutable {
        if (home.reset_count_ != reset_count) return;
        home.limiter_.submit(std::move(request), [this, id](IoResult result) {
            runtime_.executor.post([this, id, result = std::move(result)]() mutable {
                if (auto entry = remote_callbacks_.extract(id)) entry.mapped()(std::move(result));
            });
        });
    });
}

ShardRouter& Worker::get_router(ShardId shard) {
    std::unique_ptr<ShardRouter>& router = routers_.at(shard);
    if (!router)
        router = std::make_unique<ShardRouter>(runtime_, context_.controller.index,
                                               static_cast<ShardRouter::Listener&>(*this));
    return *router;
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

template <typename Body>
std::optional<Body> Worker::parse_session_message(Channel& channel, const Message& message) {
    std::optional<Body> body = channel.parse_body<Body>(message);
    const bool has_session_ended = body && (session_view_ == Epoch{} || body->view != session_view_);
    if (has_session_ended && is_rule_enabled(Rule::kRejectEndedSession)) return std::nullopt;
    return body;
}

void Worker::on_peer_message(Channel& channel, const Message& message) {
    if (message.type == MessageType::kForwardedPiece) return receive_piece(channel, message);
    if (message.type == MessageType::kForwardedResult) return receive_result(channel, message);
    if (message.type != MessageType::kShardAnnouncement) {
        return channel.close(make_error(StatusCode::kInvalidArgument, "unexpected message from the other controller"));
    }
    const auto announcement = parse_session_message<ShardAnnouncement>(channel, message);
    if (announcement && announcement->owner.shard < kMaxShardCount) {
        get_router(announcement->owner.shard).set_owner(announcement->owner.epoch);
    }
}

void Worker::receive_piece(Channel& channel, const Message& message) {
    std::optional<ForwardedPiece> forwarded = parse_session_message<ForwardedPiece>(channel, message);
    if (!forwarded) return;
    Piece& piece = forwarded->piece;
    piece.request.data = Buffer::copy_from(message.attachment);
    if (compute_crc32c(piece.request.data) != piece.data_checksum || !is_valid_request(piece.request) ||
        piece.id.controller != 1 - context_.controller.index ||
        piece.id.is_mutation != is_mutation(piece.request.operation)) {
        return channel.close(make_error(StatusCode::kDataLoss, "a forwarded request is corrupt"));
    }
    deliver_to_owner(std::move(piece));
}

void Worker::receive_result(Channel& channel, const Message& message) {
    std::optional<ForwardedResult> forwarded = parse_session_message<ForwardedResult>(channel, message);
    if (!forwarded) return;
    forwarded->result.data = message.retain_attachment();
    if (compute_crc32c(forwarded->result.data) != forwarded->data_checksum || forwarded->id.shard >= kMaxShardCount) {
        return channel.close(make_error(StatusCode::kDataLoss, "a forwarded result is corrupt"));
    }
    get_router(forwarded->id.shard).complete_piece(forwarded->id, std::move(forwarded->result));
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

void Worker::remove_attachment(VolumeId volume) {
    if (--attachment_counts_.at(volume) == 0) attachment_counts_.erase(volume);
}

void Worker::set_group_spaces(const std::vector<GroupSpace>& spaces) {
    shards_.visit_owners([&](ShardId shard, ShardOwner& owner) {
        owner.set_group_space(spaces[get_shard_group(shard, spaces.size())]);
    });
}

WorkerReport Worker::take_report() {
    WorkerReport report{shards_.get_statuses(), {}, std::exchange(traffic_, {}), peer_.get_channel() != nullptr};
    for (const auto& [volume, count] : attachment_counts_) report.attached_volumes.push_back(volume);
    return report;
}

}  // namespace vdarray
