// Authenticated, framed and checksummed messages between two nodes.
#pragma once

#include <memory>

#include "common/codec.h"
#include "format/message_type.h"
#include "io/runtime.h"
#include "rpc/node_directory.h"

namespace vdarray {

// A received message. The frame checksum covers the body; an attachment carries its own checksums.
// The spans are valid only during ChannelHandler::on_message.
struct Message {
    MessageType type{};
    uint64_t request_id = 0;
    ByteSpan body;
    ByteSpan attachment;
    Buffer attachment_storage;  // Holds exactly `attachment` if the frame had to be assembled; otherwise empty.

    Buffer retain_attachment() const {
        return attachment_storage.empty() ? Buffer::copy_from(attachment) : attachment_storage;
    }
};

// Returns the error that a kErrorReply message carries.
Status decode_error_reply(const Message& message);

template <typename Body>
struct Response {
    Body body;
    Buffer attachment;
};

class Channel;

// Called from the executor, never from inside a Channel method.
class ChannelHandler {
public:
    virtual ~ChannelHandler() = default;
    // Both sides have proved that they know the array secret.
    virtual void on_open(Channel& /*channel*/) {}
    // Receives requests, and the replies (kReply, kErrorReply) to requests that were sent with Channel::send.
    virtual void on_message(Channel& /*channel*/, const Message& /*message*/) {}
    // Follows every on_open, unless the ChannelClient or ChannelServer is destroyed first.
    virtual void on_close(Channel& /*channel*/, const Status& /*reason*/) {}
};

// One connection. Keep shared_from_this() to reply later: a closed channel discards what is sent on it.
class Channel : public std::enable_shared_from_this<Channel> {
public:
    static constexpr size_t kMaxBodySize = 16 * kMiB;
    static constexpr size_t kMaxAttachmentSize = 80 * kMiB;
    // Request ids from this value upward belong to call().
    static constexpr uint64_t kFirstCallId = uint64_t{1} << 63;

    virtual ~Channel() = default;

    template <typename Body>
    void send(const Body& body, uint64_t request_id = 0, Buffer attachment = {}) {
        send_frame(Body::kType, request_id, encode_body(body), std::move(attachment));
    }
    void send_reply(uint64_t request_id, const auto& body, Buffer attachment = {}) {
        send_frame(MessageType::kReply, request_id, encode_body(body), std::move(attachment));
    }
    // The attachment is the concatenation of `pages`, under the conditions of Connection::send_pages.
    void send_pages(MessageType type, const auto& body, uint64_t request_id, std::span<const Buffer> pages) {
        send_page_frame(type, request_id, encode_body(body), pages);
    }
    // The frame waits until the batch deadline at most. If another frame is sent meanwhile, it follows that one in the
    // same packet. A waiting frame is not counted by get_queued_bytes.
    void send_batched(MessageType type, const auto& body, uint64_t request_id, Buffer attachment = {}) {
        send_batched_frame(type, request_id, encode_body(body), std::move(attachment));
    }
    // Does not apply to the frames that already wait. Initially the deadline is in the past.
    void set_batch_deadline(Instant deadline) { batch_deadline_ = deadline; }
    Instant get_batch_deadline() const { return batch_deadline_; }
    virtual void send_error(uint64_t request_id, const Status& error) = 0;

    // Sends `request` now. The result is the reply, the peer's error, or kUnavailable if the channel closes first.
    // There is no timeout. The task does not refer to this object.
    template <typename Request>
    Task<Result<Response<typename Request::Reply>>> call(const Request& request, Buffer attachment = {}) {
        return decode_response<typename Request::Reply>(
            start_call(Request::kType, encode_body(request), std::move(attachment)));
    }

    // Decodes the body of `message`, or closes the channel if it is malformed.
    template <typename Body>
    std::optional<Body> parse_body(const Message& message) {
        Result<Body> body = decode<Body>(message.body);
        if (body.ok()) return *std::move(body);
        close(body.status());
        return std::nullopt;
    }

    // Discards queued output and further input at once. on_close is deferred.
    virtual void close(const Status& reason) = 0;
    virtual bool is_open() const = 0;
    virtual size_t get_queued_bytes() const = 0;
    virtual uint64_t count_transferred_bytes() const = 0;  // See Connection.
    // As of the handshake.
    virtual const NodeIdentity& get_peer() const = 0;

protected:
    virtual void send_frame(MessageType type, uint64_t request_id, ByteSpan body, Buffer attachment) = 0;
    virtual void send_batched_frame(MessageType type, uint64_t request_id, ByteSpan body, Buffer attachment) = 0;
    virtual void send_page_frame(MessageType type, uint64_t request_id, ByteSpan body,
                                 std::span<const Buffer> pages) = 0;
    virtual Future<Result<Response<Bytes>>> start_call(MessageType type, ByteSpan body, Buffer attachment) = 0;

private:
    ByteSpan encode_body(const auto& body) {
        encoded_body_.clear();
        Encoder encoder(encoded_body_);
        encoder(body);
        return encoded_body_;
    }

    template <typename Reply>
    static Task<Result<Response<Reply>>> decode_response(Future<Result<Response<Bytes>>> future) {
        Result<Response<Bytes>> response = co_await future;
        CO_RETURN_IF_ERROR(response.status());
        Result<Reply> body = decode<Reply>(response->body);
        CO_RETURN_IF_ERROR(body.status());
        co_return Response<Reply>{*std::move(body), std::move(response->attachment)};
    }

    Bytes encoded_body_;
    Instant batch_deadline_ = Instant::min();
};

struct ServerPort {
    ProcessRole role = ProcessRole::kDrive;
    size_t index = 0;
    size_t port_offset = 0;  // Above a controller's peer_port.
};

struct ChannelOptions {
    Address address;
    std::string server_name;  // The handshake fails unless both sides give the same name.
    std::string secret;       // Only without a directory.
    TrafficClass traffic_class = TrafficClass::kLowLatency;
    // See rpc/node_channels.h. With a directory, a client follows the address of `server`. The identities of two sides
    // that both have one are compared.
    std::shared_ptr<NodeDirectory> directory;
    ServerPort server;
    // If set, a client only receives Hello::served_array_id, and never authenticates.
    std::function<void(uint64_t)> on_served_array_id;
};

// Keeps one channel to a server open. It reconnects within 50 ms of a server starting to listen, and within 300 ms of
// the end of a silent partition, or 500 ms after a refusal. It does not detect that an open channel is silent: the user
// closes such a channel.
class ChannelClient {
public:
    virtual ~ChannelClient() = default;
    // Null while there is no open channel.
    virtual Channel* get_channel() const = 0;
    // Why the last attempt or channel failed.
    virtual const Status& get_last_error() const = 0;
    virtual const std::string& get_server_name() const = 0;
};

// Owns the channels that it accepts. At kMaxChannelCount, a new connection displaces the oldest one that is not
// authenticated, or else the oldest one.
class ChannelServer {
public:
    static constexpr size_t kMaxChannelCount = 512;

    virtual ~ChannelServer() = default;
};

// `handler` must outlive the result, and must not destroy it from inside a handler call.
std::unique_ptr<ChannelClient> make_channel_client(const Runtime& runtime, ChannelOptions options,
                                                   ChannelHandler& handler);
// Makes one attempt, of bounded duration. The result has an open channel for calls, and never reconnects.
Task<Result<std::unique_ptr<ChannelClient>>> connect_channel(Runtime runtime, ChannelOptions options);
Result<std::unique_ptr<ChannelServer>> make_channel_server(const Runtime& runtime, ChannelOptions options,
                                                           ChannelHandler& handler);

}  // namespace vdarray
