#include "controller/data_path/piece_transport.h"

#include "common/checksum.h"
#include "common/mutation.h"
#include "controller/data_path/worker.h"

namespace vdarray {
namespace {

bool is_valid_request(const IoRequest& request) {
    const uint64_t max_length = request.operation == IoOperation::kWrite  ? kMaxRecordPayload
                                : request.operation == IoOperation::kRead ? kMaxTransferSize
                                                                          : UINT64_MAX - request.offset;
    return request.operation <= IoOperation::kListDamagedSnapshots && request.length <= max_length &&
           request.offset % kSectorSize == 0 && request.length % kSectorSize == 0 &&
           request.data.size() == (request.operation == IoOperation::kWrite ? request.length : 0);
}

}  // namespace

void PieceTransport::announce_owner(ShardEpoch owner) {
    if (session_view_ != Epoch{}) peer_.send(ShardAnnouncement{session_view_, owner});
    routers_.get_router(owner.shard).set_owner(owner.epoch);
}

void PieceTransport::send_piece(Piece piece) {
    if (piece.id.epoch.get_controller() == context_.controller.index) return deliver_to_owner(std::move(piece));
    if (session_view_ == Epoch{}) return;
    Buffer data = std::move(piece.request.data);
    const uint32_t checksum = compute_crc32c(data);
    peer_.send(ForwardedPiece{session_view_, checksum, std::move(piece)}, std::move(data));
}

void PieceTransport::deliver_to_owner(Piece piece) {
    ShardOwner* owner = shards_.find_owner(piece.id.shard);
    if (owner != nullptr && owner->get_epoch() == piece.id.epoch) owner->submit(std::move(piece));
}

void PieceTransport::send_result(const PieceId& id, IoResult result) {
    if (id.controller == context_.controller.index)
        return routers_.get_router(id.shard).complete_piece(id, std::move(result));
    if (session_view_ == Epoch{}) return;
    Buffer data = std::move(result.data);
    const uint32_t checksum = compute_crc32c(data);
    peer_.send(ForwardedResult{session_view_, id, checksum, std::move(result)}, std::move(data));
}

bool PieceTransport::is_in_session(Epoch view) const {
    return (session_view_ != Epoch{} && view == session_view_) || !is_rule_enabled(Rule::kRejectEndedSession);
}

// The two controllers can give a shard different homes, so a message may arrive at any worker. Only the home checks its
// session, because this worker may not have started the session yet.
void PieceTransport::on_peer_message(Channel& channel, const Message& message) {
    if (message.type == MessageType::kForwardedPiece) return receive_piece(channel, message);
    if (message.type == MessageType::kForwardedResult) return receive_result(channel, message);
    if (message.type == MessageType::kShardAnnouncement) return receive_announcement(channel, message);
    channel.close(make_error(StatusCode::kInvalidArgument, "unexpected message from the other controller"));
}

void PieceTransport::receive_announcement(Channel& channel, const Message& message) {
    const std::optional<ShardAnnouncement> announcement = channel.parse_body<ShardAnnouncement>(message);
    if (!announcement || announcement->owner.shard >= kMaxShardCount) return;
    routers_.run_on_home(announcement->owner.shard,
                         [view = announcement->view, owner = announcement->owner](Worker& home) {
                             if (home.get_transport().is_in_session(view))
                                 home.get_routers().get_router(owner.shard).set_owner(owner.epoch);
                         });
}

void PieceTransport::receive_piece(Channel& channel, const Message& message) {
    std::optional<ForwardedPiece> forwarded = channel.parse_body<ForwardedPiece>(message);
    if (!forwarded) return;
    Piece& piece = forwarded->piece;
    const ShardId shard = piece.id.shard;
    piece.request.data = Buffer::copy_from(message.attachment);
    if (compute_crc32c(piece.request.data) != forwarded->data_checksum || !is_valid_request(piece.request) ||
        shard >= kMaxShardCount || piece.id.controller != 1 - context_.controller.index ||
        piece.id.is_mutation != is_mutation(piece.request.operation)) {
        return channel.close(make_error(StatusCode::kDataLoss, "a forwarded request is corrupt"));
    }
    routers_.run_on_home(shard, [forwarded = *std::move(forwarded)](Worker& home) mutable {
        if (!home.get_transport().is_in_session(forwarded.view)) return;
        home.get_routers().get_router(forwarded.piece.id.shard).record_forwarded_piece(forwarded.piece);
        home.get_transport().deliver_to_owner(std::move(forwarded.piece));
    });
}

void PieceTransport::receive_result(Channel& channel, const Message& message) {
    std::optional<ForwardedResult> forwarded = channel.parse_body<ForwardedResult>(message);
    if (!forwarded) return;
    const ShardId shard = forwarded->id.shard;
    forwarded->result.data = message.retain_attachment();
    if (compute_crc32c(forwarded->result.data) != forwarded->data_checksum || shard >= kMaxShardCount) {
        return channel.close(make_error(StatusCode::kDataLoss, "a forwarded result is corrupt"));
    }
    routers_.run_on_home(shard, [forwarded = *std::move(forwarded)](Worker& home) mutable {
        if (!home.get_transport().is_in_session(forwarded.view)) return;
        home.get_routers().get_router(forwarded.id.shard).complete_piece(forwarded.id, std::move(forwarded.result));
    });
}

void PieceTransport::set_session(Epoch view) {
    session_view_ = view;
    if (view != Epoch{} && peer_.get_channel() == nullptr) return on_peer_disconnect();
    shards_.visit_owners([&](ShardId shard, ShardOwner& owner) {
        owner.discard_waiting_pieces(1 - context_.controller.index);
        if (view != Epoch{}) peer_.send(ShardAnnouncement{view, {shard, owner.get_epoch()}});
    });
}

void PieceTransport::on_peer_disconnect() {
    const Epoch view = session_view_;
    if (view == Epoch{}) return;
    set_session({});
    context_.control_tasks.get_executor().post(
        [&context = context_, view] { context.control_plane->on_session_failure(view); });
}

}  // namespace vdarray
