// The Channel implementation that ChannelClient and ChannelServer share.
#pragma once

#include <absl/container/btree_map.h>

#include "rpc/frame.h"
#include "rpc/handshake.h"

namespace vdarray {

class StreamChannel final : public Channel, private ConnectionHandler {
public:
    static constexpr Duration kHandshakeTimeout = 2s;

    // Starts the handshake. `on_finished` is called from the executor after the channel has closed, also if it never
    // opened. The object must be owned by a shared_ptr.
    StreamChannel(const Runtime& runtime, ChannelRole role, const ChannelOptions& options,
                  std::unique_ptr<Connection> connection, ChannelHandler& handler, Callback<const Status&> on_finished);

    // Closes the channel with no further call to the handler or to `on_finished`. The owner's destructor calls this.
    void shut_down();
    bool is_authenticated() const { return handshake_.is_complete(); }

    void send_error(uint64_t request_id, const Status& error) override;
    void close(const Status& reason) override;
    bool is_open() const override { return connection_ && is_authenticated(); }
    size_t get_queued_bytes() const override { return connection_ ? connection_->get_queued_bytes() : 0; }
    uint64_t count_transferred_bytes() const override {
        return connection_ ? connection_->count_transferred_bytes() : 0;
    }
    const NodeIdentity& get_peer() const override { return handshake_.get_peer(); }

private:
    using CallPromise = Promise<Result<Response<Bytes>>>;
    struct BatchedFrame {
        MessageType type{};
        uint64_t request_id = 0;
        Bytes body;
        Buffer attachment;
    };

    void send_frame(MessageType type, uint64_t request_id, ByteSpan body, Buffer attachment) override;
    void send_batched_frame(MessageType type, uint64_t request_id, ByteSpan body, Buffer attachment) override;
    void send_page_frame(MessageType type, uint64_t request_id, ByteSpan body, std::span<const Buffer> pages) override;
    Future<Result<Response<Bytes>>> start_call(MessageType type, ByteSpan body, Buffer attachment) override;
    void on_receive(ByteSpan bytes) override;
    void on_close(const Status& reason) override { close(reason); }
    Buffer get_receive_buffer() override { return reader_.get_receive_buffer(); }

    // Returns false if the channel is closed. An oversized reply becomes an error, and any other oversized frame closes
    // the channel.
    bool try_accept_frame(MessageType type, uint64_t request_id, size_t body_size, size_t attachment_size);
    void send_header_and_body(MessageType type, uint64_t request_id, ByteSpan body, size_t attachment_size);
    void queue_frame(MessageType type, uint64_t request_id, ByteSpan body, Buffer attachment);
    void flush_batched_frames();
    void dispatch_message(const Message& message);
    void continue_handshake(const Message& message);
    void follow_directory();
    void watch_peer_secret();
    void report_protocol_error(const Status& error);
    void complete_call(const Message& message);
    void remove_abandoned_calls();
    Status make_closed_error() const;

    Executor& executor_;
    ChannelHandler& handler_;
    Callback<const Status&> on_finished_;     // Null after shut_down().
    std::unique_ptr<Connection> connection_;  // Null once closed.
    Status failure_;                          // The first reason to close. Input is ignored once it is set.
    FrameReader reader_;
    Handshake handshake_;
    Timer handshake_timer_;
    NodeDirectory::Subscription directory_subscription_;
    std::vector<BatchedFrame> batched_frames_;
    Timer batch_deadline_timer_;
    absl::btree_map<uint64_t, CallPromise> calls_;
    uint64_t next_call_id_ = kFirstCallId;
    size_t call_count_at_next_sweep_ = 0;
};

}  // namespace vdarray
