// Carries pieces and their results between one worker's routers and the shards' owners: directly if the owner is local,
// and otherwise within a forwarding session with the other controller.
#pragma once

#include "controller/data_path/router_host.h"
#include "controller/data_path/shard_host.h"
#include "controller/peer_link.h"

namespace vdarray {

class PieceTransport final : PeerLink::Listener {
public:
    PieceTransport(const Runtime& runtime, const WorkerContext& context, RouterHost& routers, ShardHost& shards)
        : context_(context), routers_(routers), shards_(shards), peer_(runtime, context.config, *this) {}

    Status start(size_t worker_index) { return peer_.start(context_.controller.index, 1 + worker_index); }
    bool is_linked_to_peer() const { return peer_.get_channel() != nullptr; }
    // Starts the session with the peer in `view`, or with the zero epoch, ends it.
    void set_session(Epoch view);
    // Tells the shard's routers on both controllers of its new local owner.
    void announce_owner(ShardEpoch owner);
    // These drop the message if its receiver is gone.
    void send_piece(Piece&& piece);
    void send_result(const PieceId& id, IoResult&& result);

private:
    void on_peer_connect() override {}
    void on_peer_disconnect() override;
    void on_peer_message(Channel& channel, const Message& message) override;

    bool is_in_session(Epoch view) const;
    void deliver_to_owner(Piece&& piece);
    void receive_announcement(Channel& channel, const Message& message);
    void receive_piece(Channel& channel, const Message& message);
    void receive_result(Channel& channel, const Message& message);

    const WorkerContext& context_;
    RouterHost& routers_;
    ShardHost& shards_;
    Epoch session_view_;
    PeerLink peer_;
};

}  // namespace vdarray
