#include "rpc/stream_channel.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "common/bytes.h"
#include "common/checksum.h"

namespace vdarray {
namespace {

// Up to this size, a copy costs less than another element in the vectored send.
constexpr size_t kMaxCopiedAttachmentSize = 4 * kKiB;
constexpr size_t kMinCallCountForSweep = 64;

struct ErrorReply {
    static constexpr MessageType kType = MessageType::kErrorReply;

    uint8_t code = 0;
    std::string message;

    VDARRAY_FIELDS(code, message)
};

}  // namespace

Status decode_error_reply(const Message& message) {
    const Result<ErrorReply> reply = decode<ErrorReply>(message.body);
    RETURN_IF_ERROR(reply.status());
    const bool is_error_code = reply->code > 0 && reply->code <= static_cast<uint8_t>(StatusCode::kUnauthenticated);
    return {is_error_code ? static_cast<StatusCode>(reply->code) : StatusCode::kUnknown, reply->message};
}

StreamChannel::StreamChannel(const Runtime& runtime, ChannelRole role, const ChannelOptions& options,
                             std::unique_ptr<Connection> connection, ChannelHandler& handler,
                             Callback<const Status&> on_finished)
    : executor_(runtime.executor),
      handler_(handler),
      on_finished_(std::move(on_finished)),
      connection_(std::move(connection)),
      handshake_(role, options, runtime),
      handshake_timer_(runtime.executor),
      batch_deadline_timer_(runtime.executor) {
    handshake_timer_.start(kHandshakeTimeout, [this] {
        close(make_error(StatusCode::kDeadlineExceeded, "no handshake within {} ms", kHandshakeTimeout / 1ms));
    });
    if (options.directory) {
        directory_subscription_ = options.directory->subscribe(executor_, [this] { follow_directory(); });
    }
    if (options.on_served_array_id) reader_.allow_any_version();
    connection_->start(*this);
    send(handshake_.get_hello());
}

void StreamChannel::shut_down() {
    on_finished_ = nullptr;
    close(absl::CancelledError("the node is stopping"));
}

void StreamChannel::send_error(uint64_t request_id, const Status& error) {
    send(ErrorReply{static_cast<uint8_t>(error.code()), std::string(get_message(error))}, request_id);
}

void StreamChannel::close(const Status& reason) {
    if (!connection_) return;
    connection_.reset();
    handshake_timer_.cancel();
    directory_subscription_.reset();
    batch_deadline_timer_.cancel();
    batched_frames_.clear();
    failure_.Update(reason.ok() ? absl::UnavailableError("the connection was closed") : reason);
    for (const auto& [request_id, promise] : calls_) promise.set_value(make_closed_error());
    calls_.clear();
    if (!on_finished_) return;
    executor_.defer([this, self = shared_from_this()] {
        if (on_finished_ && is_authenticated()) handler_.on_close(*this, failure_);
        if (on_finished_) std::exchange(on_finished_, nullptr)(failure_);
    });
}

// Stored data determines the size of some messages, so an excess must not end the process.
bool StreamChannel::try_accept_frame(MessageType type, uint64_t request_id, size_t body_size, size_t attachment_size) {
    if (!connection_) return false;
    if (body_size <= kMaxBodySize && attachment_size <= kMaxAttachmentSize) return true;
    const Status error = make_error(
        StatusCode::kInternal, "a message of type {} has body_size={} and attachment_size={}; the limits are {} and {}",
        static_cast<int>(type), body_size, attachment_size, kMaxBodySize, kMaxAttachmentSize);
    spdlog::error("{}", get_message(error));
    type == MessageType::kReply ? send_error(request_id, error) : close(error);
    return false;
}

void StreamChannel::send_header_and_body(MessageType type, uint64_t request_id, ByteSpan body, size_t attachment_size) {
    const FrameHeader header = make_frame_header(type, request_id, body, attachment_size);
    connection_->send_copy(get_object_bytes(header));
    if (!body.empty()) connection_->send_copy(body);
}

void StreamChannel::send_page_frame(MessageType type, uint64_t request_id, ByteSpan body,
                                    std::span<const Buffer> pages) {
    size_t size = 0;
    for (const Buffer& buffer : pages) size += buffer.size();
    if (!try_accept_frame(type, request_id, body.size(), size)) return;
    send_header_and_body(type, request_id, body, size);
    connection_->send_pages(pages);
    flush_batched_frames();
}

void StreamChannel::send_frame(MessageType type, uint64_t request_id, ByteSpan body, Buffer attachment) {
    if (!try_accept_frame(type, request_id, body.size(), attachment.size())) return;
    queue_frame(type, request_id, body, std::move(attachment));
    flush_batched_frames();
}

void StreamChannel::send_batched_frame(MessageType type, uint64_t request_id, ByteSpan body, Buffer attachment) {
    if (!try_accept_frame(type, request_id, body.size(), attachment.size())) return;
    if (batched_frames_.empty()) {
        if (executor_.get_time() >= get_batch_deadline())
            return queue_frame(type, request_id, body, std::move(attachment));
        batch_deadline_timer_.start(get_batch_deadline(), [this] { flush_batched_frames(); });
    }
    batched_frames_.push_back({type, request_id, Bytes(body.begin(), body.end()), std::move(attachment)});
}

void StreamChannel::flush_batched_frames() {
    batch_deadline_timer_.cancel();
    for (BatchedFrame& frame : batched_frames_) {
        queue_frame(frame.type, frame.request_id, frame.body, std::move(frame.attachment));
    }
    batched_frames_.clear();
}

void StreamChannel::queue_frame(MessageType type, uint64_t request_id, ByteSpan body, Buffer attachment) {
    send_header_and_body(type, request_id, body, attachment.size());
    if (attachment.size() > kMaxCopiedAttachmentSize) {
        connection_->send_buffer(std::move(attachment));
    } else if (!attachment.empty()) {
        connection_->send_copy(attachment);
    }
}

Future<Result<Response<Bytes>>> StreamChannel::start_call(MessageType type, ByteSpan body, Buffer attachment) {
    if (!try_accept_frame(type, /*request_id=*/0, body.size(), attachment.size()))
        return make_ready_future<Result<Response<Bytes>>>(make_closed_error());
    remove_abandoned_calls();
    const uint64_t request_id = next_call_id_++;
    send_frame(type, request_id, body, std::move(attachment));
    return calls_[request_id].get_future();
}

void StreamChannel::on_receive(ByteSpan bytes) {
    while (!bytes.empty() && failure_.ok()) {
        Message message;
        const Result<bool> has_message = reader_.read_message(bytes, message);
        if (!has_message.ok()) {
            report_protocol_error(has_message.status());
        } else if (*has_message) {
            dispatch_message(message);
        }
    }
}

void StreamChannel::dispatch_message(const Message& message) {
    const bool is_reply = message.type == MessageType::kReply || message.type == MessageType::kErrorReply;
    if (!is_authenticated()) {
        continue_handshake(message);
    } else if (is_reply && message.request_id >= kFirstCallId) {
        complete_call(message);
    } else if (message.type == Authenticate::kType) {
        handshake_.handle_renewed_proofs(message.body);
        watch_peer_secret();
    } else {
        handler_.on_message(*this, message);
    }
}

void StreamChannel::continue_handshake(const Message& message) {
    if (message.type == MessageType::kErrorReply) {
        // The text comes from an unauthenticated peer and goes to the log.
        const Status error = decode_error_reply(message);
        close(make_error(error.code(), "the peer refused the handshake: {}", absl::CHexEscape(error.message())));
    } else if (const Status status = handshake_.handle_message(*this, message); !status.ok()) {
        report_protocol_error(status);
    } else if (is_authenticated()) {
        handshake_timer_.cancel();
        reader_.allow_full_size_frames();
        handler_.on_open(*this);
    }
}

void StreamChannel::follow_directory() {
    if (!failure_.ok()) return;
    if (const Status status = handshake_.check_peer(); !status.ok()) return close(status);
    handshake_.update_secrets(*this);
    if (is_authenticated()) watch_peer_secret();
}

// The peer's proof of a new secret can still be on its way, so it gets as long as for a handshake.
void StreamChannel::watch_peer_secret() {
    const Status status = handshake_.check_peer_secret();
    if (status.ok()) return handshake_timer_.cancel();
    if (!handshake_timer_.is_pending()) handshake_timer_.start(kHandshakeTimeout, [this, status] { close(status); });
}

// During the handshake the peer is told the cause, and the handshake timer bounds the time that this takes.
void StreamChannel::report_protocol_error(const Status& error) {
    if (is_authenticated()) return close(error);
    failure_ = error;
    send_error(0, error);
    connection_->close_after_send();
}

void StreamChannel::complete_call(const Message& message) {
    const auto call = calls_.extract(message.request_id);
    if (call.empty() || call.mapped().is_abandoned()) return;
    if (message.type == MessageType::kErrorReply) {
        call.mapped().set_value(decode_error_reply(message));
    } else {
        call.mapped().set_value(
            Response<Bytes>{Bytes(message.body.begin(), message.body.end()), message.retain_attachment()});
    }
}

// Runs each time the number of calls has doubled, which is constant amortized time per call.
void StreamChannel::remove_abandoned_calls() {
    if (calls_.size() < call_count_at_next_sweep_) return;
    absl::erase_if(calls_, [](const auto& call) { return call.second.is_abandoned(); });
    call_count_at_next_sweep_ = std::max(kMinCallCountForSweep, 2 * calls_.size());
}

Status StreamChannel::make_closed_error() const {
    return make_error(StatusCode::kUnavailable, "the channel closed: {}", get_message(failure_));
}

}  // namespace vdarray
