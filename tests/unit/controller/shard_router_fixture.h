#pragma once

#include <gtest/gtest.h>

#include "controller/data_path/shard_router.h"
#include "support/simulation.h"
#include "support/test_data.h"

namespace vdarray {

// Reports `has_peer_closed`, and delivers no event.
struct SilentConnection final : Connection {
    ReceiveState get_receive_state() const override {
        ++query_count;
        return {.has_peer_closed = has_peer_closed};
    }
    void start(ConnectionHandler& /*handler*/) override {}
    void send_copy(ByteSpan /*bytes*/) override {}
    void send_buffer(Buffer /*buffer*/) override {}
    size_t get_queued_bytes() const override { return 0; }
    void set_receive_paused(bool /*is_paused*/) override {}
    void enable_output_gate() override {}
    void close_after_send() override {}
    Future<std::unique_ptr<DetachedConnection>> detach() override { std::abort(); }
    Address get_local_address() const override { return {}; }
    Address get_peer_address() const override { return {}; }

    bool has_peer_closed = false;
    mutable size_t query_count = 0;
};

class ShardRouterTest : public testing::Test, public ShardRouter::Listener {
protected:
    void send_piece(Piece&& piece) override {
        cancellation_count += piece.is_cancellation;
        confirmation_count += piece.is_confirmation;
        if (!piece.is_cancellation && !piece.is_confirmation) pieces.push_back(std::move(piece));
    }

    void submit(IoRequest request) {
        router.submit(std::move(request), [this](IoResult result) { results.push_back(std::move(result)); });
    }
    static IoRequest make_write(VolumeId volume, uint64_t offset, uint64_t length) {
        return {IoOperation::kWrite, 0, volume, offset, length, {}, make_random_buffer(length, offset)};
    }
    void answer_pieces_for(Duration duration, const IoResult& result = {}) {
        for (; duration > 0s; duration -= 100ms) {
            while (answered_piece_count < pieces.size())
                router.complete_piece(PieceId(pieces[answered_piece_count++].id), result);
            simulation.run_for(100ms);
        }
    }

    Simulation simulation;
    size_t answered_piece_count = 0;
    size_t cancellation_count = 0;
    size_t confirmation_count = 0;
    std::vector<Piece> pieces;
    std::vector<IoResult> results;
    RequestScheduler scheduler{simulation.get_runtime().executor};
    ShardRouter router{simulation.get_runtime(), 0, scheduler, *this};
};

}  // namespace vdarray
