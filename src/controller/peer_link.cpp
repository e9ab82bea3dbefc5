#include "controller/peer_link.h"

#include "controller/peer_messages.h"

namespace vdarray {

Status PeerLink::start(ControllerIndex controller, size_t port_offset) {
    const ControllerNodeConfig& server = config_.controllers[0];
    ChannelOptions options{
        {server.host, static_cast<uint16_t>(server.peer_port + port_offset)}, server.name, config_.array.secret};
    if (controller == 0) {
        auto result = make_channel_server(runtime_, std::move(options), *this);
        RETURN_IF_ERROR(result.status());
        server_ = *std::move(result);
    } else {
        client_ = make_channel_client(runtime_, std::move(options), *this);
    }
    tasks_.spawn(run_heartbeats());
    return {};
}

void PeerLink::close(const Status& reason) {
    if (Channel* channel = get_channel()) channel->close(reason);
}

void PeerLink::on_open(Channel& channel) {
    if (channel_ != nullptr) {
        const Status reason = make_error(StatusCode::kAborted, "the other controller reconnected");
        close(reason);
        on_close(*channel_, reason);
    }
    channel_ = &channel;
    silence_.restart();
    listener_.on_peer_connect();
}

void PeerLink::on_message(Channel& channel, const Message& message) {
    silence_.restart();
    if (message.type != MessageType::kPeerHeartbeat) listener_.on_peer_message(channel, message);
}

void PeerLink::on_close(Channel& channel, const Status& /*reason*/) {
    if (&channel != channel_) return;
    channel_ = nullptr;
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
