#include "controller/peer_link.h"

#include "controller/peer_messages.h"
#include "rpc/handshake.h"
#include "rpc/node_channels.h"

namespace vdarray {

Status PeerLink::start(ControllerIndex controller, size_t port_offset) {
    if (controller == 0 || port_offset == 0) {
        auto result = make_channel_server(
            runtime_, make_controller_channel_options(runtime_, config_, controller, port_offset), *this);
        RETURN_IF_ERROR(result.status());
        server_ = *std::move(result);
    }
    if (controller != 0) {
        client_ =
            make_channel_client(runtime_, make_controller_channel_options(runtime_, config_, 0, port_offset), *this);
    }
    tasks_.spawn(run_heartbeats());
    return {};
}

Status PeerLink::get_refusal() const {
    const bool is_refused = client_ && channel_ == nullptr && is_handshake_refusal(client_->get_last_error());
    return is_refused ? client_->get_last_error() : Status();
}

void PeerLink::close(const Status& reason) {
    if (Channel* channel = get_channel()) channel->close(reason);
}

void PeerLink::on_open(Channel& channel) {
    if (channel.get_peer().role != ProcessRole::kController) return;
    if (channel_ != nullptr) {
        const Status reason = make_error(StatusCode::kAborted, "the other controller reconnected");
        close(reason);
        on_close(*channel_, reason);
    }
    channel_ = &channel;
    silence_.restart();
    channel.send(PeerHeartbeat{}, 0, Buffer::allocate_zeroed(kPathProbeSize));
    listener_.on_peer_connect();
}

void PeerLink::on_message(Channel& channel, const Message& message) {
    if (&channel != channel_) return listener_.on_drive_message(channel, message);
    silence_.restart();
    if (message.type != MessageType::kPeerHeartbeat) return listener_.on_peer_message(channel, message);
    runtime_.directory->renew_claim(channel.get_peer(), {}, runtime_.executor.get_time());
}

void PeerLink::on_close(Channel& channel, const Status& /*reason*/) {
    if (&channel != channel_) return;
    channel_ = nullptr;
    runtime_.directory->release_claim(channel.get_peer());
    listener_.on_peer_disconnect();
}

Task<> PeerLink::run_heartbeats() {
    while (true) {
        co_await sleep_for(config_.array.heartbeat_interval);
        silence_.count_interval();
        if (silence_.has_expired()) {
            close(make_error(StatusCode::kDeadlineExceeded, "no message within array.failure_timeout"));
        }
        send(PeerHeartbeat{});
    }
}

}  // namespace vdarray
