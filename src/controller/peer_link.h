// One thread's connection to the same thread of the other controller. Controller 1 connects, and controller 0 accepts.
// The control threads of both also accept the announcements of drives.
#pragma once

#include "common/failure_timer.h"
#include "io/async.h"
#include "rpc/channel.h"

namespace vdarray {

// Closes a connection that is silent for array.failure_timeout.
class PeerLink final : ChannelHandler {
public:
    class Listener {
    public:
        virtual ~Listener() = default;
        // Calls to these two alternate.
        virtual void on_peer_connect() = 0;
        virtual void on_peer_disconnect() = 0;
        virtual void on_peer_message(Channel& channel, const Message& message) = 0;
        virtual void on_drive_message(Channel& /*channel*/, const Message& /*message*/) {}
    };

    PeerLink(const Runtime& runtime, const Config& config, Listener& listener)
        : runtime_(runtime), config_(config), listener_(listener), silence_(config.array), tasks_(runtime.executor) {}

    // Uses the port `port_offset` above controller 0's peer_port.
    Status start(ControllerIndex controller, size_t port_offset);
    // Null while there is no connection.
    Channel* get_channel() const { return channel_ != nullptr && channel_->is_open() ? channel_ : nullptr; }
    // Ok unless controller 0 has refused the last attempt to connect.
    Status get_refusal() const;
    void close(const Status& reason);

    template <typename Body>
    void send(const Body& body, Buffer attachment = {}) {
        if (Channel* channel = get_channel()) channel->send(body, 0, std::move(attachment));
    }

    template <typename Request>
    Task<Result<typename Request::Reply>> call(Request request) {
        Channel* channel = get_channel();
        if (channel == nullptr) co_return make_error(StatusCode::kUnavailable, "the other controller does not respond");
        auto response = co_await channel->call(request);
        CO_RETURN_IF_ERROR(response.status());
        co_return std::move(response->body);
    }

private:
    void on_open(Channel& channel) override;
    void on_message(Channel& channel, const Message& message) override;
    void on_close(Channel& channel, const Status& reason) override;
    Task<> run_heartbeats();

    Runtime runtime_;
    const Config& config_;
    Listener& listener_;
    Channel* channel_ = nullptr;
    FailureTimer silence_;
    std::unique_ptr<ChannelClient> client_;
    std::unique_ptr<ChannelServer> server_;
    TaskScope tasks_;
};

}  // namespace vdarray
